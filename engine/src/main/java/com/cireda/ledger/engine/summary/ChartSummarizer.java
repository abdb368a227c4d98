package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.summary.ChartSummary.ItemEncoder;
import com.cireda.ledger.engine.summary.ChartSummary.Validity;
import com.cireda.ledger.engine.timeline.ArchivePointer;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.RecordTooLargeException;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the current facts, as docs/visits.md defines them. Stored packages derive their charts
 * again, so a change of the selection takes an engine version (journal/charts.md).
 */
public final class ChartSummarizer {
  /** A larger filter would outweigh its state, so that chart is read again after each change. */
  private static final int MAX_FILTER_HASH_COUNT = 4096;

  private final Environment environment;
  private final ChartLayout layout;
  private final long asOf;
  private final @Nullable ChartState base;
  private final Map<ChartSection, SectionBuilder> builders = new EnumMap<>(ChartSection.class);
  private final Set<RecordKey> disputedKeys = new HashSet<>();
  private final RecentRecords recent;
  private RecordFilter.@Nullable Builder filter;
  private long validUntil;

  private ChartSummarizer(
      Environment environment, long asOf, @Nullable ChartState base, RecordFilter filter) {
    this.environment = environment;
    layout = ChartLayout.of(environment);
    this.asOf = asOf;
    this.base = base;
    this.filter = filter.toBuilder();
    recent = base == null ? new RecentRecords(ByteSpan.EMPTY) : base.decodeRecentRecords();
    validUntil = base == null ? Long.MAX_VALUE : base.getValidity().validUntil();
  }

  /**
   * Derives a chart.
   *
   * @param latest the last of {@code records}, or none
   * @param omitted has the ids of the chart's records that {@code records} lacks
   */
  static ChartState summarizeRecords(
      Iterable<RecordHistory> records,
      List<RecordHistory> latest,
      RecordFilter omitted,
      Environment environment,
      long asOf,
      ItemEncoder encoder) {
    var summarizer = new ChartSummarizer(environment, asOf, null, omitted);
    for (RecordHistory record : latest) {
      RecentRecords.Entry entry = RecentRecords.Entry.of(record, summarizer.layout, asOf);
      // A checkpoint lacks the facts that its older records hide.
      if (entry != null && !omitted.mayConcern(record.getRevisions().getFirst())) {
        summarizer.recent.putEntry(entry);
      }
    }
    try {
      records.forEach(summarizer::addRecord);
    } catch (RecordTooLargeException _) {
      summarizer.markIncomplete(List.of());
      summarizer.filter = null;
    }
    return summarizer.buildState(encoder);
  }

  /**
   * Returns the chart as of {@code asOf}, at a cost that follows the changed sections. Returns null
   * if that needs facts that {@code base} lacks, as after an old record's correction.
   *
   * @param blocks has all that the chart gained after {@code completeAfter}, and may have others
   */
  public static @Nullable ChartState extendChart(
      ChartState base,
      StoredChart blocks,
      long completeAfter,
      Environment environment,
      long asOf,
      ItemEncoder encoder) {
    RecordFilter filter = base.findFilter();
    if (filter == null || !base.getValidity().holdsAt(asOf, environment, completeAfter)) {
      return null;
    }
    List<ChartBlock> added = blocks.listBlocksBetween(base.getValidity().asOf(), asOf);
    if (Iterables.any(added, block -> block.getUnlinkedCount() > 0)) {
      return null;
    }
    var summarizer = new ChartSummarizer(environment, asOf, base, filter);
    for (RecordHistory record :
        Timeline.ofBlocks(added, _ -> true, environment.engineVersion()).getRecords().values()) {
      if (!summarizer.tryAddRevisions(record, filter)) {
        return null;
      }
    }
    return summarizer.buildState(encoder);
  }

