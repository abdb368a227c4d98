package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Fact;

/**
 * Nobody ends the diagnosis of an encounter, unlike an entry of a problem list. So it counts from
 * its start, as that of a claim does.
 */
public final class EncounterDiagnoses {
  private EncounterDiagnoses() {}

  /** Whether {@code fact} is a condition without an end that is an event at its start. */
  static boolean isEvent(Fact fact, int engineVersion) {
    return fact.getType() == Fact.Type.CONDITION
        && !fact.hasValidTo()
        && fact.getQualifiersList().contains("encounterDiagnosis")
        && EngineFeature.ENCOUNTER_DIAGNOSES.isEnabledIn(engineVersion);
  }

  /**
   * Whether {@code fact} is a current diagnosis for only a year. Some sources list a chronic
   * disease once, under its first encounter, and state that it is still active.
   */
  public static boolean expiresLikeClaim(Fact fact, int engineVersion) {
    return isEvent(fact, engineVersion) && !fact.getQualifiersList().contains("active");
  }
}
