package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.chart.ChartStore;
import com.cireda.ledger.engine.chart.RuleChart;
import com.cireda.ledger.engine.chart.TimelineChart;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.member.PendingMembers;
import com.cireda.ledger.engine.reviews.UnreadEvidence;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.engine.writes.FeedIndexer;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Recomputation;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Brings members' recommendations up to date. */
public final class Evaluator {
  private final MemberStore store;
  private final ChartStore charts;
  private final PendingMembers pending;
  private final DueMemberScanner scanner;
  private @Nullable EvaluationRows listener;

  public Evaluator(
      MemberStore store, ChartStore charts, PendingMembers pending, DueMemberScanner scanner) {

    this.store = store;
    this.charts = charts;
    this.pending = pending;
    this.scanner = scanner;
  }

  /**
   * Returns an evaluator of one member that also passes the rows that it writes to {@code rows}.
   */
  public Evaluator withListener(EvaluationRows rows) {
    var copy = new Evaluator(store, charts, pending, scanner);
    copy.listener = rows;
    return copy;
  }

  public ChartStore getCharts() {
    return charts;
  }

  /** Writes an evaluation of all of the member's facts, and returns the new state. */
  public MemberState writeEvaluation(
      String memberId, EvaluationResult result, Freshness freshness, ApplyContext context) {
    pending.remove(memberId, context.writer());
    return writeResult(memberId, result, freshness, context);
  }

  /** Applies the memo of {@code recomputation} if it is current, and otherwise evaluates. */
  public void applyRecomputation(Recomputation recomputation, ApplyContext context) {
    String memberId = recomputation.getMemberId();
    store.getHeads().clearPendingMark(Keys.encode(memberId));
    if (!context.isSuspended(memberId) && isCurrent(memberId, recomputation, context)) {
      MemberState state = writeMemo(memberId, recomputation, context);
      if (state != null) {
        store.putState(memberId, state, context);
      }
      return;
    }
    MemberStore.Head head = store.getHead(memberId);
    if (head != null) {
      MemberState state = refreshMember(head, context).state();
      if (!state.equals(head.state())) {
        store.putState(memberId, state, context);
      }
    } else if (context.environment().isEnabled(EngineFeature.LOST_MEMBER_RECOMPUTATION)) {
      // The chart of a member that a restore lost can have the markers of its findings.
      pending.remove(memberId, context.writer());
    }
  }

  /** Returns the state of an enrolled member after bringing it up to date. */
  public MemberState refreshState(String memberId, ApplyContext context) {
    return refreshMember(Objects.requireNonNull(store.getHead(memberId)), context).state();
  }

  /** Whether {@link #refreshState} would evaluate the member. */
  public boolean isOutdated(String memberId, ApplyContext context) {
    MemberStore.Head head = Objects.requireNonNull(store.getHead(memberId));
    return pending.contains(memberId)
        || !Triggers.listWithoutFacts(
                head.state().getEvaluation(),
                context.environment(),
                context.getFreshness(head.member()))
            .isEmpty();
  }

  private boolean isCurrent(String memberId, Recomputation memo, ApplyContext context) {
    return context.systemTime() < memo.getValidUntil()
        && context.environment().rulesActivatedAt() == memo.getRulesActivatedAt()
        && computeFreshness(memo, context).behindKindBits() == memo.getBehindKinds()
        && isUnchangedSince(memberId, memo.getPreparedAt());
  }

  /** The answer follows from stored rows, so all replicas agree; the heads only save reads. */
  private boolean isUnchangedSince(String memberId, long systemTime) {
    byte[] memberKey = Keys.encode(memberId);
    return store.getHeads().isUnchangedSince(memberKey, systemTime)
        || (store.readHead(memberKey).latest().systemTime() <= systemTime
            && charts.findLastChangeTime(memberId) <= systemTime);
  }

  /** Returns the member's new state, or null if its last evaluation still holds. */
  private @Nullable MemberState writeMemo(
      String memberId, Recomputation memo, ApplyContext context) {
    pending.remove(memberId, context.writer());
    return memo.hasResult()
        ? writeResult(memberId, memo.getResult(), computeFreshness(memo, context), context)
        : null;
  }

  private static Freshness computeFreshness(Recomputation memo, ApplyContext context) {
    return Freshness.of(context.environment(), memo.getIdentifiersList(), context.systemTime());
  }

  /** Evaluates the member if it is out of date; otherwise returns {@code head} itself. */
  private MemberStore.Head refreshMember(MemberStore.Head head, ApplyContext context) {
    return evaluateUnlessSuspended(head, context, () -> evaluateIfOutOfDate(head, context));
  }

  private MemberStore.Head evaluateUnlessSuspended(
      MemberStore.Head head, ApplyContext context, Supplier<MemberStore.Head> evaluation) {
    String memberId = head.member().getMemberId();
    if (context.isSuspended(memberId)) {
      return new MemberStore.Head(head.member(), writeSuspendedState(head, context));
    }
    try {
      return evaluation.get();
    } catch (RuntimeException | StackOverflowError | AssertionError e) {
      throw context.attributeFailure(memberId, e);
    }
  }

