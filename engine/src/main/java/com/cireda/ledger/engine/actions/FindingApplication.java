package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.chart.ChartStore;
import com.cireda.ledger.engine.chart.RuleChart;
import com.cireda.ledger.engine.chart.TimelineChart;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.EvaluationRows;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.evaluation.MemberEvaluation;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.reviews.UnreadEvidence;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.writes.FeedIndexer;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Continuation;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies one sync's actions on one member if they include findings. The findings are decided and
 * stored first. A subclass orders their evaluations against the decisions.
 */
abstract sealed class FindingApplication
    permits StepwiseFindingApplication, LegacyFindingApplication {
  /** The member's next state, and a verdict per citation. */
  record Result(FlatState state, List<Verdict> verdicts) {}

  final MemberStore store;
  final ApplyContext context;
  final DeviceAuthors authors;
  final String memberId;
  final EvaluationRows rows;

  private final String deviceId;
  private final Evaluator evaluator;
  private final ChartStore charts;
  private final FlatMemberSync sync;
  private final FlatEvent latestEvent;
  private @Nullable Freshness freshness;

  FindingApplication(
      MemberStore store,
      Evaluator evaluator,
      Catalog catalog,
      ApplyContext context,
      String deviceId,
      FlatMemberSync sync) {
    this.store = store;
    this.context = context;
    this.deviceId = deviceId;
    this.sync = sync;
    authors = DeviceAuthors.of(catalog, deviceId, context.systemTime());
    memberId = Keys.decodeId(sync.memberKey());
    rows = new EvaluationRows(store, memberId);
    this.evaluator = evaluator.withListener(rows);
    charts = evaluator.getCharts();
    latestEvent = store.readHead(sync.memberKey()).latest();
  }

  /**
   * Adds the facts of {@code findings} to {@code chart}, gives each decision its verdict, and
   * returns the member's next state.
   */
  abstract FlatState applyInOrder(DecidedFindings findings, MemberStore.Head head, RuleChart chart);

  /**
   * @param stored the state of the member's latest event, which may be modified
   * @param earlier the findings, if the apply loop has decided them on that state
   */
  Result applyActions(FlatState stored, boolean mayBeOutdated, @Nullable BlindFindings earlier) {
    FlatState state =
        mayBeOutdated ? FlatState.of(evaluator.refreshState(memberId, context)) : stored;
    Evaluation evaluation = state.parseEvaluation();
    Revalidation revalidation = createRevalidation(state);
    BlindFindings blind =
        earlier != null
            ? earlier
            : FindingRecorder.decideWithoutChart(
                authors, context, deviceId, sync, revalidation, evaluation);
    if (blind == null) {
      return applyWithTimeline(readHead(state), revalidation);
    }
    DecidedFindings findings = blind.decided();
    HolderFacts group = blind.group();
    boolean isWhole = appendFindings(group, findings);
    if (isWhole && !Triggers.needsEvaluation(group, evaluation, context.systemTime())) {
      return new Result(state, revalidation.decideAll(sync.citations()));
    }
    MemberStore.Head head = readHead(state);
    return charts.readRuleChart(
        memberId,
        evaluation,
        context.environment(),
        Iterables.concat(findings.factsByIndex().values()),
        chart -> applyToChart(findings, head, chart));
  }

  private Result applyWithTimeline(MemberStore.Head head, Revalidation revalidation) {
    Environment environment = context.environment();
    var result = new AtomicReference<Result>();
    charts.visitTimeline(
        memberId,
        environment,
        timeline -> {
          DecidedFindings findings =
              new FindingRecorder(authors, context, deviceId, sync, timeline.getRecords().values())
                  .decideFindings(
                      revalidation,
                      head.state().getIdentityVersion(),
                      !head.member().getMergedInto().isEmpty());
          if (environment.isEnabled(EngineFeature.BLIND_FINDINGS)) {
            var _ = appendFindings(findings.encodeFacts(memberId, environment), findings);
          } else if (!findings.factsByIndex().isEmpty()) {
            findings.replaceFacts(charts.appendMoved(memberId, findings.toBlock(), context));
          }
          result.set(
              applyToChart(findings, head, new TimelineChart(timeline, environment.rules())));
        });
    return Objects.requireNonNull(result.get());
  }

  private Result applyToChart(DecidedFindings findings, MemberStore.Head head, RuleChart chart) {
    FlatState state = applyInOrder(findings, head, chart);
    return new Result(state, Arrays.asList(findings.verdicts()).reversed());
  }

  /** Returns false if the chart has refused a fact, whose marker then replaces it. */
  private boolean appendFindings(HolderFacts group, DecidedFindings findings) {
    List<Fact> refused = charts.appendFindings(group, context);
    if (!refused.isEmpty()) {
      findings.replaceFacts(ChartLimits.replaceRefused(findings.toBlock(), refused).build());
    }
    return refused.isEmpty();
  }

  private MemberStore.Head readHead(FlatState state) {
    return new MemberStore.Head(
        Objects.requireNonNull(store.loadProfile(memberId, context.systemTime() - 1)),
        state.toMessage());
  }

  Revalidation createRevalidation(FlatState state) {
    return new Revalidation(
        ByteSpan.ofText(deviceId),
        context,
        state,
        latestEvent,
        time -> store.readEvent(sync.memberKey(), time),
        authors.assignments()::getClinicianId);
  }

  ChartBlock createBlock(List<Fact> facts) {
    return ChartBlock.newBuilder().setSystemTime(context.systemTime()).addAllFacts(facts).build();
  }

  /** Other reviews come from stored events, which lack this sync's decisions. */
  void raiseUnderminedDecisions(DecidedFindings findings) {
    for (DecidedAction action : findings.listUnderminedDecisions(sync, rows)) {
      context
          .reviews()
          .addItems(
              ReviewItems.newBuilder()
                  .setMemberId(memberId)
                  .addItems(
                      ReviewItem.newBuilder()
                          .setCause(ReviewItem.Cause.RETRACTION)
                          .setDeviceId(deviceId)
                          .setActionTime(context.systemTime())
                          .setAction(action))
                  .build());
    }
  }

  MemberEvaluation createEvaluation(MemberStore.Head current, RuleChart chart) {
    MemberStore.Head head = backdateEvaluation(current);
    Environment environment = context.environment();
    return new MemberEvaluation(
        environment,
        getFreshness(head),
        rows::readVersion,
        () -> UnreadEvidence.isCited(store.getReader(), head, chart.getTimeline(), environment),
        head,
        chart,
        Set.of(Cause.FACTS));
  }

  private Freshness getFreshness(MemberStore.Head head) {
    if (freshness == null) {
      freshness = context.getFreshness(head.member());
    }
    return freshness;
  }

  /** Raises the stored actions that this sync's retractions undermine. */
  void raiseUnderminedActions(MemberStore.Head before, EvaluationResult result, RuleChart chart) {
    context
        .reviews()
        .addAfterRetractions(backdateEvaluation(before), result.getState(), chart.getTimeline());
  }

  /** The findings must count as new, even if this entry has evaluated the member without them. */
  private MemberStore.Head backdateEvaluation(MemberStore.Head head) {
    if (head.state().getEvaluation().getSystemTime() < context.systemTime()) {
      return head;
    }
    MemberState.Builder state = head.state().toBuilder();
    state.getEvaluationBuilder().setSystemTime(context.systemTime() - 1);
    return new MemberStore.Head(head.member(), state.build());
  }

  /**
   * Writes {@code result} and returns the new state.
   *
   * @param confirmers by rule id, the clinician for whom its new version continues the standing one
   * @param keepsDecision whether this device's decision on a continued version applies to the next
   */
  MemberState writeEvaluation(
      MemberStore.Head head,
      EvaluationResult result,
      Map<String, String> confirmers,
      Predicate<RecommendationState> keepsDecision) {
    MemberState.Builder next =
        evaluator.writeEvaluation(memberId, result, getFreshness(head), context).toBuilder()
            .clearContinuations();
    for (RecommendationState.Builder item : next.getRecommendationsBuilderList()) {
      RecommendationState before = Recommendations.findStanding(head.state(), item.getRuleId());
      if (before == null || item.hasWithdrawal()) {
        continue;
      }
      Continuation earlier =
          Recommendations.findContinuation(head.state(), item.getRuleId(), before.getVersion());
      String clinicianId = confirmers.get(item.getRuleId());
      if (item.getVersion() == before.getVersion()) {
        Optional.ofNullable(earlier).ifPresent(next::addContinuations);
      } else if (clinicianId != null) {
        next.addContinuationsBuilder()
            .setRuleId(item.getRuleId())
            .setDeviceId(deviceId)
            .setClinicianId(clinicianId)
            .setVersion(item.getVersion())
            .setFirstVersion(
                earlier != null
                        && earlier.getDeviceId().equals(deviceId)
                        && earlier.getClinicianId().equals(clinicianId)
                    ? earlier.getFirstVersion()
                    : before.getVersion());
        if (before.getDecision().getDeviceId().equals(deviceId) && keepsDecision.test(before)) {
          int version = item.getVersion();
          item.clear().mergeFrom(before).setVersion(version);
          ((FeedIndexer) context.writer()).putStanding(memberId, item.build());
        }
      }
    }
    return next.build();
  }
}