  /** {@code record} has only the revisions that follow the base, whose filter is {@code known}. */
  private boolean tryAddRevisions(RecordHistory record, RecordFilter known) {
    RecentRecords.Entry entry = RecentRecords.Entry.of(record, layout, asOf);
    if (Iterables.any(record.getRevisions(), known::mayConcern)) {
      RecentRecords.Entry earlier = entry == null ? null : recent.findEntry(entry);
      if (entry == null || earlier == null || known.mayCover(record.getRevisions().getFirst())) {
        return false;
      }
      if (entry.revision() <= earlier.revision()) {
        return entry.revision() < earlier.revision()
            || entry.contentHash() == earlier.contentHash();
      }
      if (earlier.section() != null
          && !getBuilder(earlier.section()).tryRemoveCandidate(earlier.recordHash())) {
        return false;
      }
    }
    if (entry != null) {
      recent.putEntry(entry);
    }
    addRecord(record);
    return true;
  }

  private ChartState buildState(ItemEncoder encoder) {
    var sections = new ArrayList<ByteSpan>();
    for (ChartSection section : ChartSection.values()) {
      SectionBuilder builder = builders.get(section);
      sections.add(
          builder == null
              ? getBaseSection(section)
              : builder.encodeSection(
                  candidate -> candidate.encodeFact(disputedKeys, environment.rules(), encoder)));
      if (builder != null && !builder.isExtensible()) {
        filter = null;
      }
    }
    return ChartState.of(
        new Validity(asOf, validUntil, environment.rulesActivatedAt(), environment.engineVersion()),
        sections,
        recent.encodeEntries(),
        filter == null || filter.countHashes() > MAX_FILTER_HASH_COUNT
            ? null
            : filter.build().getBytes());
  }

  private void addRecord(RecordHistory record) {
    if (filter != null && filter.countHashes() <= MAX_FILTER_HASH_COUNT) {
      filter.addRecord(record.getRevisions());
    }
    int variantIndex = 0;
    for (Fact fact : record.listMergedEffective()) {
      if (Timeline.isObservation(fact)) {
        addObservation(fact, variantIndex++, record.isContradicted(fact));
      } else if (fact.getDisputedRecordIdsCount() > 0) {
        fact.getDisputedRecordIdsList()
            .forEach(
                id -> disputedKeys.add(new RecordKey(fact.getSourceId(), fact.getPatientId(), id)));
        if (environment.isEnabled(EngineFeature.REFERRED_FINDINGS)
            && fact.getSourceId().equals(Findings.SOURCE_ID)) {
          markIncomplete(fact.getPossibleTypesList());
        }
      } else if (!ArchivePointer.isPointer(fact)) {
        markIncomplete(fact.getPossibleTypesList());
      }
    }
  }

  /** Empty {@code possibleTypes} stand for any type. */
  private void markIncomplete(List<Fact.Type> possibleTypes) {
    for (ChartSection section : ChartSection.values()) {
      if (possibleTypes.isEmpty()
          || !Collections.disjoint(possibleTypes, layout.listPossibleTypes(section))) {
        getBuilder(section).markIncomplete();
      }
    }
  }

  private void addObservation(Fact fact, int variantIndex, boolean isContradicted) {
    Placement placement = layout.placeFact(fact, asOf);
    if (placement != null) {
      validUntil = Math.min(validUntil, placement.findNextChange(asOf));
      getBuilder(placement.section())
          .addCandidate(
              new Candidate(
                  fact,
                  placement,
                  layout.createGroupKey(fact, placement.section()),
                  layout.hashSeries(fact, placement.role(), placement.time() > asOf),
                  layout.computePosition(fact),
                  variantIndex,
                  isContradicted));
    }
  }

  private ByteSpan getBaseSection(ChartSection section) {
    return base == null ? ByteSpan.EMPTY : base.getSection(section);
  }

  private SectionBuilder getBuilder(ChartSection section) {
    return builders.computeIfAbsent(
        section, _ -> new SectionBuilder(getBaseSection(section), recent));
  }
}
