package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.RecommendationVersion;
import org.jspecify.annotations.Nullable;

/**
 * What a candidate bundle would do to one recommendation. A null version is one that does not
 * stand.
 *
 * @param disposition that of {@code before}; a reissued version starts open
 */
public record RuleChange(
    String memberId,
    String ruleId,
    @Nullable RecommendationVersion before,
    @Nullable RecommendationVersion after,
    RecommendationView.Disposition disposition) {
  /** Which of the two versions exist. */
  public enum Effect {
    ISSUED,
    REISSUED,
    WITHDRAWN
  }

  public Effect getEffect() {
    if (before == null) {
      return Effect.ISSUED;
    }
    return after == null ? Effect.WITHDRAWN : Effect.REISSUED;
  }

  public boolean reopensDecision() {
    return getEffect() == Effect.REISSUED && disposition != RecommendationView.Disposition.OPEN;
  }
}
