package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.RefusalCounts;
import com.cireda.ledger.engine.catalog.RoutedFacts;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.ChartWriter;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.AppliedAction;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.InheritedActions;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.RecordUpdate;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.model.Source;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One partition's charts and record directory. One thread writes; any thread may read. */
public final class ChartStore {
  /** Sees every append. */
  @FunctionalInterface
  public interface AppendListener {
    /**
     * Records that {@code group} was appended.
     *
     * @param isEvaluated whether the entry itself evaluates the holder if that is needed
     * @param isBlind whether the block was stored as it is; a compaction may have dropped another
     */
    void recordFacts(HolderFacts group, boolean isEvaluated, boolean isBlind, WriteContext context);
  }

  /** Every visit reads the chart's tail, so findings are sampled more often to keep it short. */
  private static final int FINDING_SAMPLE_WEIGHT = 4;

  private final int partition;
  private final KeyValueReader reader;
  private final ChartWriter chartWriter;
  private final RuleInputCache ruleInputs;
  private final AppendListener appendListener;

  public ChartStore(
      int partition,
      KeyValueReader reader,
      RuleInputCache ruleInputs,
      AppendListener appendListener) {
    this.partition = partition;
    this.reader = reader;
    this.ruleInputs = ruleInputs;
    chartWriter = new ChartWriter(reader);
    this.appendListener = appendListener;
  }

  /** Writes the facts and the record directory updates of {@code slice}. */
  public void applyFacts(Catalog catalog, Slice slice, WriteContext context) {
    List<HolderFacts> facts =
        slice.getRoutedByCatalog()
            ? catalog.getRoutedFacts(context.systemTime(), partition)
            : slice.getFactsList();
    boolean rulesChanged =
        !slice.getRoutedByCatalog()
            && slice.getFactsRulesActivatedAt() != context.environment().rulesActivatedAt();
    for (HolderFacts group : facts) {
      if (context.suspensions().isChartSuspended(group.getHolder(), context.systemTime())) {
        appendUnchecked(group, true, context);
        continue;
      }
      try {
        var _ =
            appendFacts(
                rulesChanged ? RoutedFacts.summarizeAgain(group, context.environment()) : group,
                false,
                context);
      } catch (RuntimeException | StackOverflowError | AssertionError e) {
        throw context.attributeFailure(group.getHolder(), e, /* isInChartWrite= */ true);
      }
    }
    for (RecordUpdate update : slice.getRecordsList()) {
      context
          .writer()
          .put(Table.RECORDS, update.getKey().toByteArray(), update.getHolders().toByteArray());
    }
  }

  /** Appends the block of a link change, and returns it as the chart has stored it. */
  public ChartBlock appendMoved(String memberId, ChartBlock block, WriteContext context) {
    HolderFacts group = RoutedFacts.encodeHolderFacts(memberId, block, context.environment());
    List<Fact> refused =
        appendFacts(group.toBuilder().setSetBits(SetBits.ALL).build(), true, context);
    return ChartLimits.replaceRefused(block, refused).setSystemTime(context.systemTime()).build();
  }

  /** Whether {@link #appendFindings} reads the chart's tail, to enforce its limits. */
  public boolean isAppendChecked(HolderFacts group, long systemTime) {
    return chartWriter.isAppendChecked(
        group.getHolder(), systemTime, FINDING_SAMPLE_WEIGHT * group.getBlock().size());
  }

  /**
   * Appends the facts of one sync, and returns those that the chart refused. The caller must
   * evaluate the member if they can change it. Unless {@link #isAppendChecked}, any thread may call
   * it.
   */
  public List<Fact> appendFindings(HolderFacts group, WriteContext context) {
    if (group.getBlock().isEmpty()) {
      return List.of();
    }
    byte[] suffix = RoutedFacts.encodeChartSuffix(group, context.systemTime());
    List<Fact> refused = List.of();
    boolean isChecked = isAppendChecked(group, context.systemTime());
    if (isChecked) {
      refused =
          chartWriter.appendMoved(
              group.getHolder(), context.systemTime(), suffix, context.writer());
    } else {
      context.writer().append(Table.CHARTS, Keys.encode(group.getHolder()), suffix);
    }
    appendListener.recordFacts(
        refused.isEmpty() ? group : group.toBuilder().setSetBits(SetBits.ALL).build(),
        true,
        !isChecked,
        context);
    return refused;
  }

