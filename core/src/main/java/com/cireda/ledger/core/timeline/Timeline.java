package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Chart;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.storage.Messages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A chart as known at one system time. Writes append without reading; redeliveries and the order of
 * revisions are resolved here, so arrival order never decides which revision is effective.
 */
public final class Timeline {
  private final Map<RecordKey, RecordHistory> records = new LinkedHashMap<>();
  private boolean hasPrefixRetraction;

  private Timeline() {}

  /** Reads a stored chart, null when the holder has none, as of {@code asOf}. */
  public static Timeline of(byte @Nullable [] chart, long asOf) {
    var timeline = new Timeline();
    if (chart != null) {
      for (ChartBlock block : Messages.parse(Chart.parser(), chart).getBlocksList()) {
        if (block.getSystemTime() <= asOf) {
          timeline.addRevisions(block);
        }
      }
    }
    timeline.applyPrefixRetractions();
    return timeline;
  }

  public static boolean isFrom(Fact fact, Collection<Identifier> identifiers) {
    return identifiers.contains(
        Identifier.newBuilder()
            .setSourceId(fact.getSourceId())
            .setPatientId(fact.getPatientId())
            .build());
  }

  public static boolean isValidAt(Fact fact, long validTime) {
    return fact.getValidFrom() <= validTime
        && (!fact.hasValidTo() || validTime < fact.getValidTo());
  }

  /** Extends the timeline by a later block. */
  public void add(ChartBlock block) {
    addRevisions(block);
    applyPrefixRetractions();
  }

  private void applyPrefixRetractions() {
    if (hasPrefixRetraction) {
      PrefixRetractions.applyAll(records);
    }
  }

  private void addRevisions(ChartBlock block) {
    if (block.getUnlinkedCount() > 0) {
      records
          .values()
          .removeIf(history -> isFrom(history.getRevisions().getFirst(), block.getUnlinkedList()));
    }
    for (Fact stored : block.getFactsList()) {
      // A fact that moved here from another chart carries its first arrival.
      Fact fact =
          stored.getSystemTime() == 0
              ? stored.toBuilder().setSystemTime(block.getSystemTime()).build()
              : stored;
      records.computeIfAbsent(RecordKey.of(fact), _ -> new RecordHistory()).add(fact);
      hasPrefixRetraction |= fact.getPrefix();
    }
  }

  /** Returns the records in order of first arrival in this chart. */
  public Map<RecordKey, RecordHistory> getRecords() {
    return records;
  }

  public List<Fact> listEffective(Predicate<Fact> filter) {
    var facts = new ArrayList<Fact>();
    for (RecordHistory history : records.values()) {
      for (Fact fact : history.getRevisions()) {
        if (history.isEffective(fact) && filter.test(fact)) {
          facts.add(fact);
        }
      }
    }
    return facts;
  }

  /** Lists every revision that {@code identifiers} have in this chart. */
  public List<Fact> listRevisions(Collection<Identifier> identifiers) {
    var facts = new ArrayList<Fact>();
    for (RecordHistory history : records.values()) {
      if (isFrom(history.getRevisions().getFirst(), identifiers)) {
        facts.addAll(history.getRevisions());
      }
    }
    return facts;
  }
}
