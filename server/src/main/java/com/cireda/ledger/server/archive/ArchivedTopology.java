package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of the archive's latest topology when this node started. The archive has only
 * committed entries, so a log without that version comes from old copies of the disks.
 */
public final class ArchivedTopology {
  private static final Logger LOG = LoggerFactory.getLogger(ArchivedTopology.class);

  /** An outage of the archive's store must not become one of the cluster. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /** The reader changes nothing and uses no other component, so a stop need not wait for it. */
  public static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** A topology's version, which was the latest at {@code systemTime}. */
  private record Archived(long version, long systemTime) {
    static final Archived NONE = new Archived(0, 0);
  }

  private final NodeConfig config;
  private final long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
  private volatile boolean isKnown;
  private volatile boolean hasFailed;
  private volatile Archived archived = Archived.NONE;

  /** The last system time at which this node's catalog was seen with each version. */
  private final NavigableMap<Long, Long> lastTimesByVersion = new ConcurrentSkipListMap<>();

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
      archived =
          archive
              .findHead()
              .filter(
                  head -> head.getHistoryId().equals(historyId) && !head.getTopology().isEmpty())
              .map(head ->
                  new Archived(
                      Topology.decode(head.getTopology().toByteArray()).version(),
                      head.getLastSystemTime()))
              .orElse(Archived.NONE);
      isKnown = true;
    } catch (IOException e) {
      LOG.debug("Cannot read the archive's head, which the archive's warnings also say", e);
      hasFailed = true;
    }
  }

  /** Records that the catalog had no version above {@code version} at {@code systemTime}. */
  public void recordVersion(long systemTime, long version) {
    lastTimesByVersion.merge(version, systemTime, Math::max);
  }

  /**
   * Whether the catalog lacks the archived version. Old disks can reach its number by changes of
   * their own, so it also does if it had an earlier one at or after the archive's last entry.
   */
  public boolean isLaterThan(Topology topology) {
    Archived latest = archived;
    Map.Entry<Long, Long> earlier = lastTimesByVersion.lowerEntry(latest.version());
    return latest.version() > topology.version()
        || (earlier != null && earlier.getValue() >= latest.systemTime());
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
