package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.timeline.ChartChanges;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Why an evaluation is out of date. Apply and as-of reads share this definition. */
public final class Triggers {
  /** Marks a suspended member's evaluation, which is out of date under any rules. */
  public static final long SUSPENDED_ACTIVATION_TIME = Long.MAX_VALUE;

  private Triggers() {}

  /** Returns the causes other than facts, which need no chart. */
  public static Set<Cause> listWithoutFacts(
      Evaluation evaluation, Environment environment, Freshness freshness) {
    return listWithoutFacts(
        evaluation.hasDueAt() ? evaluation.getDueAt() : Long.MAX_VALUE,
        evaluation.getRulesActivatedAt(),
        evaluation.getBehindKinds(),
        environment,
        freshness);
  }

  /** The same for a serialized {@link Evaluation}. */
  public static Set<Cause> listWithoutFacts(
      ByteSpan evaluation, Environment environment, Freshness freshness) {
    long dueAt = Long.MAX_VALUE;
    long rulesActivatedAt = 0;
    int behindKinds = 0;
    for (var fields = new WireReader(evaluation); fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case Evaluation.DUE_AT_FIELD_NUMBER -> dueAt = fields.getSignedVarint();
        case Evaluation.RULES_ACTIVATED_AT_FIELD_NUMBER -> rulesActivatedAt = fields.getVarint();
        case Evaluation.BEHIND_KINDS_FIELD_NUMBER -> behindKinds = (int) fields.getVarint();
        default -> {}
      }
    }
    return listWithoutFacts(dueAt, rulesActivatedAt, behindKinds, environment, freshness);
  }

  private static Set<Cause> listWithoutFacts(
      long dueAt,
      long rulesActivatedAt,
      int behindKinds,
      Environment environment,
      Freshness freshness) {
    var causes = EnumSet.noneOf(Cause.class);
    if (dueAt <= freshness.systemTime()) {
      causes.add(Cause.TIME);
    }
    if (rulesActivatedAt != environment.rulesActivatedAt()) {
      causes.add(Cause.RULES);
    }
    // A source falling behind changes no conclusion, so only recovery counts.
    if ((behindKinds & ~freshness.behindKindBits()) != 0) {
      causes.add(Cause.SOURCE_RECOVERY);
    }
    return causes;
  }

  /** What an evaluation needs: why it is due, and the chart. */
  public record Input(Set<Cause> causes, RuleChart chart) {}

  /**
   * Narrows a streamed chart to the records that an evaluation reads. Engine version 1 evaluated
   * any number of them, and a replay must decide as it did.
   */
  public static StoredChart narrowChart(
      StoredChart chart, long chartTime, Environment environment, Iterable<String> citedRecordIds) {
    StoredChart narrowed =
        chart.narrowToRecords(citedRecordIds, 0, chartTime, environment.rules()::isRelevant);
    if (environment.isEnabled(EngineFeature.TRUNCATED_CHARTS)) {
      return narrowed.loadWithinLimits(fact -> findReserveGroup(fact, environment.rules()));
    }
    return environment.isEnabled(EngineFeature.SEGMENTED_CHARTS)
        ? narrowed.loadWithinLimits()
        : narrowed;
  }

  /** Groups facts by their first value set. Prefix retractions and all others have a group each. */
  private static int findReserveGroup(Fact fact, RuleBundle rules) {
    return fact.getPrefix()
        ? -1
        : Long.numberOfTrailingZeros(rules.isRelevant(fact) ? rules.computeSetBits(fact) : 0);
  }

  /** As {@link #findChanges}, in bounded memory for a chart of any size. */
  public static boolean isOutOfDate(
      Evaluation evaluation,
      Environment environment,
      Freshness freshness,
      StoredChart chart,
      long chartTime) {
    if (evaluation.getRulesActivatedAt() == SUSPENDED_ACTIVATION_TIME) {
      return true;
    }
    if (chart.isStreamed()
        && isSurelyCurrent(evaluation, environment, freshness, chart, chartTime)) {
      return false;
    }
    if (!chart.isStreamed() || environment.isEnabled(EngineFeature.READ_SETS)) {
      StoredChart narrowed = narrowChart(chart, chartTime, environment, List.of());
      return findChanges(evaluation, environment, freshness, narrowed, chartTime) != null;
    }
    return !listWithoutFacts(evaluation, environment, freshness).isEmpty()
        || haveFactsChanged(
            evaluation,
            environment,
            0,
            new ChartRecords(chart, environment.engineVersion())
                .iterateRecords(chartTime)
                .transformAndConcat(RecordHistory::listEffective)
                .filter(environment.rules()::isRelevant));
  }

  /** Returns null if {@code evaluation} is current for {@code chart} as of {@code chartTime}. */
  public static @Nullable Input findChanges(
      Evaluation evaluation,
      Environment environment,
      Freshness freshness,
      StoredChart chart,
      long chartTime) {
    if (isSurelyCurrent(evaluation, environment, freshness, chart, chartTime)) {
      return null;
    }
    return findChanges(
        evaluation,
        environment,
        freshness,
        new RelevantChart(chart, chartTime, environment, needsAllRecords(evaluation, environment)));
  }

  private static boolean isSurelyCurrent(
      Evaluation evaluation,
      Environment environment,
      Freshness freshness,
      StoredChart chart,
      long chartTime) {
    return listWithoutFacts(evaluation, environment, freshness).isEmpty()
        && !evaluation.getHasUnreadEvidence()
        && !ChartChanges.mayDiffer(
            chart,
            evaluation.getSystemTime(),
            chartTime,
            environment.rules()::isRelevant,
            fact -> isRead(fact, evaluation, environment));
  }

  static @Nullable Input findChanges(
      Evaluation evaluation, Environment environment, Freshness freshness, RelevantChart chart) {
    Set<Cause> causes = listWithoutFacts(evaluation, environment, freshness);
    if (haveFactsChanged(
            evaluation,
            environment,
            chart.getBase().getSettledFactCount(),
            chart.getUnsettledFacts().reversed())
        || (environment.isEnabled(EngineFeature.UNREAD_EVIDENCE)
            && hasUnreadChange(evaluation, environment, chart.getTimeline()))) {
      causes.add(Cause.FACTS);
    }
    return causes.isEmpty() ? null : new Input(causes, chart);
  }

  /**
   * Returns whether a fact that no rule reads may still matter: it contradicts a supporting record,
   * or replaces one that an action relied on under other rules.
   */
  private static boolean hasUnreadChange(
      Evaluation evaluation, Environment environment, Timeline timeline) {
    long evaluatedAt = evaluation.getSystemTime();
    // A row of a truncated chart may replace a cited fact that is not loaded.
    if (evaluation.getHasUnreadEvidence()
        && timeline.getRecords().values().stream()
            .map(history -> history.getRevisions().getLast())
            .anyMatch(fact ->
                fact.getSystemTime() > evaluatedAt
                    && ChartLimits.isTruncated(
                        timeline, fact.getSourceId(), fact.getPatientId()))) {
      return true;
    }
    if (!timeline.mayHaveReplacedSince(evaluatedAt)) {
      return false;
    }
    for (RecordHistory history : timeline.getRecords().values()) {
      if (evaluation.getHasUnreadEvidence() && history.isReplacedSince(evaluatedAt)) {
        return true;
      }
      Fact last = history.getRevisions().getLast();
      if (last.getSystemTime() > evaluatedAt
          && RecordFilters.mayContain(evaluation.getCitedRecordBits(), last.getRecordId())) {
        List<Fact> variants = history.listEffective();
        if (variants.stream()
                .anyMatch(fact ->
                    fact.getSystemTime() <= evaluatedAt && environment.rules().isRelevant(fact))
            && variants.getLast().getSystemTime() > evaluatedAt) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether the next evaluation raises reviews also for records that its rules do not read.
   */
  public static boolean needsAllRecords(Evaluation evaluation, Environment environment) {
    return !environment.isEnabled(EngineFeature.READ_SETS)
        || evaluation.getHasUnreadEvidence()
        || evaluation.getRulesActivatedAt() != environment.rulesActivatedAt();
  }

  /**
   * Returns whether a fact that {@code evaluation} saw is no longer effective, or a later one can
   * change it. A fact becomes effective only by arriving, so the earlier ones are unchanged exactly
   * when their count is.
   */
  private static boolean haveFactsChanged(
      Evaluation evaluation,
      Environment environment,
      int settledCount,
      Iterable<Fact> relevantFacts) {
    int earlierCount = settledCount;
    for (Fact fact : relevantFacts) {
      if (fact.getSystemTime() <= evaluation.getSystemTime()) {
        earlierCount++;
      } else if (isRead(fact, evaluation, environment)) {
        return true;
      }
    }
    return earlierCount != evaluation.getRelevantFactCount();
  }

  /** Returns whether {@code evaluation} might have read the relevant {@code fact}. */
  private static boolean isRead(Fact fact, Evaluation evaluation, Environment environment) {
    return evaluation.getReadSetBits() == 0
        || evaluation.getRulesActivatedAt() != environment.rulesActivatedAt()
        || (environment.rules().computeSetBits(fact) & evaluation.getReadSetBits()) != 0
        || (RecordFilters.mayContain(evaluation.getCitedRecordBits(), fact.getRecordId())
            && !isNewFinding(fact, environment));
  }

  /** A finding's record id names its action, so it is no variant of a cited record. */
  private static boolean isNewFinding(Fact fact, Environment environment) {
    return environment.isEnabled(EngineFeature.BLIND_FINDINGS)
        && fact.getSourceId().equals(Findings.SOURCE_ID);
  }

  /**
   * Whether {@code findings}, which are all new records, need an evaluation in the entry of {@code
   * systemTime}. {@code evaluation} must be current without them.
   */
  public static boolean needsEvaluation(
      HolderFacts findings, Evaluation evaluation, long systemTime) {
    // An evaluation of the same entry must count them, since they do not follow it.
    return findings.getRelevant()
        && (evaluation.getReadSetBits() == 0
            || (findings.getSetBits() & evaluation.getReadSetBits()) != 0
            || evaluation.getSystemTime() == systemTime);
  }
}