  /**
   * Passes the member's committed chart to {@code evaluator}, which may add {@code findings} to it
   * but must not keep it. {@code evaluation} is the member's last, and must not need all records.
   */
  public <T> T readRuleChart(
      String memberId,
      Evaluation evaluation,
      Environment environment,
      Iterable<Fact> findings,
      Function<RuleChart, T> evaluator) {
    ChartHandle chart = ChartHandle.open(reader, memberId);
    Optional<T> result =
        Iterables.all(findings, RelevantChart::keepsSnapshotValid)
            ? ruleInputs.readChart(
                chart, evaluation, environment, /* isVisited= */ true, evaluator::apply)
            : Optional.empty();
    return result.orElseGet(() ->
        ChartMemory.EVALUATIONS.runTask(
            chart.estimateHeapBytes(),
            () ->
                evaluator.apply(
                    new RelevantChart(
                        narrowChart(memberId, chart.loadChart(), environment),
                        Long.MAX_VALUE,
                        environment,
                        false))));
  }

  /**
   * Passes the member's current chart to {@code evaluator}, which must not keep it. Returns null
   * instead if {@code evaluation} is current.
   */
  public <T> @Nullable T evaluateChanges(
      String memberId,
      Evaluation evaluation,
      Environment environment,
      Freshness freshness,
      Function<Triggers.Input, T> evaluator) {
    Function<Triggers.@Nullable Input, Optional<T>> evaluateInput =
        input -> Optional.ofNullable(input).map(evaluator);
    ChartHandle chart = ChartHandle.open(reader, memberId);
    return ruleInputs
        .readChart(
            chart,
            evaluation,
            environment,
            /* isVisited= */ false,
            relevant ->
                evaluateInput.apply(
                    Triggers.findChanges(evaluation, environment, freshness, relevant)))
        .orElseGet(() ->
            ChartMemory.EVALUATIONS.runTask(
                chart.estimateHeapBytes(),
                () ->
                    evaluateInput.apply(
                        Triggers.findChanges(
                            evaluation,
                            environment,
                            freshness,
                            narrowChart(memberId, chart.loadChart(), environment),
                            Long.MAX_VALUE))))
        .orElse(null);
  }

  /** Makes the next evaluation of a visited member cheap. Any thread may call it. */
  public void prepareSnapshot(String memberId, Evaluation evaluation, Environment environment) {
    ruleInputs.prepareSnapshot(ChartHandle.open(reader, memberId), evaluation, environment);
  }

  private StoredChart narrowChart(String memberId, StoredChart chart, Environment environment) {
    return chart.isStreamed()
        ? Triggers.narrowChart(chart, Long.MAX_VALUE, environment, scanCitedRecordIds(memberId))
        : chart;
  }

  /** A correction of these records raises reviews, even if the active rules do not read them. */
  private Iterable<String> scanCitedRecordIds(String memberId) {
    return scanHistory(Table.VERSIONS, RecommendationVersion.parser(), memberId)
        .transformAndConcat(RecommendationVersion::getSupportingList)
        .append(
            scanHistory(Table.INHERITED_ACTIONS, InheritedActions.parser(), memberId)
                .transformAndConcat(InheritedActions::getActionsList)
                .transformAndConcat(AppliedAction::getSupportingList))
        .transform(Fact::getRecordId);
  }

  private <T> FluentIterable<T> scanHistory(Table table, Parser<T> parser, String memberId) {
    byte[] prefix = Keys.encode(memberId);
    return FluentIterable.from(
        RowScanner.parseRows(
            parser, RowScanner.scanRows(reader, table, prefix, Keys.getPrefixEnd(prefix), false)));
  }

