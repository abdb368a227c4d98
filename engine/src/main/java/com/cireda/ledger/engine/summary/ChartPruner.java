package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.summary.Placement.Role;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartCheckpoint;
import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link ChartCheckpoint}: the records from which, with later blocks, every later chart
 * follows under any rules. The most recently revised records all stay, because corrections mostly
 * concern them. The older ones may no longer change, and stay only if they can be shown.
 */
final class ChartPruner {
  private static final int RECENT_RECORD_COUNT = 128;
  private static final int MAX_BYTES = 1 << 20;

  /** The facts of one series share their group and series in a chart, under any rules. */
  private record SeriesKey(Role role, ValueKind valueKind, Fact content) {}

  private record Placed(RecordHistory record, Placement placement) {}

  private final long asOf;
  private final int engineVersion;
  private final Set<RecordHistory> kept = new HashSet<>();
  private final Map<SeriesKey, List<Placed>> factsBySeries = new HashMap<>();

  private ChartPruner(long asOf, int engineVersion) {
    this.engineVersion = engineVersion;
    this.asOf = asOf;
  }

  /**
   * Returns null if too much would remain. {@code omitted} has the ids that {@code records} lacks.
   */
  static @Nullable ChartCheckpoint createCheckpoint(
      List<RecordHistory> records, RecordFilter omitted, long asOf, int engineVersion) {
    var newestFirst = new ArrayList<>(records);
    newestFirst.sort(
        Comparator.comparingLong(record -> -record.getRevisions().getLast().getSystemTime()));
    List<RecordHistory> recent =
        newestFirst.subList(0, Math.min(RECENT_RECORD_COUNT, records.size()));
    var pruner = new ChartPruner(asOf, engineVersion);
    pruner.kept.addAll(recent);
    RecordFilter.Builder older = omitted.toBuilder();
    for (RecordHistory record : newestFirst.subList(recent.size(), records.size())) {
      older.addRecord(record.getRevisions());
      pruner.addOlderRecord(record, recent);
    }
    pruner.factsBySeries.values().forEach(pruner::keepShown);

    var facts = ChartBlock.newBuilder().setSystemTime(asOf);
    records.stream()
        .filter(pruner.kept::contains)
        .forEach(record -> facts.addAllFacts(record.getRevisions()));
    ChartCheckpoint checkpoint =
        ChartCheckpoint.newBuilder()
            .setEngineVersion(engineVersion)
            .setRecords(facts)
            .setOlderIdHashes(older.build().getBytes().toByteString())
            .build();
    return checkpoint.getRecords().getSerializedSize() > MAX_BYTES ? null : checkpoint;
  }

  private void addOlderRecord(RecordHistory record, List<RecordHistory> recent) {
    for (Fact fact : record.getRevisions()) {
      if (fact.getPrefix()
          && recent.stream()
              .anyMatch(other ->
                  other.getRevisions().getFirst().getRecordId().startsWith(fact.getRecordId()))) {
        kept.add(record);
      }
    }
    for (Fact fact : record.listMergedEffective()) {
      if (!Timeline.isObservation(fact)) {
        kept.add(record);
        continue;
      }
      // Later rules may read any diagnosis as an allergy, which does not expire.
      ChartSection section =
          fact.getType() == Fact.Type.CLAIM || fact.getType() == Fact.Type.CONDITION
              ? ChartSection.ALLERGIES
              : Placement.findSectionOfType(fact.getType());
      Placement placement =
          section == null ? null : Placement.placeFact(fact, section, asOf, engineVersion);
      if (placement == null) {
        continue;
      }
      if (placement.isLatent(fact, asOf)) {
        kept.add(record);
      } else {
        factsBySeries
            .computeIfAbsent(createKey(fact, placement.role()), _ -> new ArrayList<>())
            .add(new Placed(record, placement));
      }
    }
  }

  /** A statement stays if it outlasts the newer ones. */
  private void keepShown(List<Placed> series) {
    series.sort(Comparator.comparingLong((Placed placed) -> placed.placement().time()).reversed());
    Role role = series.getFirst().placement().role();
    long oldestShownTime =
        series.get(Math.min(role.getShownCount(), series.size()) - 1).placement().time();
    long newerEnd = Long.MIN_VALUE;
    int newerCount = 0;
    for (Placed placed : series) {
      for (; series.get(newerCount).placement().time() > placed.placement().time(); newerCount++) {
        newerEnd = Math.max(newerEnd, series.get(newerCount).placement().end());
      }
      if (Placement.getLastTime(placed.placement().time(), placed.placement().dayCount())
              >= oldestShownTime
          || (role == Role.STATEMENT && placed.placement().end() > newerEnd)) {
        kept.add(placed.record());
      }
    }
  }

  private static SeriesKey createKey(Fact fact, Role role) {
    Fact.Builder content =
        Fact.newBuilder()
            .setSourceId(fact.getSourceId())
            .setType(fact.getType())
            .setSystem(fact.getSystem())
            .setCode(fact.getCode())
            .setDisplay(fact.getDisplay())
            .addAllOtherCodings(fact.getOtherCodingsList())
            .setUnit(fact.getUnit());
    if (role != Role.MEASUREMENT) {
      content
          .addAllQualifiers(fact.getQualifiersList())
          .setComparator(fact.getComparator())
          .setValueText(fact.getValueText())
          .setDirections(fact.getDirections())
          .setDetails(fact.getDetails());
      if (fact.hasValue()) {
        content.setValue(fact.getValue());
      }
    }
    return new SeriesKey(role, ValueKind.of(fact), content.build());
  }
}
