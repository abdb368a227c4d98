package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Continuation;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.MemberStateOrBuilder;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Severity;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lookups in a member's recommendation states and versions. */
public final class Recommendations {
  private Recommendations() {}

  /** A member has one recommendation per rule. */
  public static String formatId(String memberId, String ruleId) {
    return memberId + ':' + ruleId;
  }

  /** Returns the rule of {@code recommendationId}, or empty text if it is not this member's. */
  public static String parseRuleId(String memberId, String recommendationId) {
    return recommendationId.startsWith(":", memberId.length())
            && recommendationId.startsWith(memberId)
        ? recommendationId.substring(memberId.length() + 1)
        : "";
  }

  /** Returns the index of the rule's state, or -1. */
  public static int findIndex(MemberStateOrBuilder state, String ruleId) {
    for (int i = 0; i < state.getRecommendationsCount(); i++) {
      if (state.getRecommendations(i).getRuleId().equals(ruleId)) {
        return i;
      }
    }
    return -1;
  }

  /** Returns the rule's state unless it never fired or is withdrawn. */
  public static @Nullable RecommendationState findStanding(MemberState state, String ruleId) {
    int index = findIndex(state, ruleId);
    return index < 0 || state.getRecommendations(index).hasWithdrawal()
        ? null
        : state.getRecommendations(index);
  }

  /** Returns the number of the version with which {@code version} began to await a decision. */
  public static int getFirstWaitingVersion(RecommendationVersion version) {
    return version.getFirstWaitingVersion() == 0
        ? version.getVersion()
        : version.getFirstWaitingVersion();
  }

  /**
   * Returns the system time since which {@code version} awaits a decision, or zero if that is the
   * time of the entry that is writing it.
   */
  public static long getWaitingSince(RecommendationVersion version) {
    return version.getWaitingSince() == 0 ? version.getSystemTime() : version.getWaitingSince();
  }

  /**
   * Whether {@code state} stands, is critical, and has no decision other than an ended deferral.
   */
  public static boolean isOpenCritical(RecommendationState state, long systemTime) {
    return !state.hasWithdrawal()
        && state.getSeverity() == Severity.CRITICAL
        && (!state.hasDecision()
            || (state.getDecision().getKind() == Action.Kind.DEFER
                && state.getDecision().getDeferUntil() <= systemTime));
  }

  public static @Nullable Continuation findContinuation(
      MemberState state, String ruleId, int version) {
    return state.getContinuationsList().stream()
        .filter(item -> item.getRuleId().equals(ruleId) && item.getVersion() == version)
        .findFirst()
        .orElse(null);
  }

  public static boolean hasDecision(MemberState state) {
    return state.getRecommendationsList().stream()
        .anyMatch(item -> item.hasDecision() || item.hasPreviousDecision());
  }

  /**
   * Returns whether a link change affects {@code version}: it belongs to the identity version that
   * ended, or cites a fact of {@code identifiers}.
   */
  public static boolean isAffected(
      RecommendationVersion version, int endedIdentityVersion, List<Identifier> identifiers) {
    return version.getIdentityVersion() == endedIdentityVersion
        || Stream.concat(
                version.getSupportingList().stream(), version.getContradictingList().stream())
            .anyMatch(fact -> Timeline.isFrom(fact, identifiers));
  }

  /**
   * Returns {@code version} without its watermarks and its evidence, which can take megabytes. Its
   * summary reveals that evidence, so it has the security labels.
   */
  public static RecommendationVersion removeEvidence(RecommendationVersion version) {
    var labels = new TreeSet<>(version.getSecurityLabelsList());
    Iterables.concat(version.getSupportingList(), version.getContradictingList())
        .forEach(fact -> labels.addAll(fact.getSecurityLabelsList()));
    return version.toBuilder()
        .clearSecurityLabels()
        .addAllSecurityLabels(labels)
        .clearSupporting()
        .clearContradicting()
        .clearCodeNames()
        .clearWatermarks()
        .build();
  }
}
