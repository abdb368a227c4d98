package com.cireda.ledger.engine.summary;

import com.cireda.ledger.model.Fact;

/** A measurement hides only others of its kind, so that cancelled tests hide no number. */
enum ValueKind {
  NUMBER,
  TEXT,
  NONE;

  static ValueKind of(Fact fact) {
    if (fact.getNegated() || fact.getQualifiersList().contains("pending")) {
      return NONE;
    }
    if (fact.hasValue()) {
      return NUMBER;
    }
    return fact.getValueText().isEmpty() ? NONE : TEXT;
  }
}
