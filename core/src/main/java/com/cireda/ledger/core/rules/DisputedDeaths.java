package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.UnknownRecords;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A death that an open quarantine item disputes turns no rule off. */
final class DisputedDeaths {
  private DisputedDeaths() {}

  /**
   * Evaluates the member as a living one, and flags each rule that is not clear either way. Returns
   * empty if no marker in {@code facts} disputes the death.
   */
  static Optional<Assessment> evaluateIfDisputed(
      FactIndex facts, RuleInput input, Function<RuleInput, Assessment> evaluator) {
    List<UnknownRecords.Item> disputes =
        facts.getUnknownFacts().stream()
            .map(IndexedFact::fact)
            .filter(Fact::getDisputesDeath)
            .map(marker ->
                UnknownRecords.Item.newBuilder()
                    .setReason(UnknownRecords.Item.Reason.QUARANTINED)
                    .setFact(marker)
                    .build())
            .toList();
    if (disputes.isEmpty()) {
      return Optional.empty();
    }
    Assessment living =
        evaluator.apply(
            new RuleInput(
                input.demographics().toBuilder().clearDeceasedAt().build(),
                facts,
                input.now(),
                input.behindKinds(),
                input.retainedEvidence()));
    return Optional.of(
        new Assessment(
            living.outcomes().stream().map(outcome -> addDisputes(outcome, disputes)).toList(),
            living.nextChangeAt(),
            living.readSetBitsByRule()));
  }

  private static RuleOutcome addDisputes(RuleOutcome outcome, List<UnknownRecords.Item> disputes) {
    return outcome instanceof RuleOutcome.Clear
        ? outcome
        : outcome.addUnknownRecords(
            disputes.stream().filter(item -> !outcome.unknownRecords().contains(item)).toList());
  }
}
