package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.Fact;
import org.jspecify.annotations.Nullable;

/** One difference between the evidence that a clinician saw and what the ledger knew later. */
public record FactChange(Kind kind, @Nullable Fact before, @Nullable Fact after) {
  /** How {@code after} relates to {@code before}. */
  public enum Kind {
    /** Another revision of the same record. */
    CORRECTED,
    /** Another record of the same measurement. */
    NEWER_RESULT,
    /** Retracted, another patient's, or no longer cited. It has no {@code after}. */
    REMOVED,
    /** It has no {@code before}. */
    ADDED
  }
}
