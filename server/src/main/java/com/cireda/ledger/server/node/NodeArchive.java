package com.cireda.ledger.server.node;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.ArchiveService;
import com.cireda.ledger.server.archive.LogRetention;
import com.cireda.ledger.server.cluster.RemoteCheckpoints;
import com.cireda.ledger.server.cluster.Reports;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.transport.wire.NodeReport;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's part in the continuous archive, and follows its progress in all nodes' reports.
 * Without {@code archiveUrl} it does nothing.
 */
final class NodeArchive {
  private static final Duration MAX_LAG = Duration.ofSeconds(60);

  private final ReplicatedLog log;
  private final LogRetention retention = new LogRetention(System::nanoTime);
  private final LocalReplicas replicas;
  private final Reports reports;
  private final long startNanos = System.nanoTime();
  private final @Nullable ArchiveService service;

  NodeArchive(
      NodeConfig config,
      ReplicatedLog log,
      LocalReplicas replicas,
      Reports reports,
      RemoteCheckpoints checkpoints,
      BooleanSupplier isArchiver,
      Resources resources)
      throws IOException {
    this.log = log;
    this.replicas = replicas;
    this.reports = reports;
    String url = config.archiveUrl();
    service =
        url == null || url.isEmpty()
            ? null
            : resources.add(
                new ArchiveService(
                    new Archive(url, Objects.requireNonNull(config.archiveKeyFile())),
                    config,
                    log,
                    checkpoints,
                    isArchiver,
                    this::awaitsPredecessor));
  }

  void scheduleTasks(BackgroundTasks tasks) {
    if (service != null) {
      tasks.schedulePeriodicTask("archive-log", Duration.ZERO, service::archiveEntries);
      tasks.schedulePeriodicTask(
          "archive-checkpoint", Duration.ofSeconds(1), service::archiveCheckpointIfDue);
      tasks.schedulePeriodicTask(
          "archive-pruning", Duration.ofSeconds(1), service::deleteExpiredObjects);
    }
  }

  NodeReport.Builder addProgress(NodeReport.Builder report) {
    return service == null ? report : service.addProgress(report);
  }

  /** Returns the highest index to discard, at most {@code index}. */
  long limitTruncationIndex(long index, long usedBytes, long budgetBytes) {
    return service == null
        ? index
        : retention.limitTruncationIndex(
            index,
            findHighest(NodeReport::getArchivedIndex),
            log.getStatus().firstRetainedIndex(),
            usedBytes > budgetBytes);
  }

  /** Returns the writes that a restore would lose, as a duration; the uptime if no node knows. */
  Duration measureLag() {
    if (service == null) {
      return Duration.ZERO;
    }
    long restorableTime = findHighest(NodeReport::getRestorableTime);
    return restorableTime == 0 || !replicas.isCaughtUp()
        ? Duration.ofNanos(System.nanoTime() - startNanos)
        : Duration.of(
            Math.max(0, replicas.getCatalog().getProgress().systemTime() - restorableTime),
            ChronoUnit.MICROS);
  }

  List<String> listWarnings() {
    var warnings = new ArrayList<String>(service == null ? List.of() : service.listWarnings());
    Duration lag = measureLag();
    if (lag.compareTo(MAX_LAG) > 0) {
      warnings.add(
          "a restore from the archive would lose the writes of at least the last "
              + lag.toSeconds()
              + " s");
    }
    return warnings;
  }

  /** Whether a member that can return has a sole voter's entries, or has not reported yet. */
  private boolean awaitsPredecessor() {
    return replicas.getTopology().members().stream()
        .filter(member -> !reports.isDead(member.id()))
        .map(member -> reports.getLast(member.id()))
        .anyMatch(report -> report.getHasPredecessorEntries() || report.getNodeId().isEmpty());
  }

  private long findHighest(ToLongFunction<NodeReport> field) {
    return replicas.getTopology().members().stream()
        .map(member -> reports.getLast(member.id()))
        .mapToLong(field)
        .max()
        .orElse(0);
  }
}