  /**
   * Withdraws all recommendations and leaves every rule unassessed, without reading the chart. The
   * evaluation keeps its time, so the next one reviews the corrections since then.
   */
  private MemberState writeSuspendedState(MemberStore.Head head, ApplyContext context) {
    Member member = head.member();
    pending.remove(member.getMemberId(), context.writer());
    MemberState.Builder state =
        head.state().toBuilder().setIdentityVersion(member.getIdentityVersion());
    state.getRecommendationsBuilderList().stream()
        .filter(recommendation -> !recommendation.hasWithdrawal())
        .forEach(
            recommendation -> recommendation.getWithdrawalBuilder().addCauses(Cause.SUSPENSION));
    List<Rule> rules =
        member.getMergedInto().isEmpty() ? context.environment().rules().getRules() : List.of();
    state.setEvaluation(
        Evaluation.newBuilder()
            .setSystemTime(head.state().getEvaluation().getSystemTime())
            .setHasUnreadEvidence(true)
            .setRulesActivatedAt(Triggers.SUSPENDED_ACTIVATION_TIME)
            .addAllIndeterminateRuleIds(rules.stream().map(Rule::id).toList()));
    return state.build().equals(head.state())
        ? head.state()
        : writeResult(
            member.getMemberId(),
            EvaluationResult.newBuilder().setState(state).build(),
            context.getFreshness(member),
            context);
  }

  private MemberStore.Head evaluateIfOutOfDate(MemberStore.Head head, ApplyContext context) {
    String memberId = head.member().getMemberId();
    Evaluation evaluation = head.state().getEvaluation();
    Freshness freshness = context.getFreshness(head.member());
    if (!pending.remove(memberId, context.writer())
        && Triggers.listWithoutFacts(evaluation, context.environment(), freshness).isEmpty()) {
      return head;
    }
    return Objects.requireNonNullElse(
        charts.evaluateChanges(
            memberId,
            evaluation,
            context.environment(),
            freshness,
            input ->
                evaluateMember(
                    head, input.chart(), input.causes(), UnaryOperator.identity(), context)),
        head);
  }

  /**
   * Evaluates a member whose profile or links changed in this entry, by which it inherits {@code
   * imports}.
   */
  public MemberStore.Head evaluateChanged(
      MemberStore.Head head,
      Timeline timeline,
      Imports imports,
      Cause cause,
      ApplyContext context) {
    return evaluateUnlessSuspended(
        head, context, () -> evaluateTimeline(head, timeline, imports, cause, context));
  }

  private MemberStore.Head evaluateTimeline(
      MemberStore.Head head,
      Timeline timeline,
      Imports imports,
      Cause cause,
      ApplyContext context) {
    pending.remove(head.member().getMemberId(), context.writer());
    // The store does not show this entry's writes yet.
    boolean inheritsUnreadEvidence =
        context.environment().isEnabled(EngineFeature.UNREAD_EVIDENCE)
            && imports.actions().stream()
                .anyMatch(action ->
                    UnreadEvidence.containsUnread(
                        action.getSupportingList(), timeline, context.environment()));
    return evaluateMember(
        head,
        new TimelineChart(timeline, context.environment().rules()),
        EnumSet.of(cause),
        result -> {
          EvaluationResult.Builder amended = result.toBuilder();
          InheritedWaits.applyWaits(imports.waitingVersions(), amended);
          if (inheritsUnreadEvidence) {
            amended.getStateBuilder().getEvaluationBuilder().setHasUnreadEvidence(true);
          }
          return amended.build();
        },
        context);
  }

  /**
   * Raises the reviews that an evaluation of the member would, and writes nothing else. A suspended
   * member gets one review for all of its actions instead.
   */
  public void collectReviews(MemberStore.Head head, Timeline timeline, ApplyContext context) {
    String memberId = head.member().getMemberId();
    if (context.environment().isEnabled(EngineFeature.SUSPENDED_MEMBER_REVIEWS)
        && context.isSuspended(memberId)) {
      context.reviews().addIncompleteScan(memberId);
      return;
    }
    try {
      reviewRetractions(head, timeline, context);
    } catch (RuntimeException | StackOverflowError | AssertionError e) {
      throw context.attributeFailure(memberId, e);
    }
  }

  private void reviewRetractions(MemberStore.Head head, Timeline timeline, ApplyContext context) {
    Freshness freshness = context.getFreshness(head.member());
    var chart = new TimelineChart(timeline, context.environment().rules());
    EvaluationResult result =
        new MemberEvaluation(context.environment(), freshness, store, head, chart, Set.of())
            .evaluateAll();
    context.reviews().addAfterRetractions(head, result.getState(), timeline);
  }

