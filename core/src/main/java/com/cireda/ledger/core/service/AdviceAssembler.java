package com.cireda.ledger.core.service;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Evaluation;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.Source;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.rules.Rule;
import com.cireda.ledger.core.rules.UnknownRecordTable;
import com.cireda.ledger.core.view.Advice;
import com.cireda.ledger.core.view.PackageView;
import com.cireda.ledger.core.view.RecommendationView;
import com.cireda.ledger.core.view.Staleness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Joins stored member states with the freshness of one system time. For one thread. */
final class AdviceAssembler {
  private record RuleFlags(Freshness freshness, Staleness member, Map<String, Staleness> byRule) {}

  private final Snapshot snapshot;
  private final Environment environment;
  private final Set<Source.Kind> neededKinds = EnumSet.noneOf(Source.Kind.class);

  /** Most members of one sync have the same sources, and share these. */
  private @Nullable RuleFlags lastFlags;

  AdviceAssembler(Snapshot snapshot) {
    this.snapshot = snapshot;
    environment = snapshot.getEnvironment();
    environment.rules().getRules().forEach(rule -> neededKinds.addAll(rule.neededKinds()));
  }

  static List<VersionId> listStandingIds(String memberId, MemberState state) {
    var ids = new ArrayList<VersionId>(state.getRecommendationsCount());
    for (RecommendationState recommendation : state.getRecommendationsList()) {
      if (!recommendation.hasWithdrawal()) {
        ids.add(VersionId.of(memberId, recommendation));
      }
    }
    return ids;
  }

  /** A package is never pending: its own entry evaluated the member. */
  PackageView assemblePackage(
      String memberId,
      MemberEvent event,
      String clinicianId,
      Map<VersionId, RecommendationVersion> versions) {
    Advice advice = assembleAdvice(snapshot.getMember(memberId), event.getState(), false, versions);
    return new PackageView(
        event.getIssuedPackage(),
        event.getDeviceId(),
        environment.engineVersion() > 1 ? clinicianId : "",
        advice);
  }

  Advice assembleAdvice(
      Member member,
      MemberState state,
      boolean pending,
      Map<VersionId, RecommendationVersion> versions) {
    Freshness freshness = Freshness.of(environment, member.getIdentifiersList(), snapshot.asOf());
    RuleFlags flags = getFlags(freshness, pending);
    Evaluation evaluation = state.getEvaluation();
    var cannotAssess = new ArrayList<Advice.CannotAssess>();
    for (Rule rule : environment.rules().getRules()) {
      Staleness staleness = flags.byRule().getOrDefault(rule.id(), flags.member());
      var records = UnknownRecordTable.getExcerpt(evaluation.getUnknown(), rule.id());
      boolean indeterminate =
          records.recordCount() > 0 || evaluation.getIndeterminateRuleIdsList().contains(rule.id());
      if (indeterminate || staleness.isSourceBehind()) {
        cannotAssess.add(
            new Advice.CannotAssess(rule.id(), rule.title(), staleness, indeterminate, records));
      }
    }
    var recommendations = new ArrayList<RecommendationView>();
    for (RecommendationState standing : state.getRecommendationsList()) {
      if (!standing.hasWithdrawal()) {
        VersionId id = VersionId.of(member.getMemberId(), standing);
        recommendations.add(
            new RecommendationView(
                id,
                versions.get(id),
                standing,
                RecommendationView.Disposition.of(standing.getDecision(), snapshot.asOf()),
                // A rule that was just removed has no entry; its recommendation is pending.
                flags.byRule().getOrDefault(standing.getRuleId(), flags.member())));
      }
    }
    recommendations.sort(Comparator.comparingInt(view -> -view.state().getSeverityValue()));
    OptionalLong reassessAt =
        evaluation.hasDueAt() ? OptionalLong.of(evaluation.getDueAt()) : OptionalLong.empty();
    return new Advice(
        member, flags.freshness(), flags.member(), reassessAt, cannotAssess, recommendations);
  }

  private RuleFlags getFlags(Freshness freshness, boolean pending) {
    if (lastFlags == null
        || lastFlags.member().pendingRecompute() != pending
        || !lastFlags.freshness().equals(freshness)) {
      var byRule = new LinkedHashMap<String, Staleness>();
      for (Rule rule : environment.rules().getRules()) {
        byRule.put(rule.id(), Staleness.of(freshness, rule.neededKinds(), pending));
      }
      lastFlags = new RuleFlags(freshness, Staleness.of(freshness, neededKinds, pending), byRule);
    }
    return lastFlags;
  }
}
