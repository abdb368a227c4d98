package com.cireda.ledger.feeds;

import java.time.Duration;

/** Rules count the diagnosis of an encounter from its start, so that must not be an old onset. */
public final class EncounterDiagnoses {
  private static final Duration MAX_ONSET_AGE = Duration.ofDays(30);

  private EncounterDiagnoses() {}

  /** Returns whether {@code onset} is too early to stand for the time of the encounter. */
  public static boolean isOldOnset(String onset, String encounterTime) {
    return Times.toInstant(onset, null)
        .plus(MAX_ONSET_AGE)
        .isBefore(Times.toInstant(encounterTime, null));
  }
}
