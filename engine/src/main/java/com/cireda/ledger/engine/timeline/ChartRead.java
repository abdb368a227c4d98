package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads a chart from one replica, a row per segment. If its heap estimate exceeds {@code
 * maxHeapBytes}, the answer holds only that estimate. Of a streamed part it holds the page count.
 */
public record ChartRead(int partition, String holder, long maxHeapBytes, long asOf)
    implements Read {
  private static final byte[] ESTIMATE_KEY = Keys.encode("heapBytes");
  private static final byte[] PAGE_COUNT_KEY = Keys.encode("pageCount");

  @Override
  public List<Row> execute(KeyValueReader reader) {
    ChartHandle chart = ChartHandle.open(reader, holder, asOf);
    long heapBytes = chart.estimateHeapBytes();
    if (heapBytes > maxHeapBytes) {
      return List.of(new Row(ESTIMATE_KEY, Keys.encode(heapBytes)));
    }
    return chart.loadSegments((pageCount, segments) -> {
      var rows = new ArrayList<>(StoredChart.encodeRows(segments));
      rows.add(new Row(PAGE_COUNT_KEY, Keys.encode((long) pageCount)));
      return rows;
    });
  }

  @Override
  public boolean hasMemoryPermit() {
    return maxHeapBytes > ChartMemory.SMALL_CHART_HEAP_BYTES;
  }

  /**
   * Decodes a complete {@code answer}. The chart passes the reads of its pages to {@code reader}.
   */
  public StoredChart decodeChart(List<Row> answer, Function<Read, List<Row>> reader) {
    return StoredChart.ofPages(
        (int) Keys.decodeNumber(answer.getLast().value()),
        number ->
            StoredChart.ofRows(reader.apply(new LegacyPageRead(partition, holder, number)))
                .segments(),
        StoredChart.ofRows(answer.subList(0, answer.size() - 1)).segments());
  }

  /** {@code answer} must be that of a read whose {@code maxHeapBytes} is zero. */
  public static boolean mayHaveArchives(List<Row> answer) {
    return getOmittedHeapBytes(answer)
        >= ChartMemory.estimateHeapBytes(ArchivePolicy.MIN_KEPT_COUNT, 0);
  }

  /** Returns the estimate that {@code answer} holds instead of the chart, or else zero. */
  public static long getOmittedHeapBytes(List<Row> answer) {
    return Arrays.equals(answer.getFirst().key(), ESTIMATE_KEY)
        ? Keys.decodeNumber(answer.getFirst().value())
        : 0;
  }
}
