package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.Fact;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Tells a record that is imported again after the upgrade from 0.1.0, and is now read differently,
 * from one that its source changed without a new revision.
 */
public final class FormerReadings {
  private FormerReadings() {}

  /** Returns a digest of what {@code fact} states. Part of the storage format. */
  public static long computeDigest(Fact fact) {
    Fact statement =
        fact.toBuilder()
            .clearSourceId()
            .clearPatientId()
            .clearRecordId()
            .clearRevision()
            .clearReissueRevision()
            .clearSystemTime()
            .clearFiling()
            .clearGroupPrefix()
            .clearSecurityLabels()
            .build();
    return Hashing.sha256().hashBytes(statement.toByteArray()).asLong();
  }

  /** Completes the former readings of {@code rows}, or removes them if there was no upgrade. */
  public static List<Fact> addUpgradeTime(List<Fact> rows, Supplier<OptionalLong> findUpgradeTime) {
    if (rows.stream().noneMatch(Fact::hasFormerReading)) {
      return rows;
    }
    OptionalLong upgradeTime = findUpgradeTime.get();
    return rows.stream()
        .map(row -> row.hasFormerReading() ? addUpgradeTime(row, upgradeTime) : row)
        .toList();
  }

  private static Fact addUpgradeTime(Fact row, OptionalLong upgradeTime) {
    Fact.Builder fact = row.toBuilder();
    upgradeTime.ifPresentOrElse(
        fact.getFormerReadingBuilder()::setStoredBefore, fact::clearFormerReading);
    return fact.build();
  }
}
