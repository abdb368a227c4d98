package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FactOutline;
import com.cireda.ledger.model.Identifier;
import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Collections2;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a streamed chart in windows of bounded size. A window has the
 * records that first arrived within one range of the chart's facts, and takes one pass over the
 * chart.
 */
final class RecordWindows extends AbstractIterator<RecordWindows.Window> {
  /**
   * @param startIndex where an iteration can resume with these records
   * @param records in order of first arrival
   * @param comparedRecords the same records as of the compared time
   */
  record Window(
      int startIndex, List<RecordHistory> records, Map<RecordKey, RecordHistory> comparedRecords) {}

  private record Selection(List<RecordHistory> records, Timeline timeline) {}

  /**
   * A record is loaded whole. This estimate allows a million revisions, which take about 400 MB.
   */
  private static final int MAX_RECORD_HEAP_BYTES = 600 << 20;

  private static final int TYPICAL_RECORD_HEAP_BYTES = 800;
  private static final int ID_FILTER_BIT_COUNT = 1 << 21;
  private static final int RESIZE_FACTOR = 4;

  private final StoredChart chart;
  private final int engineVersion;
  private final long asOf;
  private final long comparedTime;
  private final int maxHeapBytes;
  private int maxKeyCount;
  private int startIndex;

  RecordWindows(
      StoredChart chart,
      int engineVersion,
      long asOf,
      long comparedTime,
      int startIndex,
      int maxHeapBytes) {
    this.startIndex = startIndex;
    this.chart = chart;
    this.engineVersion = engineVersion;
    this.asOf = asOf;
    this.comparedTime = comparedTime;
    this.maxHeapBytes = maxHeapBytes;
    maxKeyCount = getLargestKeyCount();
  }

  /** Returns some of the chart's first records, at most {@code keyCount}, and parses no others. */
  static List<RecordHistory> readFirstRecords(
      StoredChart chart, int engineVersion, long asOf, int keyCount, int maxHeapBytes) {
    var windows = new RecordWindows(chart, engineVersion, asOf, asOf, 0, maxHeapBytes);
    windows.maxKeyCount = Math.min(keyCount, windows.maxKeyCount);
    return windows.hasNext() ? windows.next().records() : List.of();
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
        var window = new Window(startIndex, own.records(), compared.timeline().getRecords());
        startIndex = endIndex;
        long heapBytes =
            Math.max(own.timeline().estimateHeapBytes(), compared.timeline().estimateHeapBytes());
        if (heapBytes * RESIZE_FACTOR < maxHeapBytes) {
          maxKeyCount = Math.min(maxKeyCount * RESIZE_FACTOR, getLargestKeyCount());
        }
        return window;
      }
      if (keys.size() == 1) {
        throw new RecordTooLargeException();
      }
      maxKeyCount = Math.ceilDiv(keys.size(), RESIZE_FACTOR);
    }
  }

  private static int getFilterBit(ByteString recordId) {
    return Keys.getSlot(recordId.hashCode(), ID_FILTER_BIT_COUNT);
  }

  private int getLargestKeyCount() {
    return Math.ceilDiv(maxHeapBytes, TYPICAL_RECORD_HEAP_BYTES);
  }

  /** Adds the keys of the facts from {@code startIndex} up to the returned index. */
  private int collectKeys(Set<RecordKey> keys) {
    int endIndex = startIndex;
    for (ByteString fact :
        chart
            .iterateOutlines(asOf)
            .transformAndConcat(ChartOutline.Block::getFactsList)
            .skip(startIndex)) {
      var key = RecordKey.of(Messages.parse(Fact.parser(), fact));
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
    var idFilter = new BitSet();
    keys.forEach(key -> idFilter.set(getFilterBit(ByteString.copyFromUtf8(key.recordId()))));
    Supplier<TreeSet<String>> recordIds =
        Suppliers.memoize(() -> new TreeSet<>(Collections2.transform(keys, RecordKey::recordId)));
    Supplier<ListMultimap<Identifier, RecordKey>> keysByIdentifier =
        Suppliers.memoize(() -> Multimaps.index(keys, RecordKey::toIdentifier));
    var isSelectedByKey = new HashMap<RecordKey, Boolean>();
    var timeline = new Timeline(engineVersion);
    int index = 0;
    for (ChartOutline.Block block : chart.iterateOutlines(time)) {
      ChartBlock.Builder selected = ChartChanges.copyWithoutFacts(block);
      for (Identifier unlinked : selected.getUnlinkedList()) {
        keysByIdentifier.get().get(unlinked).forEach(isSelectedByKey::remove);
      }
      for (ByteString encoded : block.getFactsList()) {
        boolean isInRange = index >= fromIndex && index < toIndex;
        index++;
        FactOutline outline = ChartChanges.parseOutline(encoded);
        if (!outline.getPrefix() && !idFilter.get(getFilterBit(outline.getRecordId()))) {
          continue;
        }
        Fact fact = Messages.parse(Fact.parser(), encoded);
        var key = RecordKey.of(fact);
        if ((keys.contains(key) && isSelectedByKey.computeIfAbsent(key, _ -> isInRange))
            || (fact.getPrefix()
                && Objects.requireNonNullElse(recordIds.get().ceiling(key.recordId()), "")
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
