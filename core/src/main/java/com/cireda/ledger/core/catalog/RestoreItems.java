package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.catalog.LostIntervals.Interval;
import com.cireda.ledger.core.model.QuarantineItem;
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
