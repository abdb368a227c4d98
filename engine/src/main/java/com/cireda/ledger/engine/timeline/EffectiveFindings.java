package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.Fact;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A chart's effective findings and markers during one entry. The first query indexes them, so that
 * each retraction examines only those that it may concern.
 */
public final class EffectiveFindings {
  /** An empty {@code time} stands for any. */
  private record Reading(
      Fact.Type type,
      String system,
      String code,
      boolean isNegated,
      double value,
      String valueText,
      OptionalLong time) {
    static Reading of(Fact fact, OptionalLong time) {
      // The addition turns -0.0 into 0.0.
      return new Reading(
          fact.getType(),
          fact.getSystem(),
          fact.getCode(),
          fact.getNegated(),
          fact.getValue() + 0.0,
          fact.getValueText(),
          time);
    }
  }

  /** A removed fact leaves null, so that the indexes stay valid. */
  private final List<@Nullable Fact> facts;

  private final ListMultimap<Reading, Integer> indexesByReading = ArrayListMultimap.create();

  /** By each record id and dispute id that a fact has or names. */
  private final ListMultimap<String, Integer> indexesById = ArrayListMultimap.create();

  private int indexedCount;

  public EffectiveFindings(List<Fact> effective) {
    facts = new ArrayList<>(effective);
  }

  public void addFact(Fact fact) {
    facts.add(fact);
  }

  /** Lists in order every finding that may fit {@code stated}, and the markers of those. */
  public List<Fact> listCandidates(Fact stated) {
    updateIndexes();
    OptionalLong time =
        Findings.statesTime(stated) ? OptionalLong.of(stated.getValidFrom()) : OptionalLong.empty();
    var indexes = new TreeSet<>(indexesByReading.get(Reading.of(stated, time)));
    indexes.addAll(indexesById.get(stated.getRecordId()));
    for (Fact fact : listFacts(indexes)) {
      indexes.addAll(indexesById.get(FindingMarkers.getFinding(fact).getRecordId()));
    }
    return listFacts(indexes);
  }

  public boolean isDisputed(String recordId) {
    updateIndexes();
    String disputeId = FindingMarkers.formatDisputeId(recordId);
    return listFacts(indexesById.get(disputeId)).stream()
        .anyMatch(fact -> fact.getQuarantineId().equals(disputeId));
  }

  /** Removes the finding with {@code recordId} and its markers, and returns them in order. */
  public List<Fact> removeFinding(String recordId) {
    updateIndexes();
    var indexes = new TreeSet<>(indexesById.get(recordId));
    indexes.addAll(indexesById.get(FindingMarkers.formatDisputeId(recordId)));
    var removed = new ArrayList<Fact>();
    for (int index : indexes) {
      Fact fact = facts.get(index);
      if (fact != null && FindingMarkers.concernsFinding(fact, recordId)) {
        removed.add(fact);
        facts.set(index, null);
      }
    }
    return removed;
  }

  private List<Fact> listFacts(Collection<Integer> indexes) {
    return indexes.stream().map(facts::get).filter(Objects::nonNull).toList();
  }

  private void updateIndexes() {
    for (; indexedCount < facts.size(); indexedCount++) {
      Fact fact = Objects.requireNonNull(facts.get(indexedCount));
      Fact finding = FindingMarkers.getFinding(fact);
      Stream.of(
              OptionalLong.empty(),
              OptionalLong.of(finding.getValidFrom()),
              OptionalLong.of(finding.getOrigin().getStatedTime()))
          .distinct()
          .forEach(time -> indexesByReading.put(Reading.of(finding, time), indexedCount));
      Stream.concat(
              Stream.of(fact.getRecordId(), finding.getRecordId(), fact.getQuarantineId()),
              fact.getDisputedRecordIdsList().stream())
          .filter(id -> !id.isEmpty())
          .distinct()
          .forEach(id -> indexesById.put(id, indexedCount));
    }
  }
}
