package com.cireda.ledger.server.node;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.ArchiveCluster;
import com.cireda.ledger.server.archive.ArchiveReports;
import com.cireda.ledger.server.archive.ArchiveService;
import com.cireda.ledger.server.archive.LogRetention;
import com.cireda.ledger.server.archive.WriterSelection;
import com.cireda.ledger.server.cluster.RemoteCheckpoints;
import com.cireda.ledger.server.cluster.Reports;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.NodeReport.ArchiveState;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's part in the continuous archive, and follows its progress in all nodes' reports.
 * Without {@code archiveUrl} it only keeps the log for the other nodes.
 */
final class NodeArchive implements ArchiveCluster {
  private static final Duration MAX_LAG = Duration.ofSeconds(60);

  /** No interrupt ends a call into a network file system that has stopped answering. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicatedLog log;
  private final Cluster cluster;
  private final String historyId;
  private final LogRetention retention = new LogRetention(System::nanoTime);
  private final LocalReplicas replicas;
  private final Reports reports;
  private final long startNanos = System.nanoTime();
  private final @Nullable ArchiveService service;

  NodeArchive(
      NodeConfig config,
      ReplicatedLog log,
      Cluster cluster,
      LocalReplicas replicas,
      Reports reports,
      RemoteCheckpoints checkpoints,
      StoreDirectory stores,
      DiskReserve.CopyGuard copyGuard,
      Resources resources)
      throws IOException {
    this.log = log;
    this.cluster = cluster;
    this.replicas = replicas;
    this.reports = reports;
    historyId = config.resolveHistoryId().getOriginal().value();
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
                    stores,
                    copyGuard,
                    this));
  }

  void startTasks(Resources resources) {
    if (service != null) {
      var tasks = resources.add(new BackgroundTasks(CLOSE_TIMEOUT));
      tasks.schedulePeriodicTask("archive-probe", Duration.ofMillis(50), service::probeStore);
      tasks.schedulePeriodicTask("archive-log", Duration.ZERO, service::archiveEntries);
      tasks.schedulePeriodicTask(
          "archive-checkpoint", Duration.ofSeconds(1), service::archiveCheckpointIfDue);
      tasks.schedulePeriodicTask("archive-audit", Duration.ofSeconds(1), service::auditObjects);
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
            && streamReports()
                .allMatch(report -> report.getArchiveState() == ArchiveState.NO_ARCHIVE)
        ? index
        : retention.limitTruncationIndex(
            index,
            collectReports().getArchivedIndex(),
            log.getStatus().firstRetainedIndex(),
            usedBytes > budgetBytes);
  }

  /**
   * Returns the writes that a restore would lose, as a duration; the uptime if nothing can be
   * restored. A node without an archive, or whose catalog is behind, cannot tell.
   */
  Optional<Duration> measureLag() {
    if (service == null || !replicas.isCaughtUp()) {
      return Optional.empty();
    }
    long restorableTime = findRestorableTime();
    return Optional.of(
        restorableTime == 0
            ? Duration.ofNanos(System.nanoTime() - startNanos)
            : Duration.of(
                Math.max(0, replicas.getCatalog().getProgress().systemTime() - restorableTime),
                ChronoUnit.MICROS));
  }

  List<String> listWarnings() {
    var warnings = new ArrayList<String>(service == null ? List.of() : service.listWarnings());
    Duration lag = measureLag().orElse(null);
    if (lag != null && findRestorableTime() == 0) {
      warnings.add("the archive cannot be restored until it has a complete checkpoint");
    } else if (lag != null && lag.compareTo(MAX_LAG) > 0) {
      warnings.add(
          "a restore from the archive would lose the writes of at least the last "
              + lag.toSeconds()
              + " s");
    }
    return warnings;
  }

  @Override
  public Optional<ArchiveProgress> findProgress() {
    if (!replicas.isCaughtUp()) {
      return Optional.empty();
    }
    ArchiveProgress logged = cluster.getCatalog().readArchiveProgress();
    return Optional.of(
        logged.getHistoryId().equals(historyId) ? logged : ArchiveProgress.getDefaultInstance());
  }

  @Override
  public void saveProgress(ArchiveProgress progress) {
    var proposal = new Proposal();
    proposal.editCatalog().setArchiveProgress(progress);
    cluster.awaitCatalog(cluster.commitUnconditional(proposal).index());
  }

  @Override
  public Topology getTopology() {
    return replicas.getTopology();
  }

  @Override
  public Optional<String> findWriterId() {
    return findProgress()
        .flatMap(progress ->
            WriterSelection.selectWriter(
                streamReports()
                    .filter(report -> report.getReady() && reports.isReachable(report.getNodeId()))
                    .toList(),
                progress.getLastSystemTime() != 0));
  }

  @Override
  public boolean awaitsPredecessor() {
    return replicas.getTopology().members().stream()
        .filter(member -> !reports.isDead(member.id()))
        .map(member -> reports.getLast(member.id()))
        .anyMatch(report -> report.getHasPredecessorEntries() || report.getNodeId().isEmpty());
  }

  long findRestorableTime() {
    return collectReports()
        .getRestorableTime(findProgress().orElse(ArchiveProgress.getDefaultInstance()));
  }

  private ArchiveReports collectReports() {
    return new ArchiveReports(streamReports().toList());
  }

  Stream<NodeReport> streamReports() {
    return replicas.getTopology().members().stream().map(member -> reports.getLast(member.id()));
  }
}
