package com.cireda.ledger.server.cluster;

import static java.util.stream.Collectors.toMap;

import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.ReplicaException;
import com.cireda.ledger.server.replica.VerificationState;
import com.cireda.ledger.server.scrub.Finding;
import com.cireda.ledger.server.scrub.ScrubTarget;
import com.cireda.ledger.server.scrub.Scrubber;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.ServedDigest;
import com.cireda.ledger.store.Store;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Compares digests with the other replicas: lets a newly opened replica serve once one of them
 * agrees, suspends it at the first difference in digests or content, and stops it when it is
 * outvoted. For one thread.
 */
public final class DigestAudit {
  /**
   * How long a replica that has caught up waits for reachable peers to confirm it. They may be
   * empty, and waiting for a copy of this very replica.
   */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  private static final class Audit {
    final DigestVotes votes;
    boolean isCaughtUp;
    long caughtUpCommitIndex;
    long caughtUpNanos;
    boolean isConfirmed;
    boolean isDisputed;

    Audit(Replica replica) {
      votes = new DigestVotes(replica.getDigests());
    }
  }

  private final String nodeId;
  private final Reports reports;
  private final Scrubber scrubber;

  private final Map<Replica, Audit> audits = new WeakHashMap<>();
  private long divergenceCount;

  public DigestAudit(String nodeId, Reports reports, Scrubber scrubber) {
    this.nodeId = nodeId;
    this.reports = reports;
    this.scrubber = scrubber;
  }

  /** Lists the replicas whose content the scrubber can compare. */
  public static List<ScrubTarget> listScrubTargets(String nodeId, LocalReplicas replicas) {
    Topology topology = replicas.getTopology();
    return replicas.listReplicas().stream()
        .filter(Replica::isCaughtUp)
        .map(replica ->
            new ScrubTarget(
                replica.getStoreId(),
                replica.getStore(),
                replica.getProgress().systemTime(),
                topology.listPeers(replica.getStoreId(), nodeId)))
        .toList();
  }

  public void auditReplicas(LocalReplicas replicas) {
    Topology topology = replicas.getTopology();
    boolean isCatalogConfirmed = false;
    // The catalog comes first: partitions read it, so they are no more reliable than it is.
    for (Replica replica : replicas.listReplicas().reversed()) {
      VerificationState verification =
          auditReplica(replica, topology.getPlacement(replica.getStoreId()));
      if (replica.getStoreId() == Replica.CATALOG_ID) {
        isCatalogConfirmed = verification == VerificationState.CONFIRMED;
      }
      replica.setVerification(
          verification == VerificationState.CONFIRMED && !isCatalogConfirmed
              ? VerificationState.UNCONFIRMED
              : verification);
    }
  }

  /** Returns how often a replica of this node has come into dispute. */
  public long getDivergenceCount() {
    return divergenceCount;
  }

  private VerificationState auditReplica(Replica replica, Topology.Placement placement) {
    int storeId = replica.getStoreId();
    Audit audit = audits.computeIfAbsent(replica, Audit::new);
    List<String> peerIds = placement.replicas().stream().filter(id -> !id.equals(nodeId)).toList();
    Finding digestFinding =
        audit.votes.addDigests(
            peerIds.stream()
                .collect(toMap(id -> id, id -> reports.getStore(id, storeId).getDigestsMap())),
            placement.countMajority());
    Finding finding =
        Collections.max(List.of(digestFinding, scrubber.getFinding(replica.getStore())));
    if (finding == Finding.OUTVOTED) {
      replica.fail(
          new ReplicaException(
              ReplicaException.Reason.DIVERGED,
              "its digest or content differs from the majority's"));
    }
    boolean wasDisputed = audit.isDisputed;
    // Read first, so that the served digest has been compared with the whole replay.
    boolean isCaughtUp = replica.isCaughtUp();
    ServedDigest served = replica.getDigests().getServedDigest();
    audit.isDisputed =
        finding != Finding.NO_DIFFERENCE
            || (served.getContradicted() && !audit.votes.hasAgreementFrom(served.getCommitIndex()));
    if (audit.isDisputed) {
      divergenceCount += wasDisputed ? 0 : 1;
      return VerificationState.DISPUTED;
    }
    Store store = replica.getStore();
    if (peerIds.isEmpty()
        ? store.hasForeignWrite() || store.hasLostTableFiles()
        : store.isEdited()) {
      // The digest does not cover the edit, so only the scrubber can confirm this store.
      return VerificationState.UNCONFIRMED;
    }
    audit.isConfirmed = audit.isConfirmed || (isCaughtUp && canConfirm(replica, audit, peerIds));
    if (audit.isConfirmed) {
      return VerificationState.CONFIRMED;
    }
    return peerIds.stream().anyMatch(id -> reports.isServing(id, storeId))
        ? VerificationState.UNCONFIRMED
        : VerificationState.REPLAY_ONLY;
  }

  /** Agreement must cover the replay too, which is where a restarted replica can come to differ. */
  private boolean canConfirm(Replica replica, Audit audit, List<String> peerIds) {
    long nowNanos = System.nanoTime();
    if (!audit.isCaughtUp) {
      audit.isCaughtUp = true;
      audit.caughtUpCommitIndex = replica.getDigests().getCommitIndex();
      audit.caughtUpNanos = nowNanos;
    }
    if (audit.votes.hasAgreementFrom(audit.caughtUpCommitIndex)) {
      return true;
    }
    // The only usable copy must serve, as there is nothing to compare it with.
    return peerIds.stream().allMatch(id -> reports.isKnown(id) && !reports.isReachable(id))
        || (nowNanos - audit.caughtUpNanos > CONFIRMATION_TIMEOUT.toNanos()
            && peerIds.stream().noneMatch(id -> reports.isServing(id, replica.getStoreId())));
  }
}
