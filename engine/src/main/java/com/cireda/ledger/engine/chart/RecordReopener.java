package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RuleInputSnapshot;
import com.cireda.ledger.model.TimelineState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Returns to a snapshot's timeline the settled records that later blocks revise or repeat. It
 * parses only their revisions, and reads no segment from before their first arrival.
 */
final class RecordReopener {
  private final RuleInputSnapshot snapshot;
  private final SettledRecordTable table;
  private final Map<String, SettledRecordTable.Entry> entriesById = new HashMap<>();
  private boolean isAmbiguous;

  RecordReopener(RuleInputSnapshot snapshot, List<ChartBlock> laterBlocks) {
    this.snapshot = snapshot;
    table = new SettledRecordTable(snapshot.getSettledRecords());
    for (ChartBlock block : laterBlocks) {
      for (Fact fact : block.getFactsList()) {
        List<SettledRecordTable.Entry> entries = table.findEntries(fact.getRecordId().hashCode());
        if (!entries.isEmpty()) {
          isAmbiguous |= entries.size() > 1 || entries.getFirst().number() == 0;
          entriesById.put(fact.getRecordId(), entries.getFirst());
        }
      }
    }
  }

  boolean hasRecords() {
    return !entriesById.isEmpty();
  }

  /** Returns null if a hash code does not identify exactly one record. */
  @Nullable RuleInputSnapshot reopenRecords(ChartHandle chart, int engineVersion) {
    if (isAmbiguous) {
      return null;
    }
    long fromTime =
        entriesById.values().stream()
            .mapToLong(SettledRecordTable.Entry::earliestTime)
            .min()
            .orElseThrow();
    Timeline loaded =
        Timeline.ofBlocks(
            chart.readRecords(entriesById.keySet(), fromTime, snapshot.getChartTime()),
            _ -> true,
            engineVersion);
    TimelineState state = Messages.parse(TimelineState.parser(), snapshot.getTimeline());
    var records = new ArrayList<>(state.getRecordsList());
    var idHashes = new HashSet<Integer>();
    RuleInputSnapshot.Builder reopened = snapshot.toBuilder();
    for (RecordHistory history : loaded.getRecords().values()) {
      SettledRecordTable.Entry entry =
          entriesById.get(history.getRevisions().getFirst().getRecordId());
      if (entry == null || history.hasPrefixRetraction() || !idHashes.add(entry.idHash())) {
        return null;
      }
      records.add(
          TimelineState.Record.newBuilder()
              .setNumber(entry.number())
              .addAllRevisions(history.getRevisions())
              .build());
      if (entry.hasFact()) {
        reopened.getReadableBuilder().addReopenedNumbers(entry.number());
      }
    }
    if (idHashes.size() < entriesById.size()) {
      return null;
    }
    records.sort(Comparator.comparingInt(TimelineState.Record::getNumber));
    reopened
        .setTimeline(state.toBuilder().clearRecords().addAllRecords(records).build().toByteString())
        .setSettledRecords(table.encodeWithout(idHashes));
    int[] factHashes = new SettledRecordTable(reopened.getSettledRecords()).listFactHashes();
    return reopened
        .setSettledFactCount(factHashes.length)
        .clearSettledFilters()
        .addAllSettledFilters(RecordFilters.addRecords(List.of(), factHashes))
        .build();
  }
}
