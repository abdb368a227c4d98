package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.UnknownRecords;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * {@link DisputedFacts} before engine version 4, which omitted each disputed fact and all of them,
 * but no other subset.
 */
final class LegacyDisputedFacts {
  // Each alternative indexes the chart again, so past these limits facts are only omitted all at
  // once.
  private static final int MAX_SINGLE_OMISSION_COUNT = 8;
  private static final int MAX_REINDEXED_FACT_COUNT = 50_000;

  private LegacyDisputedFacts() {}

  /** Evaluates {@code facts}, and compares the outcomes with those without the disputed facts. */
  static Assessment evaluateAlternatives(
      FactIndex facts, Function<List<Fact>, Assessment> evaluator) {
    Assessment stated = evaluator.apply(facts);
    var disputed = new LinkedHashMap<Fact, UnknownRecords.Item>();
    DisputedFacts.findDisputed(facts)
        .forEach(item -> disputed.put(item.fact(), item.toUnknownRecord()));
    if (disputed.isEmpty()) {
      return stated;
    }
    var omissions = new ArrayList<Set<Fact>>();
    disputed.keySet().stream()
        .limit(Math.min(MAX_SINGLE_OMISSION_COUNT, MAX_REINDEXED_FACT_COUNT / facts.size()))
        .forEach(fact -> omissions.add(Set.of(fact)));
    if (disputed.size() > 1 || omissions.isEmpty()) {
      omissions.add(disputed.keySet());
    }
    var outcomes = new ArrayList<>(stated.outcomes());
    long[] readSetBits = stated.readSetBitsByRule().toArray();
    long nextChangeAt = stated.nextChangeAt();
    for (Set<Fact> omitted : omissions) {
      Assessment alternative =
          evaluator.apply(FactList.selectItems(facts, fact -> !omitted.contains(fact)));
      nextChangeAt = Math.min(nextChangeAt, alternative.nextChangeAt());
      for (int index = 0; index < outcomes.size(); index++) {
        readSetBits[index] |= alternative.readSetBitsByRule().get(index);
        RuleOutcome outcome = stated.outcomes().get(index);
        if (outcome.equals(outcomes.get(index))
            && !hasSameConclusion(outcome, alternative.outcomes().get(index))) {
          outcomes.set(
              index, outcome.addUnknownRecords(omitted.stream().map(disputed::get).toList()));
        }
      }
    }
    return new Assessment(outcomes, nextChangeAt, ImmutableLongArray.copyOf(readSetBits));
  }

  private static boolean hasSameConclusion(RuleOutcome stated, RuleOutcome alternative) {
    return switch (stated) {
      case RuleOutcome.Unknown _ -> true;
      case RuleOutcome.Clear _ -> alternative instanceof RuleOutcome.Clear;
      case RuleOutcome.Fires finding ->
          alternative instanceof RuleOutcome.Fires other && finding.severity() == other.severity();
    };
  }
}
