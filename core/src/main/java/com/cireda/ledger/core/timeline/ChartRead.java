package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import java.util.List;

/**
 * Reads a chart from one replica, a row per segment. If its heap estimate exceeds {@code
 * maxHeapBytes}, the answer holds only that estimate.
 */
public record ChartRead(int partition, String holder, long maxHeapBytes) implements Read {
  private static final byte[] ESTIMATE_KEY = Keys.encode("heapBytes");

  @Override
  public List<Row> execute(KeyValueReader reader) {
    ChartHandle chart = ChartHandle.open(reader, holder);
    long heapBytes = chart.estimateHeapBytes();
    return heapBytes > maxHeapBytes
        ? List.of(new Row(ESTIMATE_KEY, Keys.encode(heapBytes)))
        : chart.loadChart().segments().stream()
            .map(segment -> new Row(Keys.FIRST, segment))
            .toList();
  }

  /** Returns the estimate that {@code answer} holds instead of the chart, or else zero. */
  public static long getOmittedHeapBytes(List<Row> answer) {
    return answer.isEmpty() || answer.getFirst().key().length == 0
        ? 0
        : Keys.decodeNumber(answer.getFirst().value());
  }
}
