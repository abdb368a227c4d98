package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.chart.TimelineChart;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.Set;
import java.util.function.Function;

/** Evaluates a member outside a partition, with the logic that apply uses. */
public final class DryRun {
  private DryRun() {}

  public static EvaluationResult evaluateMember(
      Environment environment,
      long systemTime,
      Member member,
      MemberState state,
      Timeline timeline,
      Function<RecommendationState, RecommendationVersion> versionReader) {
    Freshness freshness = Freshness.of(environment, member.getIdentifiersList(), systemTime);
    return new MemberEvaluation(
            environment,
            freshness,
            versionReader,
            () -> false,
            new MemberStore.Head(member, state),
            new TimelineChart(timeline, environment.rules()),
            Set.of())
        .evaluateAll();
  }
}
