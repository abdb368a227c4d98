package com.cireda.ledger.simulator.history;

/**
 * One HTTP request attempt, without its bodies. A retry is another attempt.
 *
 * @param node the node that the request was addressed to
 * @param path the path and query, percent-encoded as sent
 * @param startNanos {@link System#nanoTime} before the first byte was sent
 * @param endNanos {@link System#nanoTime} after the reply arrived or the client timed out
 * @param status the HTTP status, {@link #NO_REPLY} or {@link #NOT_SENT}
 */
public record Attempt(
    String node, String method, String path, long startNanos, long endNanos, int status) {
  /** The request may have reached the node, and no complete reply arrived. */
  public static final int NO_REPLY = 0;

  /** No connection was established, so the request had no effect. */
  public static final int NOT_SENT = -1;

  public boolean isSuccessful() {
    return status / 100 == 2;
  }

  /** Whether the contract allows this attempt to have committed without saying so. */
  public boolean isOutcomeUnknown() {
    return status == NO_REPLY || (status >= 500 && status != 503);
  }
}
