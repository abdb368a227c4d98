package com.cireda.ledger.server.cluster;

import static com.cireda.ledger.model.Slice.DEVICE_SYNC_FIELD_NUMBER;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.log.Claims;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.SubmitException;
import com.cireda.ledger.log.Update;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.server.replica.EntryControls;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.service.transaction.Cluster.Commit;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Submits this node's entries to the log, and maps its failures to the core's codes. */
public final class LogWriter {
  /** The log register that holds the topology's version. */
  public static final String TOPOLOGY_REGISTER = "cluster:topology";

  /** The log register that holds the version of the topology that last replaced the secret. */
  private static final String SECRET_REGISTER = "cluster:secret";

  private static final Counter SYNC_ENTRIES = Metrics.counter("cireda.sync.entries");

  private final long secretFingerprint;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;

  public LogWriter(ReplicatedLog log, LocalReplicas replicas, long secretFingerprint) {
    this.secretFingerprint = secretFingerprint;
    this.log = log;
    this.replicas = replicas;
  }

  /** Encodes and submits {@code proposal} without waiting for its commit. */
  public Future<Receipt> submitProposal(Proposal proposal) {
    return submitEntry(toEntry(proposal, EntryControls.encodePlain()));
  }

  /** As {@link #awaitCommit}, without blocking. It completes on an I/O thread. */
  public CompletableFuture<Commit> commitProposal(Proposal proposal, ByteBuffer control) {
    CompletableFuture<Receipt> receipt;
    try {
      receipt = submitEntry(toEntry(proposal, control));
    } catch (LedgerException e) {
      return CompletableFuture.failedFuture(e);
    }
    return receipt.handle((_, _) -> awaitCommit(receipt));
  }

  /**
   * Commits {@code next} as the successor of the version that it was derived from, and waits until
   * this node has applied the entry. The entry is void if another successor came first.
   */
  Commit submitTopology(Topology next, @Nullable CatalogChange outcome) {
    return submitTopology(next, outcome, null, Long.MAX_VALUE);
  }

  /** Also void if a credential was ended after {@code authenticatedIndex}. */
  Commit submitTopology(
      Topology next,
      @Nullable CatalogChange outcome,
      @Nullable AuditRecord audit,
      long authenticatedIndex) {
    var audited = new Proposal();
    if (audit != null) {
      audited.editSlice(replicas.getCatalog().getCatalog().getPartition("")).setAudit(audit);
    }
    long version = next.version();
    var updates = new ArrayList<Update>();
    updates.add(new Update.ToValue(TOPOLOGY_REGISTER, version + 1));
    if (!next.replacedFingerprints().equals(replicas.getTopology().replacedFingerprints())) {
      updates.add(new Update.ToValue(SECRET_REGISTER, version + 1));
    }
    Commit commit =
        awaitCommit(
            submitEntry(
                new LogEntry(
                    List.of(
                        new Condition(TOPOLOGY_REGISTER, version, version),
                        new Condition(Registers.EPOCH, 0, authenticatedIndex)),
                    updates,
                    encodeSlices(audited),
                    outcome == null ? null : ByteBuffer.wrap(outcome.toByteArray()),
                    EntryControls.encode(next.withVersion(version + 1)),
                    Duration.ZERO)));
    try {
      replicas.awaitCatalog(commit.position().index());
    } catch (LedgerException e) {
      throw new LedgerException(Code.OUTCOME_UNKNOWN, String.valueOf(e.getMessage()));
    }
    return commit;
  }

  /** As {@link com.cireda.ledger.service.transaction.Cluster#commitBarrier}. */
  public Position commitBarrier() {
    try {
      return awaitCommit(replicas.submitAfterApplied(log::submitBarrier)).position();
    } catch (LedgerException e) {
      // A barrier has no effect, so its outcome does not matter.
      throw new LedgerException(Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** Throws {@code UNAVAILABLE} only if the entry can never commit. */
  public static Commit awaitCommit(Future<Receipt> future) {
    try {
      Receipt receipt = future.get();
      return new Commit(
          new Position(receipt.index(), receipt.systemTimeMicros()), receipt.admitted());
    } catch (ExecutionException e) {
      boolean refused =
          e.getCause() instanceof SubmitException failure
              && failure.getOutcome() == SubmitException.Outcome.NOT_COMMITTED;
      throw new LedgerException(
          refused ? Code.UNAVAILABLE : Code.OUTCOME_UNKNOWN,
          String.valueOf(e.getCause() == null ? e.getMessage() : e.getCause().getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LedgerException(Code.OUTCOME_UNKNOWN, "the node is stopping");
    }
  }

  private CompletableFuture<Receipt> submitEntry(LogEntry entry) {
    try {
      return replicas.submitAfterApplied(() -> log.submit(entry));
    } catch (IllegalArgumentException e) {
      throw new LedgerException(
          Code.REQUEST_TOO_LARGE,
          "the request's log " + e.getMessage() + "; send fewer items in one request");
    }
  }

  /** Throws {@code UNAVAILABLE} if {@code topology} has ended the tokens that this node accepts. */
  public void checkSecret(Topology topology) {
    if (topology.replacedFingerprints().contains(secretFingerprint)) {
      throw new LedgerException(Code.UNAVAILABLE, "this node's clusterSecret has been replaced");
    }
  }

  private static List<Slice> encodeSlices(Proposal proposal) {
    var slices = new ArrayList<Slice>();
    proposal
        .encodeSlices()
        .forEach((partition, slice) -> {
          if (new WireReader(slice).seekField(DEVICE_SYNC_FIELD_NUMBER)) {
            SYNC_ENTRIES.increment();
          }
          slices.add(
              new Slice(
                  partition, ByteBuffer.wrap(slice.data(), slice.start(), slice.getLength())));
        });
    return slices;
  }

  private LogEntry toEntry(Proposal proposal, ByteBuffer control) {
    Topology topology = replicas.getTopology();
    checkSecret(topology);
    var conditions = new ArrayList<Condition>();
    // Voids the entry if the secret was replaced in a topology that this node has not applied yet.
    conditions.add(new Condition(SECRET_REGISTER, 0, topology.version()));
    for (Proposal.Condition condition : proposal.getConditions()) {
      conditions.add(new Condition(condition.register(), condition.minimum(), condition.maximum()));
    }
    var updates = new ArrayList<Update>();
    for (Proposal.Update update : proposal.getUpdates()) {
      updates.add(
          update.value().isPresent()
              ? new Update.ToValue(update.register(), update.value().getAsLong())
              : new Update.ToEntryIndex(update.register()));
    }
    CatalogChange change = proposal.buildCatalogChange();
    return new LogEntry(
        conditions,
        updates,
        encodeSlices(proposal),
        change == null ? null : ByteBuffer.wrap(change.toByteArray()),
        control,
        Duration.of(proposal.getClockAdvanceMicros(), ChronoUnit.MICROS),
        new Claims(proposal.getReadIndex(), proposal.getExclusiveKeys(), proposal.getSharedKeys()));
  }
}
