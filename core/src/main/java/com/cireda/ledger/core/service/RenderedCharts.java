package com.cireda.ledger.core.service;

/** The charts that the renderer of a sync's reply has, and that need not be read. */
@FunctionalInterface
public interface RenderedCharts {
  RenderedCharts NONE = (_, _, _) -> false;

  /**
   * Returns whether it has the member's chart as of {@code snapshot}, given that no fact changed
   * after {@code changedAt}, and then keeps it until the reply is rendered.
   */
  boolean tryHoldChart(String memberId, long changedAt, Snapshot snapshot);
}
