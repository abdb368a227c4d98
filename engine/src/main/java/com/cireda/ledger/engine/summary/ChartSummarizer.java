package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.timeline.ArchivePointer;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.RecordTooLargeException;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the current facts, as docs/visits.md defines them. Stored packages derive their charts
 * again, so a change of the selection takes an engine version (journal/charts.md).
 */
final class ChartSummarizer {
  /** Only a streamed chart has more, and is then read again after each change. */
  private static final int MAX_FILTER_HASH_COUNT = 4 * ChartLimits.MAX_FACT_COUNT;

  private final Environment environment;
  private final ChartLayout layout;
  private final long asOf;
  private final @Nullable ChartState base;
  private final Map<ChartSection, ChartSummary.Section> baseItems;
  private final Map<ChartSection, SectionBuilder> builders = new EnumMap<>(ChartSection.class);
  private final Set<RecordKey> disputedKeys = new HashSet<>();
  private final RecentRecords recent;

  /** The new records of an extension, which only a state needs in {@link #recent}. */
  private final List<RecordHistory> newRecords = new ArrayList<>();

  private RecordFilter.@Nullable Builder filter;

  private ChartSummarizer(
      Environment environment, long asOf, @Nullable ChartState base, RecordFilter filter) {
    this.environment = environment;
    layout = ChartLayout.of(environment);
    this.asOf = asOf;
    this.base = base;
    baseItems = base == null ? Map.of() : base.getChart().decodeSummary().sections();
    this.filter = filter.toBuilder();
    recent = new RecentRecords(base == null ? ByteSpan.EMPTY : base.recentRecords());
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
      long asOf) {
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
    return summarizer.buildState();
  }

  /**
   * Continues {@code base} to {@code asOf}, at a cost that follows the changed sections. Returns
   * null if that needs facts that {@code base} lacks, as after an old record's correction.
   *
   * @param added all blocks after {@code base}
   * @param spilled supplies the filter of {@link ChartState#spilledAt}, or null if it is lost
   */
  static @Nullable ChartSummarizer extendChart(
      ChartState base,
      List<ChartBlock> added,
      Supplier<@Nullable RecordFilter> spilled,
      Environment environment,
      long asOf) {
    RecordFilter filter = base.filter();
    if (filter == null || Iterables.any(added, block -> block.getUnlinkedCount() > 0)) {
      return null;
    }
    var known = new ArrayList<>(List.of(filter));
    if (base.spilledAt() != 0
        && !added.stream()
            .flatMap(block -> block.getFactsList().stream())
            .allMatch(fact -> filter.followsSpill(fact, base.spilledAt()))) {
      RecordFilter older = spilled.get();
      if (older == null) {
        return null;
      }
      known.add(older);
    }
    var summarizer = new ChartSummarizer(environment, asOf, base, filter);
    for (ChartSection section : base.listExpiredSections(asOf)) {
      if (!summarizer.getBuilder(section).tryRemoveExpired(asOf)) {
        return null;
      }
    }
    for (RecordHistory record :
        Timeline.ofBlocks(added, _ -> true, environment.engineVersion()).getRecords().values()) {
      if (!Iterables.any(known, other -> Iterables.any(record.getRevisions(), other::mayConcern))) {
        summarizer.newRecords.add(record);
        summarizer.addRecord(record);
      } else if (!summarizer.tryReviseRecord(record, known)) {
        return null;
      }
    }
    return summarizer;
  }

  /**
   * {@code record} has only the revisions that follow the base, whose filters are {@code known}.
   */
  private boolean tryReviseRecord(RecordHistory record, List<RecordFilter> known) {
    RecentRecords.Entry entry = RecentRecords.Entry.of(record, layout, asOf);
    RecentRecords.Entry earlier = entry == null ? null : recent.findEntry(entry);
    if (entry == null
        || earlier == null
        || Iterables.any(known, other -> other.mayCover(record.getRevisions().getFirst()))) {
      return false;
    }
    if (entry.revision() <= earlier.revision()) {
      return entry.revision() < earlier.revision() || entry.contentHash() == earlier.contentHash();
    }
    if (earlier.section() != null
        && !getBuilder(earlier.section()).tryRemoveCandidate(earlier.recordHash())) {
      return false;
    }
    recent.putEntry(entry);
    addRecord(record);
    return true;
  }

  /** Call either this or {@link #buildState}, once. */
  EncodedChart buildChart() {
    var shown = new EnumMap<ChartSection, ChartSummary.Section>(ChartSection.class);
    long expiresAt = Long.MAX_VALUE;
    for (ChartSection name : ChartSection.values()) {
      if (base == null || builders.containsKey(name)) {
        shown.put(name, getBuilder(name).selectItems(this::encodeFact));
        expiresAt = Math.min(expiresAt, getBuilder(name).computeExpiry());
      } else {
        shown.put(name, Objects.requireNonNull(baseItems.get(name)));
        expiresAt = Math.min(expiresAt, SectionBuilder.readExpiry(base.getSection(name)));
      }
    }
    return EncodedChart.of(new ChartSummary(shown), expiresAt);
  }

  ChartState buildState() {
    for (RecordHistory record : RecentRecords.listRetainable(newRecords)) {
      RecentRecords.Entry entry = RecentRecords.Entry.of(record, layout, asOf);
      if (entry != null) {
        recent.putEntry(entry);
      }
    }
    recent.removeOldEntries(asOf);
    EncodedChart chart = buildChart();
    var sections = new EnumMap<ChartSection, ByteSpan>(ChartSection.class);
    sections.putAll(base == null ? Map.of() : base.sections());
    builders.forEach((name, builder) -> {
      sections.put(name, builder.encodeSection(this::encodeFact));
      if (!builder.isExtensible()) {
        filter = null;
      }
    });
    return new ChartState(
        asOf,
        environment.rulesActivatedAt(),
        environment.engineVersion(),
        ByteSpan.of(chart.toRow()),
        sections,
        recent.encodeEntries(),
        filter == null || filter.countHashes() > MAX_FILTER_HASH_COUNT ? null : filter.build(),
        base != null && base.isNearlyFull(),
        base == null ? 0 : base.spilledAt());
  }

  private void encodeFact(Candidate candidate) {
    candidate.encodeFact(disputedKeys, environment.rules());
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
      getBuilder(placement.section())
          .addCandidate(
              new Candidate(
                  fact,
                  placement,
                  asOf,
                  layout.createGroupKey(fact, placement.section()),
                  layout.hashSeries(fact, placement.role(), placement.time() > asOf),
                  layout.computePosition(fact),
                  variantIndex,
                  isContradicted));
    }
  }

  private SectionBuilder getBuilder(ChartSection section) {
    SectionBuilder builder = builders.get(section);
    if (builder == null) {
      builder = new SectionBuilder(recent);
      builders.put(section, builder);
      if (base != null) {
        builder.addSection(
            base.getSection(section), Objects.requireNonNull(baseItems.get(section)));
      }
    }
    return builder;
  }
}
