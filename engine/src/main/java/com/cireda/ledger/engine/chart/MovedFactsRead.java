package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.engine.timeline.RefusedFacts;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberUpdate;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/** Reads, on a replica of the giving holder, a chart with the facts that an import moves. */
public record MovedFactsRead(
    int partition, MemberUpdate.Import source, long systemTime, int engineVersion) implements Read {
  @Override
  public boolean hasMemoryPermit() {
    return true;
  }

  @Override
  public List<Row> execute(KeyValueReader reader) {
    var identifiers = new HashSet<>(source.getIdentifiersList());
    identifiers.addAll(source.getFindingOwnersList());
    Predicate<Fact> isMoved = fact -> Timeline.isFrom(fact, identifiers);
    ChartHandle chart = ChartHandle.open(reader, source.getHolder(), systemTime - 1);
    return ChartMemory.EXPORTS.runTask(
        chart.estimateHeapBytes(),
        () -> {
          StoredChart narrowed = chart.loadChart().narrowToFacts(isMoved);
          StoredChart moved =
              (!EngineFeature.SEGMENTED_CHARTS.isEnabledIn(engineVersion)
                      ? narrowed
                      : narrowed.loadWithinLimits())
                  .selectFacts(isMoved);
          return (EngineFeature.RESTORED_REFUSED_FACTS.isEnabledIn(engineVersion)
                  ? RefusedFacts.restoreFacts(reader, source.getHolder(), moved, systemTime)
                  : moved)
              .toRows();
        });
  }

  /** Returns a read whose answer is only the heap estimate of the giving chart. */
  public ChartRead planEstimateRead() {
    return new ChartRead(partition, source.getHolder(), -1, systemTime - 1);
  }
}
