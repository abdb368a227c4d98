package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Set;

/** Compares a repeated quarantine item with the one that an earlier release stored. */
public final class EarlierItems {
  private EarlierItems() {}

  /**
   * Whether {@code stored} is an open item of a release before 0.3.0 that lacks a patient or type
   * of {@code repeated}, which then needs an item of its own to flag them.
   */
  public static boolean lacksAttribution(
      Snapshot snapshot, QuarantineItem stored, QuarantineItem repeated) {
    return stored.getResolution().isEmpty()
        && stored.getSystemTime()
            < snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_3_WRITES)
        && !(Set.copyOf(stored.getPatientIdsList()).containsAll(repeated.getPatientIdsList())
            && (stored.getTypesCount() == 0
                || stored.getTypesList().containsAll(repeated.getTypesList())));
  }
}
