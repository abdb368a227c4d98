package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of the archive's latest topology when this node started. The archive has only
 * committed entries, so a log without that version comes from old copies of the disks.
 */
public final class ArchivedTopology {
  private static final Logger LOG = LoggerFactory.getLogger(ArchivedTopology.class);

  /** An outage of the archive's store must not become one of the cluster. */
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
  private volatile boolean isKnown;
  private volatile boolean hasFailed;
  private volatile long version;

  /** With {@code isEnabled} false, or without an archive, no log is outdated. */
  public ArchivedTopology(NodeConfig config, boolean isEnabled) {
    this.config = config;
    isKnown = !isEnabled || Objects.requireNonNullElse(config.archiveUrl(), "").isEmpty();
  }

  /** One thread calls this periodically. */
  public void readVersionIfUnknown() {
    if (isKnown) {
      return;
    }
    String historyId = config.resolveHistoryId().getOriginal().value();
    try (var archive =
        new Archive(
            Objects.requireNonNull(config.archiveUrl()),
            Objects.requireNonNull(config.archiveKeyFile()))) {
      version =
          archive
              .findHead()
              .filter(
                  head -> head.getHistoryId().equals(historyId) && !head.getTopology().isEmpty())
              .map(head -> Topology.decode(head.getTopology().toByteArray()).version())
              .orElse(0L);
      isKnown = true;
    } catch (IOException e) {
      LOG.debug("Cannot read the archive's head, which the archive's warnings also say", e);
      hasFailed = true;
    }
  }

  public boolean isLaterThan(Topology topology) {
    return version > topology.version();
  }

  /** Returns why a node whose catalog has {@code topology} must not serve yet. */
  public List<String> listWaitReasons(Topology topology) {
    if (!isKnown && !hasFailed && System.nanoTime() - deadlineNanos < 0) {
      return List.of("the archive's head");
    }
    return isLaterThan(topology)
        ? List.of(
            "an operator: the archive has a later change of the cluster than this log, as after a start from old disks; start the current disks, restore from the archive, or set a new archiveUrl")
        : List.of();
  }
}
