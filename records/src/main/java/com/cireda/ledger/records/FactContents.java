package com.cireda.ledger.records;

import com.cireda.ledger.core.model.Fact;

/** Compares what facts state. */
public final class FactContents {
  private FactContents() {}

  public static boolean isActive(Fact fact) {
    return fact.getStatus() == Fact.Status.ACTIVE;
  }

  /** Returns {@code fact} without what orders it. Every withdrawal has the same effect. */
  public static Fact getContent(Fact fact) {
    return isActive(fact)
        ? fact.toBuilder()
            .clearRevision()
            .clearReissueRevision()
            .clearFormerReading()
            .clearDerivation()
            .clearSystemTime()
            .clearFiling()
            .clearGroupPrefix()
            .build()
        : Fact.getDefaultInstance();
  }
}
