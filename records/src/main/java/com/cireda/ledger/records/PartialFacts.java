package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;

/** Completes a row that states only a change, from the version before it. */
public final class PartialFacts {
  private PartialFacts() {}

  /** Returns {@code change} with the start of {@code previous}, if that is earlier. */
  public static Fact inheritStart(Fact change, Fact previous) {
    return previous.getValidFrom() < change.getValidFrom() ? copyStart(change, previous) : change;
  }

  static Fact copyStart(Fact change, Fact previous) {
    return change.toBuilder()
        .setValidFrom(previous.getValidFrom())
        .setValidFromDate(previous.getValidFromDate())
        .build();
  }

  /**
   * Returns {@code previous} with the end and the qualifiers of {@code ending}, unless it ends
   * earlier.
   */
  public static Fact applyEnding(Fact ending, Fact previous) {
    if (previous.hasValidTo() && previous.getValidTo() <= ending.getValidTo()) {
      return previous;
    }
    boolean hasStarted = previous.getValidFrom() <= ending.getValidTo();
    return previous.toBuilder()
        .addAllQualifiers(
            ending.getQualifiersList().stream()
                .filter(qualifier -> !previous.getQualifiersList().contains(qualifier))
                .toList())
        .setValidTo(hasStarted ? ending.getValidTo() : previous.getValidFrom())
        .setValidToDate(hasStarted ? ending.getValidToDate() : "")
        .build();
  }
}