  private MemberStore.Head evaluateMember(
      MemberStore.Head head,
      RuleChart chart,
      Set<Cause> causes,
      UnaryOperator<EvaluationResult> addInheritance,
      ApplyContext context) {
    Freshness freshness = context.getFreshness(head.member());
    EvaluationResult result =
        new MemberEvaluation(context.environment(), freshness, store, head, chart, causes)
            .evaluateChanges(() -> store.readEvaluation(head.member().getMemberId()));
    context.reviews().addAfterRetractions(head, result.getState(), chart.getTimeline());
    MemberState state =
        writeResult(head.member().getMemberId(), addInheritance.apply(result), freshness, context);
    return new MemberStore.Head(head.member(), state);
  }

  /** Stamps {@code result} with the entry's time and watermarks, and returns the new state. */
  private MemberState writeResult(
      String memberId, EvaluationResult result, Freshness freshness, ApplyContext context) {
    for (RecommendationVersion version : result.getVersionsList()) {
      writeVersion(version, freshness, context);
    }
    var state = result.getState().toBuilder();
    for (int i = 0; i < state.getRecommendationsCount(); i++) {
      RecommendationState recommendation = state.getRecommendations(i);
      if (recommendation.hasWithdrawal() && recommendation.getWithdrawal().getSystemTime() == 0) {
        var withdrawal =
            recommendation.getWithdrawal().toBuilder().setSystemTime(context.systemTime()).build();
        state.setRecommendations(i, recommendation.toBuilder().setWithdrawal(withdrawal));
        byte[] key =
            Keys.encodeVersion(memberId, recommendation.getRuleId(), recommendation.getVersion());
        context.writer().put(Table.WITHDRAWALS, key, withdrawal.toByteArray());
      }
    }
    Evaluation evaluation =
        context.isSuspended(memberId)
            ? state.getEvaluation()
            : state.getEvaluation().toBuilder().setSystemTime(context.systemTime()).build();
    context.writer().put(Table.EVALUATIONS, Keys.encode(memberId), evaluation.toByteArray());
    if (listener != null) {
      listener.recordWrites(result.getVersionsList(), evaluation);
    }
    if (state.getRecommendationsCount() > 0
        && context.writer() instanceof FeedIndexer feed
        && !(EngineFeature.CONTINUED_WAITS.isEnabledIn(feed.engineVersion())
            ? state.getIsListedByWait()
            : state.getIsInFeed())) {
      announceStanding(memberId, result, feed);
      state
          .setIsInFeed(true)
          .setIsListedByWait(EngineFeature.CONTINUED_WAITS.isEnabledIn(feed.engineVersion()));
    }
    scanner.recordEvaluation(memberId, evaluation);
    pending.recordEvaluation(memberId, evaluation);
    if (context.environment().isEnabled(EngineFeature.UNDERMINED_TIME)
        && context.reviews().hasUndermined(memberId)) {
      state.setUnderminedAt(context.systemTime());
    }
    return state
        .setEvaluation(
            evaluation.toBuilder()
                .clearRelevantRecordBits()
                .clearWideRecordBits()
                .clearRuleDependencies())
        .build();
  }

  /** Indexes the versions of {@code result} that are older than the feed. */
  private void announceStanding(String memberId, EvaluationResult result, FeedIndexer feed) {
    for (RecommendationState item : result.getState().getRecommendationsList()) {
      if (item.hasWithdrawal()) {
        continue;
      }
      Optional<RecommendationVersion> issued =
          result.getVersionsList().stream()
              .filter(version -> version.getRuleId().equals(item.getRuleId()))
              .findFirst();
      if (issued.isEmpty() && !result.getState().getIsInFeed()) {
        feed.putStanding(memberId, item);
      }
      int earlierNumber =
          issued.map(RecommendationVersion::getFirstWaitingVersion).orElse(item.getVersion());
      if (earlierNumber != 0 && EngineFeature.CONTINUED_WAITS.isEnabledIn(feed.engineVersion())) {
        RecommendationVersion earlier =
            store.getVersion(memberId, item.toBuilder().setVersion(earlierNumber).build());
        FeedKey key =
            FeedKey.ofVersion(
                earlier.getSystemTime(), VersionId.of(earlier), earlier.getSeverityValue());
        if (!store.isInFeed(key)) {
          feed.putEarlierKey(key);
        }
      }
    }
  }

  private static void writeVersion(
      RecommendationVersion version, Freshness freshness, ApplyContext context) {
    Rule rule =
        context.environment().rules().getRules().stream()
            .filter(candidate -> candidate.id().equals(version.getRuleId()))
            .findFirst()
            .orElseThrow();
    var stamped = version.toBuilder().setSystemTime(context.systemTime());
    for (Source source : freshness.listSources(rule.neededKinds())) {
      var watermark = stamped.addWatermarksBuilder().setSourceId(source.getSourceId());
      if (source.hasWatermark()) {
        watermark.setTime(source.getWatermark());
      }
    }
    byte[] key = Keys.encodeVersion(version.getMemberId(), rule.id(), version.getVersion());
    context.writer().put(Table.VERSIONS, key, stamped.build().toByteArray());
    if (version.getSeverity() == Severity.CRITICAL) {
      ListIndex.putNews(version.getMemberId(), context);
    }
  }
}
