package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.catalog.RoutedFacts;
import com.cireda.ledger.engine.evaluation.EvaluationRows;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;

/**
 * One sync's actions on one member, after its findings have been decided.
 *
 * @param citations in sequence order, like the indexes of the other components
 * @param verdicts null for a decision until it has been revalidated
 * @param factsByIndex a referred finding has the index of the member's next finding, or the
 *     citations' count
 */
@SuppressWarnings("ArrayRecordComponent")
record DecidedFindings(
    List<FlatCitation> citations,
    Verdict[] verdicts,
    NavigableMap<Integer, List<Fact>> factsByIndex) {
  static boolean isRetraction(Fact fact) {
    return fact.getStatus() != Fact.Status.ACTIVE;
  }

  boolean hasRetraction() {
    return Iterables.any(Iterables.concat(factsByIndex.values()), DecidedFindings::isRetraction);
  }

  ChartBlock toBlock() {
    return ChartBlock.newBuilder().addAllFacts(Iterables.concat(factsByIndex.values())).build();
  }

  HolderFacts encodeFacts(String memberId, Environment environment) {
    return RoutedFacts.encodeHolderFacts(memberId, toBlock(), environment);
  }

  /** Replaces the facts by those of {@code stored}, which has as many. */
  void replaceFacts(ChartBlock stored) {
    Iterator<Fact> facts = stored.getFactsList().iterator();
    factsByIndex.replaceAll(
        (_, replaced) -> ImmutableList.copyOf(Iterators.limit(facts, replaced.size())));
  }

  /** Lists the decisions that have been applied although a later action retracts their support. */
  List<DecidedAction> listUnderminedDecisions(FlatMemberSync sync, EvaluationRows rows) {
    if (!hasRetraction()) {
      return List.of();
    }
    var undermined = new ArrayList<Verdict>();
    for (int index = 0; index < citations.size(); index++) {
      undermined.addFirst(
          isUndermined(index, rows)
              ? Verdict.getDefaultInstance()
              : Verdict.newBuilder().setReason(Verdict.Reason.INVALID).build());
    }
    return sync.unpackActions(undermined).stream()
        .filter(action -> action.getVerdict().getReason() == Verdict.Reason.APPLIED)
        .toList();
  }

  private boolean isUndermined(int index, EvaluationRows rows) {
    FlatCitation citation = citations.get(index);
    if (citation.isFinding() || !Verdict.getDefaultInstance().equals(verdicts[index])) {
      return false;
    }
    List<RecordKey> retractedKeys =
        factsByIndex.tailMap(index).values().stream()
            .flatMap(List::stream)
            .filter(DecidedFindings::isRetraction)
            .map(RecordKey::of)
            .toList();
    return !retractedKeys.isEmpty()
        && rows
            .readVersion(
                RecommendationState.newBuilder()
                    .setRuleId(citation.ruleId())
                    .setVersion(citation.version())
                    .build())
            .getSupportingList()
            .stream()
            .map(RecordKey::of)
            .anyMatch(retractedKeys::contains);
  }
}
