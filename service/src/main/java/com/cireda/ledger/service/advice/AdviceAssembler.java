package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.Staleness;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Joins stored member states with the freshness of one system time. For one thread. */
public final class AdviceAssembler {
  private record RuleFlags(Freshness freshness, Staleness member, Map<String, Staleness> byRule) {}

  /** All that the flags depend on within one snapshot. */
  private record FlagsKey(List<String> linkedSourceIds, boolean pending) {}

  private static final int CHART_BATCH_SIZE = 8;
  private static final Comparator<RecommendationView> MOST_SEVERE_FIRST =
      Comparator.comparingInt(view -> -view.state().severity());

  private final Snapshot snapshot;
  private final Environment environment;
  private final boolean omitsTitles;
  private final Set<Source.Kind> neededKinds = EnumSet.noneOf(Source.Kind.class);

  /** Most members of one sync have the same sources, and share these. */
  private final Map<FlagsKey, RuleFlags> flagsByKey = new HashMap<>();

  private final Set<String> linkedScopeSourceIds = new HashSet<>();

  public AdviceAssembler(Snapshot snapshot) {
    this.snapshot = snapshot;
    environment = snapshot.getEnvironment();
    omitsTitles = snapshot.catalog().getEnvironments().hasFirstReleaseForm(snapshot.asOf());
    environment.rules().getRules().forEach(rule -> neededKinds.addAll(rule.neededKinds()));
    for (Source source : environment.sources().values()) {
      if (source.getScope() != Source.Scope.ALL) {
        linkedScopeSourceIds.add(source.getSourceId());
      }
    }
  }

  public static List<VersionId> listStandingIds(String memberId, MemberState state) {
    var ids = new ArrayList<VersionId>(state.getRecommendationsCount());
    for (RecommendationState recommendation : state.getRecommendationsList()) {
      if (!recommendation.hasWithdrawal()) {
        ids.add(VersionId.of(memberId, recommendation));
      }
    }
    return ids;
  }

  /** The flags of one member's recommendations. */
  public interface RuleStaleness {
    Staleness getStaleness(String ruleId);
  }

  /** Returns, by member id, the flags that each member's own read has. */
  public Map<String, RuleStaleness> readStaleness(
      List<String> memberIds, Function<String, MemberState> states) {
    var stalenessByMember = new HashMap<String, RuleStaleness>();
    for (List<String> batch : Lists.partition(memberIds, CHART_BATCH_SIZE)) {
      Iterator<List<Row>> charts =
          snapshot
              .readRows(
                  batch.stream()
                      .map(id -> snapshot.planChartRead(id, ChartMemory.SMALL_CHART_HEAP_BYTES))
                      .toList())
              .iterator();
      for (String memberId : batch) {
        Member member = snapshot.getMember(memberId);
        List<Row> chart = charts.next();
        RuleFlags flags =
            getFlags(
                member,
                isPending(
                    member,
                    states.apply(memberId),
                    check -> snapshot.decodeChart(memberId, chart, check)));
        stalenessByMember.put(
            memberId, ruleId -> flags.byRule().getOrDefault(ruleId, flags.member()));
      }
      if (stalenessByMember.size() < memberIds.size()) {
        snapshot.cluster().releaseMemory();
      }
    }
    return stalenessByMember;
  }

  /**
   * Whether the last evaluation is outdated. {@code chartReader} applies a check to the member's
   * chart.
   */
  public boolean isPending(
      Member member, MemberState state, Predicate<Function<StoredChart, Boolean>> chartReader) {
    Freshness freshness = Freshness.of(environment, member.getIdentifiersList(), snapshot.asOf());
    return !Triggers.listWithoutFacts(state.getEvaluation(), environment, freshness).isEmpty()
        || chartReader.test(chart ->
            Triggers.isOutOfDate(
                state.getEvaluation(), environment, freshness, chart, snapshot.asOf()));
  }

  /** Judges every source that a rule needs, whichever members it covers. */
  public Staleness judgeAllSources() {
    return Staleness.of(
        new Freshness(List.copyOf(environment.sources().values()), snapshot.asOf(), 0),
        neededKinds,
        false);
  }

