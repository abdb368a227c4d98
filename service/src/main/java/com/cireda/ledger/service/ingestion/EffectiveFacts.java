package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.Snapshot;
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
import java.util.stream.Stream;

/** The facts of some disputes' records that are effective once a batch is saved. */
final class EffectiveFacts {
  private final Snapshot snapshot;
  private final String sourceId;
  private final Set<String> disputedIds = new HashSet<>();
  private final ListMultimap<String, Fact> batchByPatientId;
  private final Map<String, NavigableMap<String, RecordHistory>> recordsByPatientId =
      new HashMap<>();

  EffectiveFacts(
      Snapshot snapshot, String sourceId, Collection<QuarantineItem> items, List<Fact> batch) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    items.forEach(item -> disputedIds.addAll(item.getDisputedRecordIdsList()));
    batchByPatientId = Multimaps.index(batch, Fact::getPatientId);
  }

  /** Returns the facts of the record {@code recordId}, or of all records under that prefix. */
  List<Fact> listFacts(String patientId, String recordId, boolean isPrefix) {
    return getRecords(patientId)
        .subMap(recordId, true, isPrefix ? recordId + Character.MAX_VALUE : recordId, true)
        .values()
        .stream()
        .flatMap(history -> history.listEffective().stream())
        .toList();
  }

  /** Returns one list for each patient and disputed id of {@code item} that has effective facts. */
  List<List<Fact>> listRecords(QuarantineItem item) {
    Set<String> prefixes =
        item.getDisputedRecordIdsList().stream()
            .filter(disputedId -> isPrefix(item, disputedId))
            .collect(Collectors.toSet());
    return item.getPatientIdsList().stream()
        .flatMap(patientId ->
            item.getDisputedRecordIdsList().stream()
                .map(id -> listFacts(patientId, id, prefixes.contains(id))))
        .filter(facts -> !facts.isEmpty())
        .toList();
  }

  /** A final slash is not sufficient: the id of an HL7 result without a sub-id has one too. */
  private boolean isPrefix(QuarantineItem item, String disputedId) {
    if (!disputedId.endsWith("/")) {
      return false;
    }
    List<Fact> revisions =
        item.getPatientIdsList().stream()
            .flatMap(patientId -> Stream.ofNullable(getRecords(patientId).get(disputedId)))
            .flatMap(history -> history.getRevisions().stream())
            .toList();
    return revisions.isEmpty() || revisions.stream().anyMatch(Fact::getPrefix);
  }

  private NavigableMap<String, RecordHistory> getRecords(String patientId) {
    return recordsByPatientId.computeIfAbsent(patientId, this::readRecords);
  }

  private NavigableMap<String, RecordHistory> readRecords(String patientId) {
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
    var records = new TreeMap<String, RecordHistory>();
    snapshot
        .readWholeChart(
            snapshot.getHolder(sourceId, patientId),
            chart ->
                Timeline.ofBlocks(
                        Iterables.concat(chart.parseBlocks(snapshot.asOf()), List.of(batch)),
                        isIncluded,
                        snapshot.getEnvironment().engineVersion())
                    .getRecords())
        .forEach((key, history) -> records.put(key.recordId(), history));
    return records;
  }
}
