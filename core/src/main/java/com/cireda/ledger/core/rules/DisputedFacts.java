package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.UnknownRecords;
import com.cireda.ledger.core.timeline.RecordKey;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Flags the rules whose outcome depends on a fact that an open quarantine item disputes. Such a
 * fact still fires a rule, but cannot clear one.
 */
final class DisputedFacts {
  // Each alternative indexes the chart again, so past these limits facts are only omitted all at
  // once.
  private static final int MAX_SINGLE_OMISSION_COUNT = 8;
  private static final int MAX_REINDEXED_FACT_COUNT = 50_000;

  private DisputedFacts() {}

  /** Evaluates {@code facts}, and compares the outcomes with those without the disputed facts. */
  static Assessment evaluateAlternatives(
      FactIndex facts, Function<List<Fact>, Assessment> evaluator) {
    Assessment stated = evaluator.apply(facts);
    Map<Fact, UnknownRecords.Item> disputed = findDisputed(facts);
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
          outcomes.set(index, addUnknownRecords(outcome, omitted.stream().map(disputed::get)));
        }
      }
    }
    return new Assessment(outcomes, nextChangeAt, ImmutableLongArray.copyOf(readSetBits));
  }

  /** Returns the disputed facts, newest first. */
  private static Map<Fact, UnknownRecords.Item> findDisputed(FactIndex facts) {
    var quarantineIds = new HashMap<RecordKey, String>();
    for (IndexedFact unknown : facts.getUnknownFacts()) {
      Fact marker = unknown.fact();
      for (String recordId : marker.getDisputedRecordIdsList()) {
        quarantineIds.put(
            new RecordKey(marker.getSourceId(), marker.getPatientId(), recordId),
            marker.getQuarantineId());
      }
    }
    if (quarantineIds.isEmpty()) {
      return Map.of();
    }
    var disputed = new LinkedHashMap<Fact, UnknownRecords.Item>();
    for (Fact fact :
        facts.stream().sorted(Comparator.comparingLong(Fact::getValidFrom).reversed()).toList()) {
      String id = fact.getRecordId();
      for (int end = id.length(); end > 0; end = id.lastIndexOf('/', end - 2) + 1) {
        String quarantineId =
            quarantineIds.get(
                new RecordKey(fact.getSourceId(), fact.getPatientId(), id.substring(0, end)));
        if (quarantineId != null) {
          disputed.put(
              fact,
              UnknownRecords.Item.newBuilder()
                  .setReason(UnknownRecords.Item.Reason.QUARANTINED)
                  .setFact(fact.toBuilder().setQuarantineId(quarantineId))
                  .build());
        }
      }
    }
    return disputed;
  }

  private static boolean hasSameConclusion(RuleOutcome stated, RuleOutcome alternative) {
    return switch (stated) {
      case RuleOutcome.Unknown _ -> true;
      case RuleOutcome.Clear _ -> alternative instanceof RuleOutcome.Clear;
      case RuleOutcome.Fires finding ->
          alternative instanceof RuleOutcome.Fires other && finding.severity() == other.severity();
    };
  }

  private static RuleOutcome addUnknownRecords(
      RuleOutcome outcome, Stream<UnknownRecords.Item> added) {
    List<UnknownRecords.Item> records =
        Stream.concat(added, outcome.unknownRecords().stream()).toList();
    return outcome instanceof RuleOutcome.Fires finding
        ? new RuleOutcome.Fires(
            finding.severity(),
            finding.summary(),
            finding.supporting(),
            finding.contradicting(),
            records,
            finding.indeterminate())
        : new RuleOutcome.Unknown(true, records);
  }
}
