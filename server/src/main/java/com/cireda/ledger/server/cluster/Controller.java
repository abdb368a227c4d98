package com.cireda.ledger.server.cluster;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.VoterPlanner;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the topology and the voters toward their plans. It acts on the log's leader and keeps no
 * state of its own; a topology entry is conditional, so a former leader's is void.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private final NodeConfig config;
  private final ReplicatedLog log;
  private final LogWriter writer;
  private final LocalReplicas replicas;
  private final Reports reports;

  public Controller(
      NodeConfig config,
      ReplicatedLog log,
      LogWriter writer,
      LocalReplicas replicas,
      Reports reports) {
    this.config = config;
    this.log = log;
    this.writer = writer;
    this.replicas = replicas;
    this.reports = reports;
  }

  /** Takes at most one step. */
  public void reconcileTopology() throws IOException {
    LogStatus status = log.getStatus();
    if (status.role() != LogStatus.Role.LEADER || !replicas.isCaughtUp()) {
      return;
    }
    Topology topology = replicas.getTopology();
    Set<String> voterIds = getVoterIds(status);
    VoterPlanner.Plan plan =
        VoterPlanner.planVoters(topology, voterIds, config.node().id(), reports);
    Topology next =
        topology.version() == 0
            ? PlacementPlanner.planInitial(config.initialNodes(), voterIds, config.partitionCount())
            : dropRemovedMembers(
                PlacementPlanner.planNext(
                    addInitialVoters(topology, voterIds), plan.targetIds(), reports),
                status);
    next = SecretAgreement.planSecret(next, voterIds, reports);
    Catalog catalog = replicas.getCatalog().getCatalog();
    next =
        SuspensionPlanner.planSuspensions(
            next,
            reports,
            catalog.getEnvironments().get(Long.MAX_VALUE).rulesActivatedAt(),
            catalog::getPartition);
    if (!next.equals(topology)) {
      writer.submitTopology(next, null);
    } else if (mayChangeVoters(topology, voterIds, reports)) {
      reconcileVoters(topology, plan.nextIds(), voterIds);
    }
  }

  /**
   * Both changes load the old nodes, so voters wait for moving replicas unless one is dead or the
   * loss of one zone would leave no majority.
   */
  static boolean mayChangeVoters(Topology topology, Set<String> voterIds, Reports reports) {
    return topology.members().stream().allMatch(member -> reports.isKnown(member.id()))
        && (!topology.hasMoves()
            || voterIds.stream().anyMatch(reports::isDead)
            || (topology.requiresTwoZones() && !topology.toleratesZoneLoss(voterIds)));
  }

  /** Whether the leader, with the same reports, would have nothing to start or to wait for. */
  public static boolean isSettled(Topology topology, LogStatus status, Reports reports) {
    Set<String> voterIds = getVoterIds(status);
    String leaderId = status.leaderId();
    return topology.version() > 0
        && leaderId != null
        && status.voters().equals(status.committedVoters())
        && !topology.hasMoves()
        && PlacementPlanner.planNext(topology, voterIds, reports).equals(topology)
        && VoterPlanner.planVoters(topology, voterIds, leaderId, reports)
            .targetIds()
            .equals(voterIds);
  }

  /** A growth makes nodes voters first, and its command may end before it has made them members. */
  private Topology addInitialVoters(Topology topology, Set<String> voterIds) {
    Topology grown = topology;
    for (NodeAddress node : config.initialNodes()) {
      if (voterIds.contains(node.id()) && topology.findMember(node.id()).isEmpty()) {
        grown = grown.withMember(new Member(node, Topology.State.ACTIVE));
      }
    }
    return grown;
  }

  private static Set<String> getVoterIds(LogStatus status) {
    return status.voters().stream().map(Peer::nodeId).collect(Collectors.toSet());
  }

  private static Topology dropRemovedMembers(Topology topology, LogStatus status) {
    Topology remaining = topology;
    for (Member member : topology.members()) {
      if (member.state() == Topology.State.REMOVING
          && status.voters().equals(status.committedVoters())
          && !getVoterIds(status).contains(member.id())
          && topology.findPartitions(member.id()).isEmpty()) {
        remaining = remaining.withoutMember(member.id());
      }
    }
    return remaining;
  }

  private void reconcileVoters(Topology topology, Set<String> plannedIds, Set<String> voterIds)
      throws IOException {
    String nodeId = config.node().id();

    if (plannedIds.equals(voterIds)) {
      return;
    }
    // A leader that removes itself leaves the cluster without one until the next election.
    if (!plannedIds.contains(nodeId) && plannedIds.stream().anyMatch(voterIds::contains)) {
      log.handOverLeadership();
    } else {
      LOG.info("Changing the voters from {} to {}", voterIds, plannedIds);
      log.setVoters(
          topology.members().stream()
              .filter(member -> plannedIds.contains(member.id()))
              .map(member -> member.address().toLogPeer())
              .toList());
    }
  }
}
