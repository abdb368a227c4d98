package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Importers before 0.4.0 read no directions or prescriber. */
public final class EarlierDirections {
  private EarlierDirections() {}

  /**
   * Removes both from the imported rows that such a release may have stored, so that importing one
   * again stays a redelivery.
   */
  public static List<Fact> removeFromEarlierRows(Snapshot snapshot, List<Fact> rows) {
    if (rows.stream().noneMatch(EarlierDirections::isAffected)) {
      return rows;
    }
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
    if (!snapshot
        .rewindTo(Math.min(upgradeTime - 1, snapshot.asOf()))
        .getEnvironment()
        .sources()
        .containsKey(rows.getFirst().getSourceId())) {
      return rows;
    }
    return rows.stream()
        .map(row ->
            isAffected(row) && getVersionTime(row) < upgradeTime
                ? row.toBuilder().clearDirections().clearPrescriber().build()
                : row)
        .toList();
  }

  private static boolean isAffected(Fact row) {
    return row.hasFiling() && !(row.getDirections().isEmpty() && row.getPrescriber().isEmpty());
  }

  private static long getVersionTime(Fact row) {
    return row.getFiling().hasClock()
        ? TimeUnit.SECONDS.toMicros(row.getFiling().getClock().getSecond())
        : row.getValidFrom();
  }
}