  public long findLastChangeTime(String memberId) {
    return ChartHandle.open(reader, memberId).findLastChangeTime();
  }

  /** Passes the member's timeline to {@code visitor}, which must not keep it. */
  public void visitTimeline(String memberId, Environment environment, Consumer<Timeline> visitor) {
    ChartHandle chart = ChartHandle.open(reader, memberId);
    ChartMemory.EVALUATIONS.runAction(
        chart.estimateHeapBytes(),
        () ->
            visitor.accept(
                Timeline.of(
                    narrowChart(memberId, chart.loadChart(), environment),
                    Long.MAX_VALUE,
                    environment.engineVersion())));
  }

  /** Appends to the chart of a member that is suspended or not enrolled. */
  public void appendMarkers(
      String memberId, List<Fact> markers, boolean isEnrolled, WriteContext context) {
    if (!markers.isEmpty()) {
      ChartBlock block = ChartBlock.newBuilder().addAllFacts(markers).build();
      appendUnchecked(
          RoutedFacts.encodeHolderFacts(memberId, block, context.environment()),
          isEnrolled,
          context);
    }
  }

  /** Reads and parses nothing. A later append compacts the chart and enforces its limits. */
  private void appendUnchecked(HolderFacts group, boolean notifiesListener, WriteContext context) {
    context
        .writer()
        .append(
            Table.CHARTS,
            Keys.encode(group.getHolder()),
            RoutedFacts.encodeChartSuffix(group, context.systemTime()));
    if (notifiesListener) {
      appendListener.recordFacts(
          group.toBuilder().setRelevant(true).setSetBits(SetBits.ALL).build(),
          false,
          true,
          context);
    }
  }

  /** Returns the facts that the chart refused. */
  private List<Fact> appendFacts(HolderFacts group, boolean isMoved, WriteContext context) {
    String holder = group.getHolder();
    byte[] suffix = RoutedFacts.encodeChartSuffix(group, context.systemTime());
    var appended = ChartWriter.Appended.WHOLE;
    boolean isBlind = false;
    if (!context.environment().isEnabled(EngineFeature.SEGMENTED_CHARTS)) {
      context.writer().append(Table.LEGACY_CHARTS, Keys.encode(holder), suffix);
    } else if (isMoved) {
      appended =
          new ChartWriter.Appended(
              chartWriter.appendMoved(holder, context.systemTime(), suffix, context.writer()),
              false);
    } else {
      isBlind = !chartWriter.isAppendChecked(holder, context.systemTime(), suffix.length);
      appended =
          chartWriter.appendArrivals(
              holder,
              context.systemTime(),
              suffix,
              context.environment().engineVersion(),
              () -> scanCitedRecordIds(holder).iterator(),
              sourceId -> hasRecordDirectory(sourceId, context.environment()),
              context.writer());
    }

    // Every rule reads the marker that replaces refused facts, and any may have read archived ones.
    appendListener.recordFacts(
        appended.equals(ChartWriter.Appended.WHOLE)
            ? group
            : group.toBuilder().setRelevant(true).setSetBits(SetBits.ALL).build(),
        false,
        isBlind,
        context);
    return appended.refused();
  }

  /** Only the directory tells a gateway that an archived fact supersedes a late row. */
  private static boolean hasRecordDirectory(String sourceId, Environment environment) {
    Source source = environment.sources().get(sourceId);
    return source != null && source.getKind() != Source.Kind.CLAIMS;
  }

  /**
   * Counts the rows that the slice's appends refused. Apply cannot read its own writes, so call it
   * once.
   */
  public void writeRefusalCounts(WriteContext context) {
    Multiset<String> sourceIds = chartWriter.drainRefusedSourceIds();
    if (context.environment().isEnabled(EngineFeature.REFUSAL_COUNTS)) {
      sourceIds.forEachEntry((sourceId, rowCount) ->
          RefusalCounts.put(
              RefusalCounts.addRows(
                  new RefusalCounts(reader).get(sourceId), rowCount, context.systemTime()),
              context.writer()));
    }
  }
}
