package com.cireda.ledger.server.scrub;

/** What a comparison with the other replicas says about this one, from best to worst. */
public enum Finding {
  NO_DIFFERENCE,
  /** Replicas differ, and no majority shows which is wrong. */
  UNDECIDED,
  OUTVOTED
}
