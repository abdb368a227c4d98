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
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cluster's archive current while this node is the archiver. Two archivers at once only
 * waste space, because each head names a whole archive. Each of the two tasks has one thread.
 */
public final class ArchiveService implements AutoCloseable {
  private static final Duration IDLE_DELAY = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** Bounds the log that a restore replays. */
  private static final long CHECKPOINT_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(6);

  private static final Logger LOG = LoggerFactory.getLogger(ArchiveService.class);

  private final Archive archive;
  private final NodeConfig config;
  private final ReplicatedLog log;
  private final CheckpointUploader uploader;
  private final BooleanSupplier isArchiver;
  private final Map<String, String> failuresByTask = new ConcurrentHashMap<>();
  private volatile @Nullable LogArchiver archiver;
  private volatile ArchiveHead head = ArchiveHead.getDefaultInstance();
  private volatile ArchiveCheckpoint checkpoint = ArchiveCheckpoint.getDefaultInstance();
  private volatile long restorableTime;

  public ArchiveService(
      Archive archive,
      NodeConfig config,
      ReplicatedLog log,
      RemoteCheckpoints checkpoints,
      BooleanSupplier isArchiver) {
    this.archive = archive;
    this.config = config;
    this.log = log;
    this.isArchiver = isArchiver;
    uploader = new CheckpointUploader(archive, config, log, checkpoints);
  }

  public void archiveEntries() throws InterruptedException {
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
                archive,
                log,
                config.resolveHistoryId().getOriginal().value(),
                config.partitionCount());
        archiver = current;
      }
      head = current.appendSegment(checkpoint);
      if (head.getCheckpointSystemTime() != 0) {
        restorableTime = head.getLastSystemTime();
      }
      failuresByTask.remove("log");
    } catch (IOException | CompletionException e) {
      closeArchiver();
      recordFailure("log", e);
    }
  }

  public void archiveCheckpointIfDue() throws InterruptedException {
    ArchiveHead current = head;
    long uploadedTime =
        checkpoint.getMinIndex() >= current.getFirstIndex() ? checkpoint.getSystemTime() : 0;
    if (archiver != null
        && current.getLastSystemTime() - Math.max(uploadedTime, current.getCheckpointSystemTime())
            > CHECKPOINT_INTERVAL_MICROS) {
      try {
        checkpoint = uploader.uploadCheckpoint();
        failuresByTask.remove("checkpoint");
      } catch (IOException | LogTruncatedException | CompletionException e) {
        recordFailure("checkpoint", e);
      }
    }
  }

  public NodeReport.Builder addProgress(NodeReport.Builder report) {
    return report.setArchivedIndex(head.getLastIndex()).setRestorableTime(restorableTime);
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
    String warning = "cannot write the %s to the archive: %s".formatted(task, failure.getMessage());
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
