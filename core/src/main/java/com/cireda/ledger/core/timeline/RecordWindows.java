package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.FluentIterable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a streamed chart in windows of bounded size. A window has the
 * records that first arrived within one range of the chart's facts, and takes one pass over the
 * chart.
 */
final class RecordWindows extends AbstractIterator<RecordWindows.Window> {
  /**
   * @param records in order of first arrival
   * @param comparedRecords the same records as of the compared time
   */
  record Window(List<RecordHistory> records, Map<RecordKey, RecordHistory> comparedRecords) {}

  private record Selection(List<RecordHistory> records, Timeline timeline) {}

  /**
   * A record is loaded whole. This estimate allows a million revisions, which take about 400 MB.
   */
  private static final int MAX_RECORD_HEAP_BYTES = 600 << 20;

  private static final int TYPICAL_RECORD_HEAP_BYTES = 800;
  private static final int RESIZE_FACTOR = 4;

  private final StoredChart chart;
  private final long asOf;
  private final long comparedTime;
  private final int maxHeapBytes;
  private int maxKeyCount;
  private int startIndex;

  RecordWindows(StoredChart chart, long asOf, long comparedTime, int maxHeapBytes) {
    this.chart = chart;
    this.asOf = asOf;
    this.comparedTime = comparedTime;
    this.maxHeapBytes = maxHeapBytes;
    maxKeyCount = getLargestKeyCount();
  }

  @Override
  protected @Nullable Window computeNext() {
    while (true) {
      var keys = new HashSet<RecordKey>();
      int endIndex = collectKeys(keys);
      if (keys.isEmpty()) {
        return endOfData();
      }
      Selection own = selectRecords(keys, asOf, startIndex, endIndex);
      Selection compared =
          own == null || comparedTime == asOf || own.records().isEmpty()
              ? own
              : selectRecords(keys, comparedTime, 0, Integer.MAX_VALUE);
      if (own != null && compared != null) {
        startIndex = endIndex;
        long heapBytes =
            Math.max(own.timeline().estimateHeapBytes(), compared.timeline().estimateHeapBytes());
        if (heapBytes * RESIZE_FACTOR < maxHeapBytes) {
          maxKeyCount = Math.min(maxKeyCount * RESIZE_FACTOR, getLargestKeyCount());
        }
        return new Window(own.records(), compared.timeline().getRecords());
      }
      if (keys.size() == 1) {
        throw new RecordTooLargeException();
      }
      maxKeyCount = Math.ceilDiv(keys.size(), RESIZE_FACTOR);
    }
  }

  private int getLargestKeyCount() {
    return Math.ceilDiv(maxHeapBytes, TYPICAL_RECORD_HEAP_BYTES);
  }

  /** Adds the keys of the facts from {@code startIndex} up to the returned index. */
  private int collectKeys(Set<RecordKey> keys) {
    int endIndex = startIndex;
    for (Fact fact :
        FluentIterable.from(chart.parseBlocks(asOf))
            .transformAndConcat(ChartBlock::getFactsList)
            .skip(startIndex)) {
      var key = RecordKey.of(fact);
      if (keys.size() == maxKeyCount && !keys.contains(key)) {
        break;
      }
      keys.add(key);
      endIndex++;
    }
    return endIndex;
  }

  /**
   * Selects as of {@code time} the records of {@code keys} whose first fact has an index in {@code
   * [fromIndex, toIndex)}. Returns null if they take too much heap.
   */
  private @Nullable Selection selectRecords(
      Set<RecordKey> keys, long time, int fromIndex, int toIndex) {
    long heapLimit = keys.size() == 1 ? MAX_RECORD_HEAP_BYTES : maxHeapBytes;
    var recordIds = new TreeSet<String>();
    keys.forEach(key -> recordIds.add(key.recordId()));
    var isSelectedByKey = new HashMap<RecordKey, Boolean>();
    var timeline = new Timeline();
    int index = 0;
    for (ChartBlock block : chart.parseBlocks(time)) {
      if (block.getUnlinkedCount() > 0) {
        var unlinked = new HashSet<>(block.getUnlinkedList());
        isSelectedByKey.keySet().removeIf(key -> unlinked.contains(key.toIdentifier()));
      }
      ChartBlock.Builder selected = block.toBuilder().clearFacts();
      for (Fact fact : block.getFactsList()) {
        var key = RecordKey.of(fact);
        boolean isInRange = index >= fromIndex && index < toIndex;
        index++;
        if ((keys.contains(key) && isSelectedByKey.computeIfAbsent(key, _ -> isInRange))
            || (fact.getPrefix()
                && Objects.requireNonNullElse(recordIds.ceiling(key.recordId()), "")
                    .startsWith(key.recordId()))) {
          selected.addFacts(fact);
        }
      }
      timeline.addMeasuredRevisions(selected.build());
      if (timeline.estimateHeapBytes() > heapLimit) {
        return null;
      }
    }
    timeline.linkPrefixRetractions();
    return new Selection(
        timeline.getRecords().entrySet().stream()
            .filter(record -> isSelectedByKey.getOrDefault(record.getKey(), false))
            .map(Map.Entry::getValue)
            .toList(),
        timeline);
  }
}
