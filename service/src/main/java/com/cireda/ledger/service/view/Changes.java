package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What happened to a member after one system time, up to another. */
public record Changes(
    int identityVersionFrom,
    int identityVersionTo,
    List<Fact> factsAdded,
    List<Fact> factsRemoved,
    List<RecommendationChange> recommendations,
    List<ActionView> actions) {
  /** The standing version at each time; null where there was none. */
  public record RecommendationChange(
      String ruleId,
      @Nullable RecommendationVersion before,
      @Nullable RecommendationVersion after) {}
}
