package com.cireda.ledger.server.cluster;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.Topology.State;
import com.cireda.ledger.service.transaction.Cluster.Commit;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Refusals;
import com.cireda.ledger.service.transaction.WriteAudit;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An operator's changes to the set of nodes. Each applies at most once per request id, records only
 * the intent and returns its system time; {@link Controller} then moves the replicas and votes.
 */
public final class Membership {
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final ReplicatedLog log;
  private final LogWriter writer;
  private final LocalReplicas replicas;

  public Membership(ReplicatedLog log, LogWriter writer, LocalReplicas replicas) {
    this.log = log;
    this.writer = writer;
    this.replicas = replicas;
  }

  /** Adds a node, or returns a draining one to service. */
  public long addNode(Principal admin, NodeAddress address, @Nullable String requestId) {
    return changeTopology(
        admin,
        requestId,
        topology -> {
          for (Member member : topology.members()) {
            NodeAddress other = member.address();
            boolean samePort =
                other.host().equals(address.host()) && other.peerPort() == address.peerPort();
            if (!other.equals(address) && (samePort || other.id().equals(address.id()))) {
              throw new LedgerException(
                  Code.INVALID_REQUEST, "the id or address conflicts with member " + other);
            }
          }
          Topology grown = topology.withMember(new Member(address, State.ACTIVE));
          if (log.getStatus().voters().size() == 1
              && topology.findMember(address.id()).isEmpty()
              && grown.members().size() >= LogConfig.MIN_REPLICATED_VOTER_COUNT) {
            throw new LedgerException(
                Code.INVALID_REQUEST,
                "a cluster with one voter must restart to get a third node; use 'cireda cluster nodes add'");
          }
          return grown;
        });
  }

  /** Moves a node's replicas and vote elsewhere. It continues as a gateway. */
  public long drainNode(Principal admin, String nodeId, @Nullable String requestId) {
    return changeTopology(
        admin, requestId, topology -> retireMember(topology, nodeId, State.DRAINING));
  }

  /** Drains a node, which need not be running, and then drops it. An unknown id is ignored. */
  public long removeNode(Principal admin, String nodeId, @Nullable String requestId) {
    return changeTopology(
        admin,
        requestId,
        topology ->
            topology.findMember(nodeId).isEmpty()
                ? topology
                : retireMember(topology, nodeId, State.REMOVING));
  }

  /** See {@link ReplicatedLog#vouchForDisk}. */
  public void vouchForDisk() {
    try {
      log.vouchForDisk();
    } catch (IllegalStateException e) {
      throw new LedgerException(Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static Topology retireMember(Topology topology, String nodeId, State state) {
    Member member =
        topology
            .findMember(nodeId)
            .orElseThrow(() -> new LedgerException(Code.NOT_FOUND, "no node has id " + nodeId));
    Topology changed = topology.withMember(new Member(member.address(), state));
    if (member.state() == State.ACTIVE
        && changed.countActiveMembers() < PlacementPlanner.REPLICA_COUNT) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "fewer than %d active nodes would remain without %s; add a node first"
              .formatted(PlacementPlanner.REPLICA_COUNT, nodeId));
    }
    return changed;
  }

  private long changeTopology(
      Principal admin, @Nullable String requestId, UnaryOperator<Topology> change) {
    AuditRecord audit = WriteAudit.takeRecord();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Position barrier = writer.commitBarrier();
      replicas.awaitCatalog(barrier.index());
      Topology current = replicas.getTopology();
      writer.checkSecret(current);
      Catalog catalog = replicas.getCatalog().getCatalog();
      var _ = admin.requireCredential(catalog.getCredentials(), barrier.systemTime());
      // Read after the topology: an attempt that commits later than this changes its version.
      OptionalLong appliedAt =
          requestId == null
              ? OptionalLong.empty()
              : catalog.getAppliedRequests().findSystemTime(requestId, Long.MAX_VALUE);
      if (appliedAt.isPresent()) {
        return appliedAt.getAsLong();
      }
      Refusals.checkNotRefused(catalog, requestId);
      Topology next;
      try {
        next = change.apply(current);
      } catch (LedgerException refusal) {
        if (requestId != null
            && Refusals.needsRecord(catalog, requestId, refusal)
            && !writer
                .submitTopology(
                    current,
                    CatalogChange.newBuilder()
                        .setRefusal(Refusals.encodeRefusal(requestId, refusal))
                        .build())
                .admitted()) {
          continue;
        }
        throw refusal;
      }
      if (next.equals(current) && requestId == null) {
        return barrier.systemTime();
      }
      Commit commit =
          writer.submitTopology(
              next,
              requestId == null ? null : CatalogChange.newBuilder().setRequestId(requestId).build(),
              next.equals(current) ? null : audit,
              barrier.index());
      if (commit.admitted()) {
        return commit.position().systemTime();
      }
    }
    throw new LedgerException(Code.UNAVAILABLE, "the topology is changing too often");
  }
}
