package com.cireda.ledger.engine.event;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Citation;

/**
 * What revalidation needs of a {@link Citation}.
 *
 * @param packageNumber -1 if no package can have the cited id
 * @param ruleId empty if the recommendation is not one of the member's
 * @param deferUntil like {@code occurredAt}, {@link FlatDecision#NO_TIME} if absent
 */
public record FlatCitation(
    long packageTime,
    int packageNumber,
    String ruleId,
    int version,
    int kind,
    long deferUntil,
    long occurredAt) {
  /** The {@code kind} of actions that must not be applied; no {@code Action.Kind} has it. */
  public static final int FORMER_CONFLICT_KIND = 15;

  /** The same for findings. */
  public static final int FORMER_CONFLICT_FINDING_KIND = 14;

  public boolean isFinding() {
    return kind == Action.Kind.OBSERVE_VALUE
        || kind == Action.Kind.RETRACT_VALUE
        || kind == FORMER_CONFLICT_FINDING_KIND;
  }

  static FlatCitation of(String memberId, Citation citation) {
    return new FlatCitation(
        PackageIds.parseSystemTime(citation.getPackageId()),
        PackageIds.parseNumber(citation.getPackageId()),
        Recommendations.parseRuleId(memberId, citation.getRecommendationId()),
        citation.getVersion(),
        citation.getLastKindValue(),
        citation.hasLastDeferUntil() ? citation.getLastDeferUntil() : FlatDecision.NO_TIME,
        citation.hasLastOccurredAt() ? citation.getLastOccurredAt() : FlatDecision.NO_TIME);
  }
}
