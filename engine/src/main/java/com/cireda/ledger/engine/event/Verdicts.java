package com.cireda.ledger.engine.event;

import com.cireda.ledger.model.Verdict;

/** Classifies verdicts. */
public final class Verdicts {
  private Verdicts() {}

  public static boolean isConflict(Verdict verdict) {
    return switch (verdict.getReason()) {
      case IDENTITY_CHANGED,
          WITHDRAWN,
          SUPERSEDED,
          ALREADY_DECIDED,
          CONFLICT_BEFORE_RESTORE,
          MEMBER_SUSPENDED,
          OBSERVATION_IN_DOUBT ->
          true;
      case APPLIED,
          UNKNOWN_PACKAGE,
          UNKNOWN_RECOMMENDATION,
          UNKNOWN_OBSERVATION,
          INVALID,
          UNRECOGNIZED ->
          false;
    };
  }
}
