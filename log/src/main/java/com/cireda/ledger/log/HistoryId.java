package com.cireda.ledger.log;

import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Identifies one sequence of log entries. Nodes, logs and stores of different histories never mix.
 *
 * <p>A log with one voter cannot gain others in place, because an old copy of its disk could elect
 * itself. Its data continues in the history's only successor, which starts with three voters.
 */
public record HistoryId(String value) {
  private static final String SUCCESSOR_SUFFIX = ".2";
  private static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9-]{1,64}(\\.2)?");

  public HistoryId {
    if (!isValid(value)) {
      throw new IllegalArgumentException("historyId must match " + PATTERN + ": " + value);
    }
  }

  public static boolean isValid(String value) {
    return PATTERN.matcher(value).matches();
  }

  public static HistoryId generate() {
    return new HistoryId(UUID.randomUUID().toString());
  }

  public boolean isSuccessor() {
    return value.endsWith(SUCCESSOR_SUFFIX);
  }

  /** Returns the history that this one continues, or this one if it continues none. */
  public HistoryId getOriginal() {
    return new HistoryId(value.replace(SUCCESSOR_SUFFIX, ""));
  }

  public HistoryId getSuccessor() {
    return new HistoryId(getOriginal().value + SUCCESSOR_SUFFIX);
  }

  /** Returns the name under which the nodes of this history accept each other's connections. */
  public String qualifyClusterId(String clusterId) {
    return clusterId + " with history " + value;
  }

  @Override
  public String toString() {
    return value;
  }
}
