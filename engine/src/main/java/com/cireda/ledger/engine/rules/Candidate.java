package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.UnknownRecords.Item.Reason;
import org.jspecify.annotations.Nullable;

/**
 * A fact that may or may not belong to a {@link FactList}.
 *
 * @param reason null for a fact that is understood, and uncertain only in relation to another
 */
record Candidate(IndexedFact fact, @Nullable Reason reason, Mode mode) {
  enum Mode {
    /** Its times and value are known, so filters apply to it. */
    FILTERED,
    /** A test without a value. It is no result, but leaves a comparison open. */
    NO_VALUE,
    /** Its content is unknown, so it passes every filter. */
    WILDCARD
  }

  Candidate withMode(Mode newMode) {
    return new Candidate(fact, reason, newMode);
  }

  boolean isWildcard() {
    return mode == Mode.WILDCARD;
  }
}
