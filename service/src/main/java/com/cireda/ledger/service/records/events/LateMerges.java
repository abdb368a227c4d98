package com.cireda.ledger.service.records.events;

import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.Sending;
import com.cireda.ledger.model.SentRow;
import com.cireda.ledger.service.identity.MergedIds;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Streams;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Lets the events that overtook their source's merge reach the merged ids, as they would have in
 * order.
 */
public final class LateMerges {
  private static final Set<Fact.Type> EVENT_TYPES =
      EnumSet.of(
          Fact.Type.TYPE_UNSPECIFIED,
          Fact.Type.VITAL,
          Fact.Type.ENCOUNTER,
          Fact.Type.MEDICATION_ORDER,
          Fact.Type.ALLERGY,
          Fact.Type.CONDITION,
          Fact.Type.PROCEDURE);

  private final Snapshot snapshot;
  private final Map<String, List<String>> mergedIdsByPatientId = new HashMap<>();

  private LateMerges(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns the ids of the records of the patient's member that may have a row log. */
  public static List<String> listRecordIds(Snapshot snapshot, String sourceId, String patientId) {
    return snapshot.readChart(
        snapshot.getHolder(sourceId, patientId),
        chart ->
            Streams.stream(chart.parseBlocks(snapshot.asOf()))
                .flatMap(block -> block.getFactsList().stream())
                .filter(fact ->
                    fact.getSourceId().equals(sourceId)
                        && EVENT_TYPES.contains(fact.getType())
                        && Timeline.isObservation(fact))
                .map(Fact::getRecordId)
                .distinct()
                .toList());
  }

  /**
   * Reduces the logs of {@code recordIds} with the source's present merges. Returns the revisions
   * that follow.
   */
  public static List<Fact> followMerges(
      Snapshot snapshot, String sourceId, List<String> recordIds, Proposal proposal) {
    var entries = new RecordEntries(snapshot, sourceId, proposal);
    entries.loadEntries(recordIds);
    List<String> entryIds =
        recordIds.stream()
            .map(id -> entries.getEntry(id).getRowLogId())
            .filter(id -> !id.isEmpty())
            .distinct()
            .toList();
    entries.loadEntries(entryIds);
    var merges = new LateMerges(snapshot);
    for (String entryId : entryIds) {
      RecordHolders.Builder entry = entries.getEntry(entryId).toBuilder();
      for (SentRow.Builder row : entry.getRowLogBuilder().getRowsBuilderList()) {
        row.getSendingsBuilderList()
            .forEach(sending -> merges.addMergedIds(row.getFact(), sending));
      }
      if (!entry.build().equals(entries.getEntry(entryId))) {
        entries.putEntry(entryId, entry.build());
      }
    }
    List<Fact> revisions =
        RowLogs.reduceAgain(
            snapshot,
            sourceId,
            recordIds,
            id -> snapshot.getHolder(sourceId, id),
            UnaryOperator.identity(),
            entries,
            proposal);
    entries.proposeChanges();
    return revisions;
  }

  private void addMergedIds(Fact row, Sending.Builder sending) {
    var reachedIds = new LinkedHashSet<>(sending.getMergedPatientIdsList());
    List<String> mergedIds =
        mergedIdsByPatientId.computeIfAbsent(
            row.getPatientId(), _ -> MergedIds.listIds(snapshot, row, Long.MAX_VALUE));
    // A merge of the event's own second follows it, because it arrived later.
    if (!reachedIds.containsAll(mergedIds)
        && reachedIds.addAll(MergedIds.listIds(snapshot, row, sending.getRecordedSecond() - 1))) {
      sending.clearMergedPatientIds().addAllMergedPatientIds(reachedIds);
    }
  }
}
