package com.cireda.ledger.service.records.splits;

import com.cireda.ledger.engine.timeline.ArchivePointer;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The patient ids of one source that a member has before a split.
 *
 * @param snapshot precedes the split
 * @param nextHolders by patient id, its member after the split
 */
public record SplitSides(
    Snapshot snapshot, IdentityChange change, String sourceId, Map<String, String> nextHolders) {
  /** Lists the registered sources that have patients on both sides of {@code split}. */
  public static List<SplitSides> listSharedSources(Snapshot snapshot, IdentityChange split) {
    Set<Identifier> moved = Set.copyOf(split.getIdentifiersList());
    var holdersBySource = new TreeMap<String, Map<String, String>>();
    for (Identifier id : snapshot.getMember(split.getFromMemberId()).getIdentifiersList()) {
      holdersBySource
          .computeIfAbsent(id.getSourceId(), _ -> new TreeMap<>())
          .put(
              id.getPatientId(),
              moved.contains(id) ? split.getIntoMemberId() : split.getFromMemberId());
    }
    return holdersBySource.entrySet().stream()
        .filter(source ->
            snapshot.getEnvironment().sources().containsKey(source.getKey())
                && Set.copyOf(source.getValue().values()).size() > 1)
        .map(source -> new SplitSides(snapshot, split, source.getKey(), source.getValue()))
        .toList();
  }

  public String getNextHolder(String patientId) {
    return nextHolders.getOrDefault(patientId, snapshot.getHolder(sourceId, patientId));
  }

  public boolean areSeparated(String patientId, String otherPatientId) {
    String holder = nextHolders.get(patientId);
    return holder != null && !holder.equals(nextHolders.getOrDefault(otherPatientId, holder));
  }

  /** Adds the archived readings whose record ids have a later fact, such as a withdrawal. */
  private StoredChart addRevisedReadings(StoredChart chart) {
    var recordIds = new HashSet<String>();
    chart
        .parseBlocks(snapshot.asOf())
        .forEach(block -> block.getFactsList().forEach(fact -> recordIds.add(fact.getRecordId())));
    return snapshot
        .addArchivedReadings(chart)
        .narrowToFacts(fact -> recordIds.contains(fact.getRecordId()));
  }

  /** Returns one summary for the archived readings of each patient id and type. */
  Collection<RecordSummary> summarizeArchives() {
    return snapshot.readChart(
        change.getFromMemberId(),
        chart -> {
          StoredChart pointers =
              chart.selectFacts(
                  fact -> fact.getSourceId().equals(sourceId) && ArchivePointer.isPointer(fact));
          var summaries = new LinkedHashMap<List<Object>, RecordSummary>();
          for (ChartBlock block :
              snapshot.addArchivedReadings(pointers).parseBlocks(snapshot.asOf())) {
            for (Fact fact : block.getFactsList()) {
              summaries.merge(
                  List.of(fact.getPatientId(), fact.getType()),
                  new RecordSummary(
                      RecordKey.of(fact),
                      fact.getType(),
                      fact.getSystemTime(),
                      /* isEffective= */ false),
                  BinaryOperator.maxBy(Comparator.comparingLong(RecordSummary::lastSystemTime)));
            }
          }
          return summaries.values();
        });
  }

  /** Passes the source's part of the shared chart to {@code reader}, which must not keep it. */
  <T> T readTimeline(Function<Timeline, T> reader) {
    Predicate<Fact> isIncluded =
        fact -> fact.getSourceId().equals(sourceId) && Timeline.isObservation(fact);
    return snapshot.readChart(
        change.getFromMemberId(),
        chart ->
            reader.apply(
                Timeline.ofBlocks(
                    addRevisedReadings(chart.narrowToFacts(isIncluded).loadWithinLimits())
                        .parseBlocks(snapshot.asOf()),
                    isIncluded,
                    snapshot.getEnvironment().engineVersion())));
  }
}
