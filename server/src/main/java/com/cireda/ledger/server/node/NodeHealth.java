package com.cireda.ledger.server.node;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.ArchivedTopology;
import com.cireda.ledger.server.cluster.ClusterConditions;
import com.cireda.ledger.server.cluster.Controller;
import com.cireda.ledger.server.cluster.Reports;
import com.cireda.ledger.server.cluster.SecretAgreement;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.cireda.ledger.server.runtime.ZoneStatus;
import com.cireda.ledger.server.topology.PartitionNames;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.StoreException;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether the node is ready, and describes it and the cluster. */
final class NodeHealth {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

  /** A gateway whose catalog is further behind would only make its clients wait. */
  private static final Duration MAX_DISPATCH_LAG = Duration.ofSeconds(2);

  /** Three idle ticks. */
  private static final Duration CUT_OFF_SILENCE = Duration.ofMillis(300);

  private static final String STATUS_HINT = "This node is not ready; GET /v1/status says why";

  private final String nodeId;
  private final @Nullable String preferredLeaderZone;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final Reports reports;
  private final ArchivedTopology archivedTopology;
  private final long secretFingerprint;
  private final boolean wasBootstrapped;
  private final LeaderContact leaderContact = new LeaderContact();

  // Once the node has started, other nodes answer for a replica that fails, so it stays ready.
  private volatile boolean started;
  private volatile boolean ready;
  private volatile boolean checksTokens;
  private volatile boolean savesActionsOnly;
  private volatile String refusalDetail = STATUS_HINT;

  NodeHealth(
      NodeConfig config,
      ReplicatedLog log,
      LocalReplicas replicas,
      Reports reports,
      ArchivedTopology archivedTopology,
      long secretFingerprint)
      throws IOException {
    this.archivedTopology = archivedTopology;
    wasBootstrapped = new BootstrapMarker(config).isPresent();
    this.secretFingerprint = secretFingerprint;
    nodeId = config.node().id();
    preferredLeaderZone = config.preferredLeaderZone();
    this.log = log;
    this.replicas = replicas;
    this.reports = reports;
  }

  boolean isReady() {
    return ready;
  }

  String getRefusalDetail() {
    return refusalDetail;
  }

  boolean savesActionsOnly() {
    return savesActionsOnly;
  }

  boolean isVoterReady() {
    return log.getStatus().role() != LogStatus.Role.RECOVERING;
  }

  boolean canCheckTokens() {
    return checksTokens;
  }

  boolean acceptsOperations() {
    return started && checksTokens && isMember();
  }

  boolean hasStarted() {
    return started;
  }

  void markStarted() {
    started = true;
  }

  boolean isMember() {
    return replicas.getTopology().findMember(nodeId).isPresent();
  }

  /** A link that is too slow for the log also shows as lag, while polls may pass between bursts. */
  boolean hasSlowLink() {
    Health own = log.getMonitor().getHealth(nodeId);
    return started && (!ready || own == Health.SLOW_RESPONSES || own == Health.UNRESPONSIVE);
  }

  void updateReadiness(long dispatchLagNanos) {
    boolean wasReady = ready;
    leaderContact.recordSample(
        System.nanoTime(),
        log.getStatus().leaderId() != null,
        replicas.hasReceivedEntryWithin(CUT_OFF_SILENCE));
    checksTokens =
        dispatchLagNanos < MAX_DISPATCH_LAG.toNanos()
            && replicas.isCatalogServing()
            && replicas.isReceivingEntries()
            && !isCutOff()
            && !lacksLeader()
            && SecretAgreement.isInForce(secretFingerprint, replicas.getTopology(), reports);
    ready = acceptsOperations() && listClusterWaitReasons().isEmpty();
    // A ready node gives a tablet its verdicts and packages too, so it must not be sent here.
    savesActionsOnly =
        !ready
            && wasBootstrapped
            && checksTokens
            && isMember()
            && listClusterWaitReasons().isEmpty()
            && replicas.getTopology().members().stream()
                .map(Member::id)
                .noneMatch(id -> reports.isReachable(id) && reports.getLast(id).getReady());
    refusalDetail =
        ready
            ? STATUS_HINT
            : ZoneStatus.describeLostMajority(
                    describeMembers(replicas.getTopology(), log.getStatus()))
                .map("This node is not ready; it waits for "::concat)
                .orElse(STATUS_HINT);
    if (ready != wasReady) {
      LOG.info("Node {} is {}", nodeId, ready ? "ready" : "not ready");
    }
  }

  /** Whether the log advances under a leader that this node cannot reach, so cannot submit to. */
  boolean lacksLeader() {
    return leaderContact.lacksLeader();
  }

  private List<String> listClusterWaitReasons() {
    Topology topology = replicas.getTopology();
    var reasons =
        new ArrayList<>(ClusterConditions.listWaitReasons(topology, reports, secretFingerprint));
    reasons.addAll(archivedTopology.listWaitReasons(topology));
    return reasons;
  }

  /** Unlike an election, this is no reason for a client to wait: the other nodes can serve it. */
  private boolean isCutOff() {
    return !replicas.hasReceivedEntryWithin(CUT_OFF_SILENCE)
        && log.getMonitor().getHealth(nodeId) == Health.UNRESPONSIVE;
  }

