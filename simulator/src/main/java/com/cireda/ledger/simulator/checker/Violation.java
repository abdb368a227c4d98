package com.cireda.ledger.simulator.checker;

/** A reply that no correct system could have given, with the values that show it. */
public record Violation(Kind kind, String detail) {
  /** The checks, as listed in docs/guarantees.md. */
  public enum Kind {
    MALFORMED_REPLY,
    REAL_TIME_ORDER,
    STALE_READ,
    AS_OF_CHANGED,
    EXACTLY_ONCE,
    DEVICE_ORDER,
    ATOMICITY,
    REFUSAL_APPLIED,
    LOST_WRITE,
    UNEXPECTED_DATA,
    SILENT_WIN,
    UNEXPLAINED_CONFLICT,
    WRONG_VERDICT,
    PACKAGE_SIGNATURE,
    PACKAGE_BINDING,
    RECOMMENDATION_CONTENT,
    CHART_CONTENT,
    CONCLUSION_FROM_ABSENCE,
    FRESHNESS,
    DISPOSITION,
    RECALL,
    IDENTITY_TRACE,
    AUDIT_INCOMPLETE
  }
}
