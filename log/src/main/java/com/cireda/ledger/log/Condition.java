package com.cireda.ledger.log;

/** Holds when {@code min <= register <= max}. A register that was never written is 0. */
public record Condition(String key, long min, long max) {
  /** This key is no register. Its value is the system time of the condition's own entry. */
  public static final String SYSTEM_TIME_KEY = "log:systemTime";
}
