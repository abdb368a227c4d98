package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.catalog.LostIntervals.Interval;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The quarantine items that hold a source's watermark until it has resent what a restore lost.
 * Entries write these texts, so a change needs a new engine version.
 */
final class RestoreItems {
  private RestoreItems() {}

  static QuarantineItem createForRestoredSource(Interval lost) {
    return createItem(
        lost,
        "the restore at %s lost what this source sent after %s; send that again, then resolve this item");
  }

  /**
   * A listener may have received a message before the backup and saved it afterwards, or never. So
   * the item starts at the last watermark that each of the listeners of {@code source} confirmed.
   */
  static QuarantineItem createForListeningSource(Interval lost, Source source) {
    long watermark = source.hasWatermark() ? source.getWatermark() : Long.MIN_VALUE;
    long savedThrough =
        source.getListenerSessionsList().stream()
            .mapToLong(
                session -> session.hasDrainedThrough() ? session.getDrainedThrough() : watermark)
            .reduce(lost.backupTime(), Math::min);
    return savedThrough == Long.MIN_VALUE
        ? createItem(
            lost,
            "a restore lost what this source's MLLP listener had not saved, and the source has no watermark; send all of its messages again, then resolve this item")
        : createForRestoredSource(new Interval(savedThrough, lost.restoreTime()));
  }

  /** The backup has no trace of a source that was first registered during {@code lost}. */
  static QuarantineItem createForUnknownSource(Interval lost) {
    return createItem(
        lost,
        "the restore at %s lost every source that was registered after %s; if this is one, send all of its records again; then resolve this item");
  }

  private static QuarantineItem createItem(Interval lost, String causeFormat) {
    String restoreTime = formatTime(lost.restoreTime());
    return QuarantineItem.newBuilder()
        .setQuarantineId("restore-" + restoreTime.replaceAll("\\D", ""))
        .setFile("restore")
        .setLine(1)
        .setCause(causeFormat.formatted(restoreTime, formatTime(lost.backupTime())))
        .build();
  }

  private static String formatTime(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }
}
