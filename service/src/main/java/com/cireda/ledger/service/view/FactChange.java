package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.model.Fact;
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

  public long countFactBytes() {
    return (before == null ? 0L : before.getSerializedSize())
        + (after == null ? 0L : after.getSerializedSize());
  }

  public FactChange withCodeNames(RuleBundle rules) {
    return new FactChange(kind, addCodeName(before, rules), addCodeName(after, rules));
  }

  private static @Nullable Fact addCodeName(@Nullable Fact fact, RuleBundle rules) {
    return fact == null ? null : fact.toBuilder().setCodeName(rules.findCodeName(fact)).build();
  }
}
