package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Moves the facts that a full chart refused together with their identifier. */
public final class RefusedFacts {
  private RefusedFacts() {}

  /**
   * Returns {@code moved}, a part of the chart of {@code holder}, with the facts that it refused
   * before {@code systemTime} in place of their markers, oldest first. Past the limits of one
   * identifier, the rest stay quarantined and every marker stays.
   */
  public static StoredChart restoreFacts(
      KeyValueReader reader, String holder, StoredChart moved, long systemTime) {
    var markers = new HashSet<Fact>();
    for (ChartBlock block : moved.parseBlocks(systemTime - 1)) {
      block.getFactsList().stream()
          .filter(fact -> !Timeline.isObservation(fact) && fact.equals(createMarker(fact)))
          .forEach(markers::add);
    }
    var restored = ChartBlock.newBuilder().setSystemTime(systemTime - 1);
    var replacedMarkers = new HashSet<Map.Entry<Fact, Long>>();
    long byteCount = 0;
    for (String sourceId : markers.stream().map(Fact::getSourceId).distinct().sorted().toList()) {
      byte[] prefix = Keys.encode(sourceId);
      for (Row row :
          RowScanner.scanRows(
              reader, Table.QUARANTINED_FACTS, prefix, Keys.append(prefix, systemTime), false)) {
        long refusedAt =
            Keys.decodeNumber(
                Arrays.copyOfRange(row.key(), prefix.length, prefix.length + Long.BYTES));
        byte[] ownPrefix = encodeKeyPrefix(sourceId, refusedAt, holder);
        Fact fact = Messages.parse(Fact.parser(), row.value());
        if (Arrays.mismatch(ownPrefix, row.key()) == ownPrefix.length
            && markers.contains(createMarker(fact))
            && !isReplacedMarker(fact, replacedMarkers)) {
          byteCount += row.value().length;
          if (restored.addFacts(fact).getFactsCount() > ChartLimits.MAX_IDENTIFIER_FACT_COUNT
              || byteCount > ChartLimits.MAX_IDENTIFIER_BYTES) {
            return replaceMarkers(moved, Set.of(), restored.build());
          }
          replacedMarkers.add(Map.entry(createMarker(fact), refusedAt));
        }
      }
    }
    return replacedMarkers.isEmpty()
        ? moved
        : replaceMarkers(moved, replacedMarkers, restored.build());
  }

  /** Returns the start of the keys in {@code QUARANTINED_FACTS} that one block's facts have. */
  static byte[] encodeKeyPrefix(String sourceId, long systemTime, String holder) {
    return Keys.append(Keys.encode(sourceId, systemTime), holder);
  }

  /** {@code markers} are paired with the system times of their blocks. */
  private static StoredChart replaceMarkers(
      StoredChart chart, Set<Map.Entry<Fact, Long>> markers, ChartBlock restored) {
    return new StoredChart(
        FluentIterable.from(chart.parseBlocks(restored.getSystemTime()))
            .transform(block ->
                block.toBuilder()
                    .clearFacts()
                    .addAllFacts(
                        Iterables.filter(
                            block.getFactsList(),
                            fact ->
                                Timeline.isObservation(fact)
                                    || !markers.contains(Map.entry(fact, block.getSystemTime()))))
                    .build())
            .append(restored)
            .transform(block -> Chart.newBuilder().addBlocks(block).build().toByteArray())
            .toList());
  }

  /** A full chart also refuses its own markers, when it compacts its tail again. */
  private static boolean isReplacedMarker(Fact fact, Set<Map.Entry<Fact, Long>> markers) {
    return markers.contains(
        Map.entry(fact.toBuilder().clearSystemTime().build(), fact.getSystemTime()));
  }

  private static Fact createMarker(Fact fact) {
    return ChartLimits.createMarker(fact.getSourceId(), fact.getPatientId());
  }
}
