package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.ChartCheckpoint;
import com.cireda.ledger.core.summary.ChartState;
import com.cireda.ledger.core.view.ChartSummary;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The charts that the renderer of a sync's reply has cached. By default it caches none. */
public interface RenderedCharts {
  RenderedCharts NONE = new RenderedCharts() {};

  default ChartSummary.ItemEncoder getEncoder() {
    return ChartSummary.ItemEncoder.PLAIN;
  }

  /**
   * Returns whether the device holds a chart that passes {@code isCurrent}. It then needs no
   * summary.
   */
  default boolean isHeldByDevice(String memberId, Predicate<ChartSummary.Validity> isCurrent) {
    return false;
  }

  /** Returns a state that was put, however old. */
  default @Nullable ChartState findState(String memberId) {
    return null;
  }

  default void putState(String memberId, ChartState state) {}

  /**
   * Returns what stores a member's checkpoint without blocking, or null if none would be stored
   * now.
   */
  default @Nullable BiConsumer<String, ChartCheckpoint> findCheckpointWriter() {
    return null;
  }
}
