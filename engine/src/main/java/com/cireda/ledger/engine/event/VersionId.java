package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;

/** Names one recommendation version. */
public record VersionId(String memberId, String ruleId, int version) {
  public static VersionId of(RecommendationVersion version) {
    return new VersionId(version.getMemberId(), version.getRuleId(), version.getVersion());
  }

  public static VersionId of(String memberId, RecommendationState state) {
    return new VersionId(memberId, state.getRuleId(), state.getVersion());
  }

  /** Returns the version that {@code action} cites. */
  public static VersionId of(String memberId, Action action) {
    String ruleId = Recommendations.parseRuleId(memberId, action.getRecommendationId());
    return new VersionId(memberId, ruleId, action.getRecommendationVersion());
  }

  public byte[] encodeKey() {
    return Keys.encodeVersion(memberId, ruleId, version);
  }
}
