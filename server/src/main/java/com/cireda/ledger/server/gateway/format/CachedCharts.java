package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.summary.ChartState;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.model.ChartCheckpoint;
import com.cireda.ledger.service.advice.RenderedCharts;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The latest chart of each member in one representation. Thread-safe. */
public final class CachedCharts implements RenderedCharts {
  private final ByteCache states;
  private final ChartSummary.ItemEncoder encoder;
  private final CheckpointQueue checkpoints;
  private volatile boolean isUsed;

  public CachedCharts(
      ByteCache states, ChartSummary.ItemEncoder encoder, CheckpointQueue checkpoints) {
    this.states = states;
    this.encoder = encoder;
    this.checkpoints = checkpoints;
  }

  /** Whether a sync has needed a chart in this representation. */
  public boolean isUsed() {
    return isUsed;
  }

  @Override
  public ChartSummary.ItemEncoder getEncoder() {
    return encoder;
  }

  @Override
  public @Nullable ChartState findState(String memberId) {
    byte[] state = states.get(Keys.encode(memberId), true);
    return state == null ? null : new ChartState(state);
  }

  @Override
  public void putState(String memberId, ChartState state) {
    isUsed = true;
    states.put(Keys.encode(memberId), state.getBytes());
  }

  @Override
  public @Nullable BiConsumer<String, ChartCheckpoint> findCheckpointWriter() {
    return checkpoints.findWriter();
  }
}
