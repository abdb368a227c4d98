package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.summary.ChartState;
import com.cireda.ledger.model.ChartCheckpoint;
import com.cireda.ledger.service.advice.RenderedCharts;
import com.cireda.ledger.service.advice.RenderedVersions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** A gateway's cache of charts, with the checkpoints that it has not stored yet. */
final class InMemoryCharts implements RenderedCharts, RenderedVersions {
  final Map<String, ChartState> states = new HashMap<>();
  final Map<String, ChartCheckpoint> checkpoints = new HashMap<>();

  @Override
  public void removeRendered(List<VersionId> ids) {}

  @Override
  public RenderedCharts getCharts() {
    return this;
  }

  @Override
  public ChartState findState(String memberId) {
    return states.get(memberId);
  }

  @Override
  public void putState(String memberId, ChartState state) {
    states.put(memberId, state);
  }

  @Override
  public BiConsumer<String, ChartCheckpoint> findCheckpointWriter() {
    return checkpoints::put;
  }
}