  /** A package is never pending: its own entry evaluated the member. */
  public PackageView assemblePackage(
      String memberId,
      FlatEvent event,
      String clinicianId,
      Map<VersionId, RecommendationVersion> versions) {
    Member profile =
        snapshot
            .catalog()
            .getDirectory()
            .getProfile(memberId, snapshot.asOf(), linkedScopeSourceIds);
    Advice advice =
        assembleAdvice(
            Objects.requireNonNull(profile),
            Objects.requireNonNull(event.state()),
            false,
            versions);
    return new PackageView(
        event.parsePackage(),
        event.deviceId().decodeText(),
        environment.isEnabled(EngineFeature.RECORDED_CLINICIANS) ? clinicianId : "",
        advice);
  }

  public Advice assembleAdvice(
      Member member,
      FlatState state,
      boolean pending,
      Map<VersionId, RecommendationVersion> versions) {
    RuleFlags flags = getFlags(member, pending);
    Evaluation evaluation = state.parseEvaluation();
    var cannotAssess = new ArrayList<Advice.CannotAssess>();
    List<UnknownRecords.Item> unlinked = UnlinkedRecords.listRecords(snapshot, member);
    boolean isAssessed =
        unlinked.isEmpty()
            && !flags.member().isSourceBehind()
            && !evaluation.hasUnknown()
            && evaluation.getIndeterminateRuleIdsCount() == 0;
    for (Rule rule : isAssessed ? List.<Rule>of() : environment.rules().getRules()) {
      Staleness staleness = flags.byRule().getOrDefault(rule.id(), flags.member());
      var records =
          UnknownRecordTable.getExcerpt(evaluation.getUnknown(), rule.id())
              .prependRecords(unlinked);
      boolean indeterminate =
          records.recordCount() > 0 || evaluation.getIndeterminateRuleIdsList().contains(rule.id());
      if (indeterminate || staleness.isSourceBehind()) {
        cannotAssess.add(
            new Advice.CannotAssess(
                rule.id(), omitsTitles ? "" : rule.title(), staleness, indeterminate, records));
      }
    }
    var recommendations = new ArrayList<RecommendationView>();
    for (FlatRecommendation standing : state.recommendations()) {
      if (standing.withdrawal() == null) {
        var id = new VersionId(member.getMemberId(), standing.ruleId(), standing.version());
        recommendations.add(
            new RecommendationView(
                id,
                versions.get(id),
                standing,
                RecommendationView.Disposition.of(standing.decision(), snapshot.asOf()),
                // A rule that was just removed has no entry; its recommendation is pending.
                flags.byRule().getOrDefault(standing.ruleId(), flags.member())));
      }
    }
    recommendations.sort(MOST_SEVERE_FIRST);
    OptionalLong reassessAt =
        evaluation.hasDueAt() ? OptionalLong.of(evaluation.getDueAt()) : OptionalLong.empty();
    // An answer as of an earlier engine version did not name the survivor.
    return new Advice(
        !environment.isEnabled(EngineFeature.MERGED_MEMBER_ADVICE)
            ? member.toBuilder().clearMergedInto().build()
            : member,
        flags.freshness(),
        flags.member(),
        reassessAt,
        cannotAssess,
        recommendations);
  }

  private RuleFlags getFlags(Member member, boolean pending) {
    List<String> linkedIds =
        linkedScopeSourceIds.isEmpty()
            ? List.of()
            : member.getIdentifiersList().stream()
                .map(Identifier::getSourceId)
                .filter(linkedScopeSourceIds::contains)
                .toList();
    return flagsByKey.computeIfAbsent(
        new FlagsKey(linkedIds, pending), _ -> computeFlags(member, pending));
  }

  private RuleFlags computeFlags(Member member, boolean pending) {
    Freshness freshness = Freshness.of(environment, member.getIdentifiersList(), snapshot.asOf());
    // Equal flags become one object, which a reply renders once.
    var distinct = new HashMap<Staleness, Staleness>();
    var byKinds = new HashMap<List<Source.Kind>, Staleness>();
    Function<List<Source.Kind>, Staleness> judgeKinds =
        kinds ->
            byKinds.computeIfAbsent(
                kinds,
                _ ->
                    distinct.computeIfAbsent(
                        Staleness.of(freshness, kinds, pending), Function.identity()));
    var byRule = new HashMap<String, Staleness>();
    for (Rule rule : environment.rules().getRules()) {
      byRule.put(rule.id(), judgeKinds.apply(rule.neededKinds()));
    }
    return new RuleFlags(freshness, judgeKinds.apply(List.copyOf(neededKinds)), byRule);
  }
}
