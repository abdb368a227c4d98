package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.cluster.CheckpointReader;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.NodeReport.ArchiveState;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cluster's archive current while this node is the archiver. Two archivers at once only
 * waste space, because each head names a whole archive. Each task has one thread.
 */
public final class ArchiveService implements AutoCloseable {
  private static final Duration IDLE_DELAY = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** Bounds the log that a restore replays. */
  private static final long CHECKPOINT_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(6);

  private static final String LOG_TASK = "write the log to";
  private static final String CHECKPOINT_TASK = "write the checkpoint to";
  private static final String PRUNING_TASK = "delete expired objects from";
  private static final String AUDIT_TASK = "read";
  private static final String PROBE_KEY = "probe";
  private static final String DAMAGE_KEY = "damage";
  private static final String PROBE_OBJECT_NAME = "probe";
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);

  /** After this time, a store that has not answered its probe counts as failed. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

  private static final long PROGRESS_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(1);
  private static final int AUDIT_REST_FACTOR = 10;
  private static final Duration MIN_AUDIT_REST = Duration.ofSeconds(10);
  private static final Duration MAX_AUDIT_REST = Duration.ofHours(6);
  private static final int DEFAULT_RETENTION_WEEKS = 2;
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveService.class);

  private final Archive archive;
  private final NodeConfig config;
  private final ReplicatedLog log;
  private final CheckpointUploader uploader;
  private final ArchiveCluster cluster;
  private final ArchiveClock clock;
  private final StoreProbe probe;
  private final SegmentWriter writer;
  private final PredecessorEntries predecessorEntries;
  private final Map<String, String> failuresByTask = new ConcurrentHashMap<>();
  private volatile @Nullable LogArchiver archiver;
  private volatile ArchiveHead head = ArchiveHead.getDefaultInstance();
  private volatile ArchiveState state = ArchiveState.UNCHECKED;
  private volatile long probedAtNanos;
  private volatile boolean hasPredecessorEntries;
  private volatile boolean hasFailedWrite;
  private long prunedCheckpointTime;

  public ArchiveService(
      Archive archive,
      NodeConfig config,
      ReplicatedLog log,
      CheckpointReader checkpoints,
      StoreDirectory stores,
      DiskReserve.CopyGuard copyGuard,
      ArchiveCluster cluster) {
    this(archive, config, log, checkpoints, stores, copyGuard, cluster, ArchiveClock.SYSTEM);
  }

  ArchiveService(
      Archive archive,
      NodeConfig config,
      ReplicatedLog log,
      CheckpointReader checkpoints,
      StoreDirectory stores,
      DiskReserve.CopyGuard copyGuard,
      ArchiveCluster cluster,
      ArchiveClock clock) {
    this.clock = clock;
    probedAtNanos = clock.getNanos();
    this.archive = archive;
    this.config = config;
    this.log = log;
    this.cluster = cluster;
    probe =
        new StoreProbe(
            archive,
            config.resolveHistoryId().getOriginal().value(),
            Objects.requireNonNull(config.archiveUrl()));
    writer =
        new SegmentWriter(
            archive,
            Objects.requireNonNullElse(config.archiveRetentionWeeks(), DEFAULT_RETENTION_WEEKS));
    predecessorEntries = new PredecessorEntries(config);
    hasPredecessorEntries = predecessorEntries.isPresent();
    uploader = new CheckpointUploader(archive, config, log, checkpoints, stores, copyGuard);
  }

  /** Every node runs this, so that the writer is one whose store has the archive. */
  public void probeStore() throws InterruptedException {
    ArchiveProgress progress = cluster.findProgress().orElse(null);
    if (progress != null) {
      try {
        StoreProbe.Result result = probe.probeStore(progress);
        if (hasFailedWrite && result.state() != ArchiveState.LOST) {
          archive.writeAndVerify(PROBE_OBJECT_NAME, new byte[0]);
          hasFailedWrite = false;
        }
        state = result.state();
        setWarning(PROBE_KEY, result.warning());
      } catch (IOException e) {
        state = ArchiveState.FAILED;
        setWarning(PROBE_KEY, formatFailure(LOG_TASK, e));
      }
    } else {
      state = ArchiveState.UNCHECKED;
    }
    probedAtNanos = clock.getNanos();
    clock.sleep(state == ArchiveState.CURRENT ? PROBE_INTERVAL : IDLE_DELAY);
  }

  public void archiveEntries() throws InterruptedException {
    if (hasPredecessorEntries) {
      archivePredecessorEntries();
      return;
    }
    Optional<String> writerId = cluster.findWriterId();
    ArchiveProgress progress = cluster.findProgress().orElse(null);
    if (progress == null || !writerId.equals(Optional.of(config.node().id()))) {
      closeArchiver();
      if (writerId.isPresent()) {
        failuresByTask.keySet().retainAll(Set.of(PROBE_KEY));
      }
      clock.sleep(IDLE_DELAY);
      return;
    }
    try {
      LogArchiver current = archiver;
      if (current == null) {
        StoreProbe.Result found = requireArchive(progress);
        current =
            new LogArchiver(
                writer,
                found.head(),
                log,
                config.partitionCount(),
                cluster::awaitsPredecessor,
                clock);
        head = found.head();
        archiver = current;
      }
      head = current.appendSegment(progress.getDamageIndex(), cluster.getTopology());
      if (hasUsableCheckpoint(head)) {
        failuresByTask.remove(DAMAGE_KEY);
      }
      failuresByTask.remove(LOG_TASK);
      saveProgressIfDue(progress);
    } catch (SupersededHeadException _) {
      // If this node is still the writer, its next run checks that head and continues from it.
      closeArchiver();
    } catch (IOException | CompletionException e) {
      hasFailedWrite = true;
      closeArchiver();
      recordFailure(LOG_TASK, e);
    }
  }

  /** The last periodic probe may precede the loss of the store. */
  private StoreProbe.Result requireArchive(ArchiveProgress progress) throws IOException {
    StoreProbe.Result found = probe.probeStore(progress);
    if (found.state() == ArchiveState.LOST
        || (found.state() == ArchiveState.NEW && state == ArchiveState.CURRENT)) {
      throw new IOException("its head was removed");
    }
    return found;
  }

  private void archivePredecessorEntries() throws InterruptedException {
    ArchiveProgress progress = cluster.findProgress().orElse(null);
    if (progress == null) {
      clock.sleep(IDLE_DELAY);
      return;
    }
    try {
      var _ = log.submitBarrier().join();
      predecessorEntries.moveToArchive(writer, requireArchive(progress).head(), log);
      hasPredecessorEntries = false;
      failuresByTask.remove(LOG_TASK);
    } catch (IOException | CompletionException e) {
      recordFailure(LOG_TASK, e);
    }
  }

  private long getDamageIndex() {
    return cluster.findProgress().map(ArchiveProgress::getDamageIndex).orElse(0L);
  }

  /** Whether a checkpoint follows the latest gap and the latest damage. */
  private boolean hasUsableCheckpoint(ArchiveHead current) {
    return current.getCheckpointSystemTime() != 0 && getRestorableTime(current) != 0;
  }

  private long getRestorableTime(ArchiveHead current) {
    return current.getCheckpointsCount() > 0
            && current.getCheckpointsList().getLast().getMinIndex() >= getDamageIndex()
        ? LogArchiver.getRestorableTime(current)
        : 0;
  }

  private void saveProgressIfDue(ArchiveProgress saved) {
    ArchiveProgress next = probe.advanceProgress(saved, head, getRestorableTime(head));
    if (!head.getSegmentName().isEmpty()
        && (next.getLastSystemTime() - saved.getLastSystemTime() > PROGRESS_INTERVAL_MICROS
            || next.getUrlDigestsCount() != saved.getUrlDigestsCount()
            || (next.getRestorableTime() == 0) != (saved.getRestorableTime() == 0))) {
      cluster.saveProgress(next);
    }
  }

  /** Logs a damaged object, so that any writer takes a new checkpoint, which does not need it. */
  public void auditObjects() throws InterruptedException {
    ArchiveHead audited = head;
    if (archiver == null || !hasUsableCheckpoint(audited)) {
      return;
    }
    long startNanos = clock.getNanos();
    try {
      ArchiveAudit.auditObjects(archive, audited, clock);
      failuresByTask.remove(AUDIT_TASK);
      Duration rest =
          Duration.ofNanos(clock.getNanos() - startNanos).multipliedBy(AUDIT_REST_FACTOR);
      clock.sleep(Comparators.min(Comparators.max(rest, MIN_AUDIT_REST), MAX_AUDIT_REST));
    } catch (DamagedObjectException e) {
      recordDamage(audited, e);
    } catch (IOException e) {
      recordFailure(AUDIT_TASK, e);
    }
  }

  private void recordDamage(ArchiveHead audited, DamagedObjectException damage)
      throws InterruptedException {
    try {
      // The object may instead have expired, or its volume may be unmounted.
      ArchiveHead stored = archive.findHead().orElse(null);
      ArchiveProgress progress = cluster.findProgress().orElse(null);
      if (stored != null
          && progress != null
          && stored.getCheckpointsCount() > 0
          && getGeneration(stored) == getGeneration(audited)) {
        Receipt barrier = log.submitBarrier().join();
        cluster.saveProgress(
            probe.advanceProgress(progress, head, 0).toBuilder()
                .setDamageIndex(barrier.index())
                .setDamageTime(barrier.systemTimeMicros())
                .build());
        setWarning(DAMAGE_KEY, damage.getMessage() + ", so the archive needs a new checkpoint");
      }
      clock.sleep(MIN_AUDIT_REST);
    } catch (IOException | CompletionException e) {
      recordFailure(AUDIT_TASK, e);
    }
  }

  private static int getGeneration(ArchiveHead head) {
    return head.getCheckpointsList().getLast().getGeneration();
  }

  public void archiveCheckpointIfDue() throws InterruptedException {
    LogArchiver current = archiver;
    if (current == null || !isCheckpointDue(current.getCheckpoint())) {
      return;
    }
    try {
      long startNanos = clock.getNanos();
      ArchiveCheckpoint uploaded =
          uploader.uploadCheckpoint(
              Generations.computeNumber(head.getLastSystemTime()), !hasUsableCheckpoint(head));
      LOG.info(
          "Uploaded a checkpoint to the archive in {} s",
          TimeUnit.NANOSECONDS.toSeconds(clock.getNanos() - startNanos));
      // The archive may have been replaced during the upload. A later replacement closes the
      // writer.
      LogArchiver latest = archiver;
      uploader.requireParts(uploaded);
      if (latest != null) {
        latest.setCheckpoint(uploaded);
      }
      failuresByTask.remove(CHECKPOINT_TASK);
    } catch (IOException | LogTruncatedException | CompletionException e) {
      recordFailure(CHECKPOINT_TASK, e);
    }
  }

  private boolean isCheckpointDue(ArchiveCheckpoint uploaded) {
    ArchiveHead current = head;
    long uploadedTime =
        uploaded.getMinIndex() >= current.getFirstIndex()
                && Generations.isRetained(current, uploaded)
            ? uploaded.getSystemTime()
            : 0;
    long linkedTime =
        current.getCheckpointSystemTime() != 0
                && current.getCheckpointsList().getLast().getIsVerified()
            ? current.getCheckpointSystemTime()
            : 0;
    return current.getLastSystemTime() - Math.max(uploadedTime, linkedTime)
        > CHECKPOINT_INTERVAL_MICROS;
  }

  /** Runs once after each new checkpoint, which is when generations expire. */
  public void deleteExpiredObjects() throws InterruptedException {
    ArchiveHead current = head;
    if (archiver != null && current.getCheckpointSystemTime() > prunedCheckpointTime) {
      try {
        archive.deleteExpired(current);
        prunedCheckpointTime = current.getCheckpointSystemTime();
        failuresByTask.remove(PRUNING_TASK);
      } catch (IOException e) {
        recordFailure(PRUNING_TASK, e);
      }
    }
  }

  public NodeReport.Builder addProgress(NodeReport.Builder report) {
    ArchiveHead current = head;
    return report
        .setArchiveState(
            clock.getNanos() - probedAtNanos > PROBE_TIMEOUT.toNanos()
                ? ArchiveState.FAILED
                : state)
        .setArchivedIndex(current.getLastIndex())
        .setRestorableTime(getRestorableTime(current))
        .setHasPredecessorEntries(hasPredecessorEntries);
  }

  public List<String> listWarnings() {
    return failuresByTask.values().stream().distinct().toList();
  }

  @Override
  public void close() {
    closeArchiver();
    archive.close();
  }

  private void recordFailure(String task, Exception failure) throws InterruptedException {
    setWarning(task, formatFailure(task, failure));
    clock.sleep(RETRY_DELAY);
  }

  private static String formatFailure(String task, Exception failure) {
    return "cannot %s the archive: %s".formatted(task, failure.getMessage());
  }

  private void setWarning(String key, @Nullable String warning) {
    if (warning == null) {
      failuresByTask.remove(key);
    } else if (failuresByTask.put(key, warning) == null) {
      LOG.warn("{}", warning);
    }
  }

  private void closeArchiver() {
    LogArchiver current = archiver;
    archiver = null;
    if (current != null) {
      current.close();
    }
  }
}
