package com.cireda.ledger.server.archive;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.transport.wire.NodeReport.ArchiveState;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds out whether this node's {@code archiveUrl} holds the archive that the log records. */
final class StoreProbe {
  /** A network file system can show another node's head a minute late. */
  private static final long MAX_HEAD_DELAY_MICROS = TimeUnit.MINUTES.toMicros(2);

  /**
   * What the store holds.
   *
   * @param head has no segment if the store is empty
   */
  record Result(ArchiveState state, ArchiveHead head, @Nullable String warning) {}

  private final Archive archive;
  private final String historyId;
  private final String urlDigest;

  StoreProbe(Archive archive, String historyId, String url) {
    this.archive = archive;
    this.historyId = historyId;
    urlDigest = Keys.computeDigest(url);
  }

  /** {@code progress} must have been read before this call, because a head is written first. */
  Result probeStore(ArchiveProgress progress) throws IOException {
    ArchiveHead head =
        archive.findHead().orElse(ArchiveHead.newBuilder().setHistoryId(historyId).build());
    if (!head.getHistoryId().equals(historyId)) {
      throw new IOException(
          "it holds historyId %s instead of %s; set a new archiveUrl"
              .formatted(head.getHistoryId(), historyId));
    }
    if (head.getLastSystemTime()
        > Math.max(0, progress.getLastSystemTime() - MAX_HEAD_DELAY_MICROS)) {
      return new Result(ArchiveState.CURRENT, head, null);
    }
    if (progress.getLastSystemTime() == 0) {
      return new Result(ArchiveState.NEW, head, null);
    }
    String confirmationName = "new-archive-" + progress.getLastSystemTime();
    if (!progress.getUrlDigestsList().contains(urlDigest) || archive.hasObject(confirmationName)) {
      return new Result(
          ArchiveState.NEW,
          head,
          "this node's archiveUrl does not hold the cluster's archive; a new one starts there once no node has the earlier archiveUrl");
    }
    return new Result(
        ArchiveState.LOST,
        head,
        "the archive became empty or outdated on this node; mount its volume. If it is lost, create the empty object %s there, or set a new archiveUrl"
            .formatted(confirmationName));
  }

  /** Returns {@code progress} after this node has written {@code head}. */
  ArchiveProgress advanceProgress(ArchiveProgress progress, ArchiveHead head, long restorableTime) {
    ArchiveProgress.Builder next =
        progress.toBuilder()
            .setHistoryId(historyId)
            .setLastSystemTime(head.getLastSystemTime())
            .setRestorableTime(restorableTime);
    return (progress.getUrlDigestsList().contains(urlDigest) ? next : next.addUrlDigests(urlDigest))
        .build();
  }
}
