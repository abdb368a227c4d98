package com.cireda.ledger.server.cluster;

import com.cireda.ledger.engine.chart.MovedFactsRead;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.server.replica.ApplyContext;
import com.cireda.ledger.service.transaction.LedgerException;
import com.google.common.collect.FluentIterable;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the facts that a link change moves, and bounds their memory across this node's replicas.
 */
public final class ImportFetcher implements ApplyContext.ImportReader {
  private final ApplyContext.ImportReader hedgedReader;
  private final ApplyContext.ImportReader largeReader;

  /** Takes {@link ReadRouter#readRows} and {@link ReadRouter#readLargeRows}. */
  public ImportFetcher(
      ApplyContext.ImportReader hedgedReader, ApplyContext.ImportReader largeReader) {
    this.hedgedReader = hedgedReader;
    this.largeReader = largeReader;
  }

  @Override
  public List<List<Row>> readRows(long index, List<? extends Read> reads) {
    try {
      return hedgedReader.readRows(index, reads);
    } catch (LedgerException _) {
      // Selecting the actions of a small chart can also take longer than the timeout.
      return largeReader.readRows(index, reads);
    }
  }

  @Override
  public void importRows(
      long index, List<? extends Read> reads, Consumer<List<List<Row>>> consumer) {
    // This also waits for the giving partitions, whose own imports need the permits meanwhile.
    List<ChartRead> estimates =
        FluentIterable.from(reads)
            .filter(MovedFactsRead.class)
            .transform(MovedFactsRead::planEstimateRead)
            .toList();
    long heapBytes =
        readRows(index, estimates).stream().mapToLong(ChartRead::getOmittedHeapBytes).sum();
    ApplyContext.ImportReader reader =
        heapBytes > ChartMemory.SMALL_CHART_HEAP_BYTES ? largeReader : this;
    ChartMemory.IMPORTS.runAction(heapBytes, () -> consumer.accept(reader.readRows(index, reads)));
  }
}
