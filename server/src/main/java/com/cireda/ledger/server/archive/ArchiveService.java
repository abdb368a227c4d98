package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.cluster.RemoteCheckpoints;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.transport.wire.NodeReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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
  private static final String RESTART_KEY = "restart";
  private static final int DEFAULT_RETENTION_WEEKS = 2;
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveService.class);

  private final Archive archive;
  private final NodeConfig config;
  private final ReplicatedLog log;
  private final CheckpointUploader uploader;
  private final BooleanSupplier isArchiver;
  private final BooleanSupplier awaitsPredecessor;
  private final SegmentWriter writer;
  private final PredecessorEntries predecessorEntries;
  private final Map<String, String> failuresByTask = new ConcurrentHashMap<>();
  private volatile @Nullable LogArchiver archiver;
  private volatile ArchiveHead head = ArchiveHead.getDefaultInstance();
  private volatile long restorableTime;
  private volatile boolean hasPredecessorEntries;
  private long prunedCheckpointTime;

  public ArchiveService(
      Archive archive,
      NodeConfig config,
      ReplicatedLog log,
      RemoteCheckpoints checkpoints,
      BooleanSupplier isArchiver,
      BooleanSupplier awaitsPredecessor) {
    this.archive = archive;
    this.config = config;
    this.log = log;
    this.isArchiver = isArchiver;
    this.awaitsPredecessor = awaitsPredecessor;
    writer =
        new SegmentWriter(
            archive,
            Objects.requireNonNullElse(config.archiveRetentionWeeks(), DEFAULT_RETENTION_WEEKS));
    predecessorEntries = new PredecessorEntries(config);
    hasPredecessorEntries = predecessorEntries.isPresent();
    uploader = new CheckpointUploader(archive, config, log, checkpoints);
  }

  public void archiveEntries() throws InterruptedException {
    if (hasPredecessorEntries) {
      archivePredecessorEntries();
      return;
    }
    if (!isArchiver.getAsBoolean()) {
      closeArchiver();
      failuresByTask.clear();
      Thread.sleep(IDLE_DELAY);
      return;
    }
    try {
      LogArchiver current = archiver;
      if (current == null) {
        current =
            new LogArchiver(
                writer,
                log,
                config.resolveHistoryId().getOriginal().value(),
                config.partitionCount(),
                awaitsPredecessor);
        adoptHead(current.getHead());
        archiver = current;
      }
      head = current.appendSegment();
      if (head.getCheckpointSystemTime() != 0) {
        restorableTime = head.getLastSystemTime();
      }
      failuresByTask.remove(LOG_TASK);
    } catch (IOException | CompletionException e) {
      closeArchiver();
      recordFailure(LOG_TASK, e);
    }
  }

  private void archivePredecessorEntries() throws InterruptedException {
    try {
      var _ = log.submitBarrier().join();
      predecessorEntries.moveToArchive(
          writer, archive.findHead().orElse(ArchiveHead.getDefaultInstance()), log);
      hasPredecessorEntries = false;
      failuresByTask.remove(LOG_TASK);
    } catch (IOException | CompletionException e) {
      recordFailure(LOG_TASK, e);
    }
  }

  /** The archive that was opened may not be the one that this node last wrote. */
  private void adoptHead(ArchiveHead found) {
    if (found.getCheckpointsCount() == 0) {
      restorableTime = 0;
    }
    if (!found.getSegmentName().isEmpty()) {
      failuresByTask.remove(RESTART_KEY);
    } else if (!head.getSegmentName().isEmpty()) {
      String warning =
          "the archive became empty and was started again; check that archiveUrl is still the intended volume or bucket";
      LOG.warn("{}", warning);
      failuresByTask.put(RESTART_KEY, warning);
    }
    head = found;
  }

  public void archiveCheckpointIfDue() throws InterruptedException {
    LogArchiver current = archiver;
    if (current == null || !isCheckpointDue(current.getCheckpoint())) {
      return;
    }
    try {
      long startNanos = System.nanoTime();
      ArchiveCheckpoint uploaded =
          uploader.uploadCheckpoint(
              Generations.computeNumber(head.getLastSystemTime()),
              head.getCheckpointSystemTime() == 0);
      LOG.info(
          "Uploaded a checkpoint to the archive in {} s",
          TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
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
    return current.getLastSystemTime() - Math.max(uploadedTime, current.getCheckpointSystemTime())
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
    return report
        .setArchivedIndex(head.getLastIndex())
        .setRestorableTime(restorableTime)
        .setHasPredecessorEntries(hasPredecessorEntries);
  }

  public List<String> listWarnings() {
    return List.copyOf(failuresByTask.values());
  }

  @Override
  public void close() {
    closeArchiver();
    archive.close();
  }

  private void recordFailure(String task, Exception failure) throws InterruptedException {
    String warning = "cannot %s the archive: %s".formatted(task, failure.getMessage());
    if (failuresByTask.put(task, warning) == null) {
      LOG.warn("{}", warning);
    }
    Thread.sleep(RETRY_DELAY);
  }

  private void closeArchiver() {
    LogArchiver current = archiver;
    archiver = null;
    if (current != null) {
      current.close();
    }
  }
}
