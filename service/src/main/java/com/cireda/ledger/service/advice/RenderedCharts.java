package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.summary.ChartState;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.model.ChartCheckpoint;
import java.util.OptionalInt;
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
   * Looks for a rendering that passes {@code isCurrent}, and keeps it for the reply, which then
   * needs no summary. Returns its {@link ChartSummary#countBytes}, or zero if the device holds it.
   */
  default OptionalInt findRendering(String memberId, Predicate<ChartSummary.Validity> isCurrent) {
    return OptionalInt.empty();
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
