package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Chart;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.storage.Messages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A chart as known at one system time. Writes append without reading; redeliveries and the order of
 * revisions are resolved here, so arrival order never decides which revision is effective.
 */
public final class Timeline {
  /** Interning halves the heap of a large chart, and only slows a small one. */
  private static final int MAX_UNINTERNED_FACT_COUNT = 1000;

  private final Map<String, String> internedTexts = new HashMap<>();
  private final Map<RecordKey, RecordHistory> records = new LinkedHashMap<>();
  private boolean hasPrefixRetraction;
  private int factCount;

  private Timeline() {}

  public static Timeline of(StoredChart chart, long asOf) {
    var timeline = new Timeline();
    for (byte[] segment : chart.segments()) {
      for (ChartBlock block : Messages.parse(Chart.parser(), segment).getBlocksList()) {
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

  /** Returns false for the ledger's quarantine markers. */
  public static boolean isObservation(Fact fact) {
    return fact.getQuarantineId().isEmpty();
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
      var unlinked = new HashSet<>(block.getUnlinkedList());
      records.values().removeIf(history -> isFrom(history.getRevisions().getFirst(), unlinked));
    }
    for (Fact stored : block.getFactsList()) {
      Fact fact = stampFact(stored, block.getSystemTime());
      records.computeIfAbsent(RecordKey.of(fact), _ -> new RecordHistory()).add(fact);
      hasPrefixRetraction |= fact.getPrefix();
    }
  }

  private Fact stampFact(Fact stored, long blockTime) {
    Fact.Builder fact = stored.toBuilder();
    // A fact that moved here from another chart carries its first arrival.
    if (stored.getSystemTime() == 0) {
      fact.setSystemTime(blockTime);
    }
    if (++factCount > MAX_UNINTERNED_FACT_COUNT) {
      fact.setSourceId(internText(stored.getSourceId()))
          .setPatientId(internText(stored.getPatientId()))
          .setSystem(internText(stored.getSystem()))
          .setCode(internText(stored.getCode()))
          .setUnit(internText(stored.getUnit()));
    }
    return fact.build();
  }

  private String internText(String text) {
    return internedTexts.computeIfAbsent(text, Function.identity());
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
    var selected = new HashSet<>(identifiers);
    for (RecordHistory history : records.values()) {
      if (isFrom(history.getRevisions().getFirst(), selected)) {
        facts.addAll(history.getRevisions());
      }
    }
    return facts;
  }
}
