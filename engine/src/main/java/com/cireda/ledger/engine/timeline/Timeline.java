package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.TimelineState;
import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A chart as known at one system time. Writes append without reading; redeliveries and the order of
 * revisions are resolved here, so arrival order never decides which revision is effective.
 */
public final class Timeline {
  /** Interning halves the heap of a large chart, and only slows a small one. */
  private static final int MAX_UNINTERNED_RECORD_COUNT = 1000;

  private final Map<String, String> internedTexts = new HashMap<>();
  private final Map<RecordKey, RecordHistory> records = new LinkedHashMap<>();
  private final PrefixRetractions prefixRetractions = new PrefixRetractions(records);
  private final int engineVersion;

  /** Built at the first unlink, so that each one costs only the records that it removes. */
  private @Nullable ListMultimap<Identifier, RecordKey> keysByIdentifier;

  private long lastRevisedAt;
  private int factCount;
  private long heapBytes;

  Timeline(int engineVersion) {
    this.engineVersion = engineVersion;
  }

  public static Timeline of(StoredChart chart, long asOf, int engineVersion) {
    return ofBlocks(chart.parseBlocks(asOf), _ -> true, engineVersion);
  }

  /**
   * {@code includesRecord} must give one answer for all facts of a record, and include prefix
   * retractions.
   */
  public static Timeline ofBlocks(
      Iterable<ChartBlock> blocks, Predicate<Fact> includesRecord, int engineVersion) {
    var timeline = new Timeline(engineVersion);
    blocks.forEach(block -> timeline.addRevisions(block, includesRecord, _ -> {}));
    timeline.linkPrefixRetractions();
    return timeline;
  }

  /** Returns the timeline that {@link #saveRecords} described. */
  public static Timeline restoreRecords(TimelineState state, int engineVersion) {
    var timeline = new Timeline(engineVersion);
    timeline.factCount = state.getFactCount();
    timeline.lastRevisedAt = state.getLastRevisedAt();
    for (TimelineState.Record saved : state.getRecordsList()) {
      var history = new RecordHistory(saved.getNumber(), engineVersion);
      saved.getRevisionsList().forEach(history::add);
      timeline.records.put(RecordKey.of(saved.getRevisions(0)), history);
      if (history.hasPrefixRetraction()) {
        timeline.prefixRetractions.addPrefix(saved.getRevisions(0).getRecordId());
      }
    }
    timeline.linkPrefixRetractions();
    return timeline;
  }

  /** {@code filter} must pass the prefix retractions that cover a record which it passes. */
  public TimelineState saveRecords(Predicate<RecordHistory> filter) {
    var state = TimelineState.newBuilder().setFactCount(factCount).setLastRevisedAt(lastRevisedAt);
    for (RecordHistory history : records.values()) {
      if (filter.test(history)) {
        state
            .addRecordsBuilder()
            .setNumber(history.getNumber())
            .addAllRevisions(history.getRevisions());
      }
    }
    return state.build();
  }

  public static boolean isFrom(Fact fact, Collection<Identifier> identifiers) {
    return identifiers.contains(RecordKey.of(fact).toIdentifier());
  }

  /** Returns false for the ledger's quarantine markers. */
  public static boolean isObservation(Fact fact) {
    return fact.getQuarantineId().isEmpty();
  }

  public static boolean isValidAt(Fact fact, long validTime) {
    return fact.getValidFrom() <= validTime
        && (!fact.hasValidTo() || validTime < fact.getValidTo());
  }

  /** Extends the timeline by a later block, and returns the remaining records that it concerns. */
  public Set<RecordHistory> addBlock(ChartBlock block, Predicate<Fact> includesRecord) {
    var changed = new LinkedHashSet<RecordHistory>();
    addRevisions(block, includesRecord, changed::add);
    block.getFactsList().stream()
        .filter(Fact::getPrefix)
        .map(Fact::getRecordId)
        .reduce(Strings::commonPrefix)
        .ifPresent(prefix ->
            changed.addAll(
                Maps.filterKeys(records, key -> key.recordId().startsWith(prefix)).values()));
    prefixRetractions.linkRecords(changed);
    return changed;
  }

  /** Returns false only if no record has been replaced after {@code systemTime}. */
  public boolean mayHaveReplacedSince(long systemTime) {
    return lastRevisedAt > systemTime;
  }

  /** Adds a block, which {@link #linkPrefixRetractions} must follow, and counts its heap. */
  void addMeasuredRevisions(ChartBlock block) {
    addRevisions(
        block,
        _ -> true,
        history ->
            heapBytes +=
                ChartMemory.estimateHeapBytes(
                    1, history.getRevisions().getLast().getSerializedSize()));
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  void linkPrefixRetractions() {
    prefixRetractions.linkRecords(records.values());
  }

  private void addRevisions(
      ChartBlock block, Predicate<Fact> includesRecord, Consumer<RecordHistory> onChanged) {
    block.getUnlinkedList().forEach(this::removeRecords);
    for (Fact stored : block.getFactsList()) {
      if (includesRecord.test(stored)) {
        Fact fact = stampFact(stored, block.getSystemTime());
        RecordHistory history = records.computeIfAbsent(RecordKey.of(fact), this::createHistory);
        if (fact.getPrefix()) {
          prefixRetractions.addPrefix(fact.getRecordId());
        }
        boolean isRevision = fact.getPrefix() || !history.getRevisions().isEmpty();
        boolean isAdded = history.add(fact);
        if (isRevision
            && (isAdded || !EngineFeature.IGNORED_REDELIVERIES.isEnabledIn(engineVersion))) {
          lastRevisedAt = block.getSystemTime();
        }
        if (isAdded) {
          onChanged.accept(history);
        }
      }
    }
  }

  private RecordHistory createHistory(RecordKey key) {
    indexKey(key);
    return new RecordHistory(factCount, engineVersion);
  }

  private void indexKey(RecordKey key) {
    if (keysByIdentifier != null) {
      keysByIdentifier.put(key.toIdentifier(), key);
    }
  }

  private void removeRecords(Identifier identifier) {
    if (keysByIdentifier == null) {
      keysByIdentifier = ArrayListMultimap.create();
      records.keySet().forEach(this::indexKey);
    }
    keysByIdentifier.removeAll(identifier).forEach(records::remove);
  }

  private Fact stampFact(Fact stored, long blockTime) {
    factCount++;
    // A finding, and a fact that moved here from another chart, carry their first arrival.
    boolean isStamped = stored.getSystemTime() != 0;
    boolean isInterned = records.size() > MAX_UNINTERNED_RECORD_COUNT;
    if (isStamped && !isInterned) {
      return stored;
    }
    Fact.Builder fact = stored.toBuilder();
    if (!isStamped) {
      fact.setSystemTime(blockTime);
    }
    if (isInterned) {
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