  NodeStatus getStatus(List<String> localProblems, LongSupplier pendingRecomputeCount) {
    // Read before the count, which then covers at least the entries up to this position.
    Position applied = replicas.getAppliedBound();
    LogStatus logStatus = log.getStatus();
    Topology topology = replicas.getTopology();
    List<NodeStatus.Member> members = describeMembers(topology, logStatus);
    var waitingFor = new ArrayList<>(logStatus.waitingFor());
    ZoneStatus.describeLostMajority(members).ifPresent(waitingFor::addFirst);
    waitingFor.addAll(localProblems);
    if (replicas.isCaughtUp()) {
      waitingFor.addAll(listClusterProblems(topology, members));
    }
    if (!ready && waitingFor.isEmpty()) {
      waitingFor.add("this node to finish starting");
    }
    var clockSkewMillis = new TreeMap<String, Long>();
    logStatus.clockSkews().forEach((id, skew) -> clockSkewMillis.put(id, skew.toMillis()));
    return new NodeStatus(
        nodeId,
        ready,
        waitingFor,
        Controller.isSettled(topology, logStatus, reports),
        logStatus.leaderId(),
        logStatus.committedVoters().size(),
        applied.index(),
        applied.systemTime(),
        pendingRecomputeCount.getAsLong(),
        sumOverStores(Store::getStoredBytes),
        sumOverStores(
            store -> store.estimateBytes(Table.CHARTS) + store.estimateBytes(Table.RECORDS)),
        clockSkewMillis,
        members,
        ZoneStatus.listZones(
            members,
            IntStream.range(0, topology.placements().size())
                .mapToObj(partition -> listServingIds(topology, partition))
                .toList()),
        preferredLeaderZone,
        topology.suspensions(),
        logStatus.voterRecordFailure(),
        topology.listSingleZonePartitions());
  }

  /** Without a catalog, this node knows only the voters. */
  long countUnreachableNodes() {
    List<Member> members = replicas.getTopology().members();
    return members.isEmpty()
        ? log.getStatus().voters().stream()
            .map(Peer::nodeId)
            .filter(
                id -> !id.equals(nodeId) && log.getMonitor().getHealth(id) == Health.UNRESPONSIVE)
            .count()
        : members.stream().filter(member -> !reports.isReachable(member.id())).count();
  }

  private List<String> listClusterProblems(Topology topology, List<NodeStatus.Member> members) {
    var problems = new ArrayList<>(listClusterWaitReasons());
    if (!isMember()) {
      problems.add(
          topology.version() == 0 ? "the first topology" : "this node to be added to the cluster");
    }
    if (!replicas.isReceivingEntries() || isCutOff()) {
      problems.add("entries from the log");
    }
    if (started && !ready && !lacksLeader() && problems.isEmpty()) {
      problems.add("this node to catch up with the log");
    }
    for (NodeStatus.Member member : members) {
      if (!member.reachable()) {
        problems.add("node " + member.id() + ", which is unreachable");
      } else if (member.servingReplicaCount() < member.replicaCount()) {
        problems.add(
            "node %s, which serves %d of its %d replicas"
                .formatted(member.id(), member.servingReplicaCount(), member.replicaCount()));
      }
      Set<Integer> stalled =
          Maps.filterValues(reports.getLast(member.id()).getStoresMap(), StoreReport::getStalled)
              .keySet();
      if (member.reachable() && !stalled.isEmpty()) {
        problems.add(
            "node %s, which waits for the facts of a link change in %s"
                .formatted(member.id(), PartitionNames.formatRanges(stalled)));
      }
    }
    List<Integer> unserved = listUnservedPartitions(topology);
    if (!unserved.isEmpty()) {
      problems.add(NodeStatus.UNSERVED_PREFIX + PartitionNames.formatRanges(unserved));
    }

    return problems;
  }

  List<Integer> listUnservedPartitions(Topology topology) {
    return IntStream.range(0, topology.placements().size())
        .filter(partition -> listServingIds(topology, partition).isEmpty())
        .boxed()
        .toList();
  }

  private List<String> listServingIds(Topology topology, int partition) {
    return topology.getPlacement(partition).listHolders().stream()
        .filter(holderId -> reports.isServing(holderId, partition))
        .toList();
  }

  private List<NodeStatus.Member> describeMembers(Topology topology, LogStatus logStatus) {
    return topology.members().stream()
        .map(member -> describeMember(member, topology, logStatus))
        .toList();
  }

  private NodeStatus.Member describeMember(Member member, Topology topology, LogStatus logStatus) {
    boolean reachable = reports.isReachable(member.id());
    NodeReport report = reports.getLast(member.id());
    var partitions = topology.findPartitions(member.id());
    boolean isVoter =
        logStatus.committedVoters().stream().anyMatch(peer -> peer.nodeId().equals(member.id()));
    return new NodeStatus.Member(
        member.id(),
        member.address().zone(),
        member.address().toUrl(),
        member.state().name().toLowerCase(Locale.ROOT),
        isVoter,
        isVoter && log.getMonitor().hasRecoveredLog(member.id()),
        reachable,
        reachable && report.getReady(),
        switch (log.getMonitor().getHealth(member.id())) {
          case HEALTHY -> "healthy";
          case SLOW_RESPONSES -> "slowResponses";
          case SLOW_DISK -> "slowDisk";
          case UNRESPONSIVE -> "unresponsive";
        },
        TimeUnit.NANOSECONDS.toMillis(log.getMonitor().getDistanceNanos(member.id())),
        report.getAppliedIndex(),
        partitions.size(),
        (int) partitions.stream().filter(number -> reports.isServing(member.id(), number)).count());
  }

  private long sumOverStores(ToLongFunction<Store> measure) {
    long sum = 0;
    for (Replica replica : replicas.listReplicas()) {
      try {
        sum += measure.applyAsLong(replica.getStore());
      } catch (StoreException _) {
        // The store is being replaced, which waitingFor reports.
      }
    }
    return sum;
  }
}
