package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.EvaluationResult;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.timeline.Timeline;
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
            timeline,
            Set.of())
        .run(timeline.listEffective(environment.rules()::isRelevant));
  }
}
