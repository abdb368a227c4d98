package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.timeline.ChartHandle;
import com.cireda.ledger.core.timeline.StoredChart;
import com.cireda.ledger.core.timeline.Timeline;
import java.util.HashSet;
import java.util.List;

/**
 * Reads, on a replica of the giving holder, a chart with at least the facts that an import moves.
 */
public record MovedFactsRead(int partition, MemberUpdate.Import source, int engineVersion)
    implements Read {
  @Override
  public boolean hasMemoryPermit() {
    return true;
  }

  @Override
  public List<Row> execute(KeyValueReader reader) {
    var identifiers = new HashSet<>(source.getIdentifiersList());
    StoredChart moved =
        ChartHandle.open(reader, source.getHolder())
            .loadChart()
            .narrowToFacts(fact -> Timeline.isFrom(fact, identifiers));
    return (engineVersion == 1 ? moved : moved.loadWithinLimits()).toRows();
  }
}
