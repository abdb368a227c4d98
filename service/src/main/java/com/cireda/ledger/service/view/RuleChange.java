package com.cireda.ledger.service.view;

import com.cireda.ledger.model.RecommendationVersion;
import org.jspecify.annotations.Nullable;

/**
 * What a candidate bundle would do to one rule of a member. A null version is one that does not
 * stand.
 *
 * @param disposition that of {@code before}; a reissued version starts open
 */
public record RuleChange(
    String memberId,
    String ruleId,
    @Nullable RecommendationVersion before,
    @Nullable RecommendationVersion after,
    RecommendationView.Disposition disposition,
    @Nullable FlagChange cannotAssess) {
  /** What happens to the recommendation. */
  public enum Effect {
    ISSUED,
    REISSUED,
    WITHDRAWN,
    NONE
  }

  /** How the rule's entry under {@code cannotAssess} changes. */
  public enum FlagChange {
    ADDED,
    REMOVED
  }

  public Effect getEffect() {
    if (before == null) {
      return after == null ? Effect.NONE : Effect.ISSUED;
    }
    if (before.equals(after)) {
      return Effect.NONE;
    }
    return after == null ? Effect.WITHDRAWN : Effect.REISSUED;
  }

  public boolean reopensDecision() {
    return getEffect() == Effect.REISSUED && disposition != RecommendationView.Disposition.OPEN;
  }
}
