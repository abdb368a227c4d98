package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Severity;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Keeps the wait of an open critical recommendation whose evidence moves to another member. */
final class InheritedWaits {
  private InheritedWaits() {}

  /**
   * Lists the rule and the start of the wait of each such version that {@code memberId} had before
   * {@code systemTime}, if its supporting facts pass {@code isMoved}.
   */
  static List<RecommendationVersion> listWaitingVersions(
      KeyValueReader reader, String memberId, long systemTime, Predicate<List<Fact>> isMoved) {
    MemberEvent last =
        FlatEvent.parseFirst(
            reader.scan(
                Table.EVENTS, Keys.encode(memberId), Keys.encode(memberId, systemTime), 1, true));
    if (last == null) {
      return List.of();
    }
    return last.getState().getRecommendationsList().stream()
        .filter(state -> Recommendations.isOpenCritical(state, systemTime))
        .map(state -> reader.get(Table.VERSIONS, VersionId.of(memberId, state).encodeKey()))
        .map(row -> Messages.parse(RecommendationVersion.parser(), Objects.requireNonNull(row)))
        .filter(version -> isMoved.test(version.getSupportingList()))
        .map(version ->
            RecommendationVersion.newBuilder()
                .setRuleId(version.getRuleId())
                .setWaitingSince(Recommendations.getWaitingSince(version))
                .build())
        .toList();
  }

  /** Gives each critical version of {@code result} the longest wait of its rule. */
  static void applyWaits(List<RecommendationVersion> waiting, EvaluationResult.Builder result) {
    for (RecommendationVersion.Builder issued : result.getVersionsBuilderList()) {
      for (RecommendationVersion inherited : waiting) {
        if (issued.getSeverity() == Severity.CRITICAL
            && issued.getRuleId().equals(inherited.getRuleId())
            && (issued.getWaitingSince() == 0
                || issued.getWaitingSince() > inherited.getWaitingSince())) {
          issued.clearFirstWaitingVersion().setWaitingSince(inherited.getWaitingSince());
        }
      }
    }
  }
}
