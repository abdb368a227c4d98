package com.cireda.ledger.core.service.ingestion;

import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.timeline.Timeline;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The facts of some disputes' records that are effective once a batch is saved. */
final class EffectiveFacts {
  private final Snapshot snapshot;
  private final String sourceId;
  private final Set<String> disputedIds = new HashSet<>();
  private final ListMultimap<String, Fact> batchByPatientId;
  private final Map<String, NavigableMap<String, List<Fact>>> recordsByPatientId = new HashMap<>();

  EffectiveFacts(
      Snapshot snapshot, String sourceId, Collection<QuarantineItem> items, List<Fact> batch) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    items.forEach(item -> disputedIds.addAll(item.getDisputedRecordIdsList()));
    batchByPatientId = Multimaps.index(batch, Fact::getPatientId);
  }

  /** A {@code disputedId} that ends with a slash is a prefix. */
  List<Fact> listFacts(String patientId, String disputedId) {
    String lastId = disputedId.endsWith("/") ? disputedId + Character.MAX_VALUE : disputedId;
    return recordsByPatientId
        .computeIfAbsent(patientId, this::readRecords)
        .subMap(disputedId, true, lastId, true)
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private NavigableMap<String, List<Fact>> readRecords(String patientId) {
    Predicate<Fact> isIncluded =
        fact ->
            fact.getPatientId().equals(patientId)
                && fact.getSourceId().equals(sourceId)
                && (fact.getPrefix()
                    || !Collections.disjoint(disputedIds, RecordKey.of(fact).listCoveringIds()));
    var batch =
        ChartBlock.newBuilder()
            .setSystemTime(Long.MAX_VALUE)
            .addAllFacts(batchByPatientId.get(patientId))
            .build();
    return snapshot
        .readWholeChart(
            snapshot.getHolder(sourceId, patientId),
            chart ->
                Timeline.ofBlocks(
                        Iterables.concat(chart.parseBlocks(snapshot.asOf()), List.of(batch)),
                        isIncluded,
                        snapshot.getEnvironment().engineVersion())
                    .listEffective(_ -> true))
        .stream()
        .collect(Collectors.groupingBy(Fact::getRecordId, TreeMap::new, Collectors.toList()));
  }
}
