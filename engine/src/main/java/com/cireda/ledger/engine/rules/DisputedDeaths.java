package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.UnknownRecords;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A death that an open quarantine item disputes turns no rule off. */
final class DisputedDeaths {
  private DisputedDeaths() {}

  /**
   * Evaluates the member as a living one, and flags each rule that is not clear either way. Returns
   * empty if no marker in {@code facts} disputes the death.
   */
  static Optional<Assessment> evaluateIfDisputed(
      FactIndex facts, RuleInput input, Function<RuleInput, Assessment> evaluator) {
    List<Fact> markers = facts.getUnknownFacts().stream().map(IndexedFact::fact).toList();
    List<UnknownRecords.Item> disputes =
        Stream.concat(
                markers.stream().filter(Fact::getDisputesDeath),
                streamReporterMarkers(markers, input.deathReporters()))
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

  /** Doubted links dispute a death only if it rests on nothing but their patients' reports. */
  private static Stream<Fact> streamReporterMarkers(
      List<Fact> markers, @Nullable List<Identifier> reporters) {
    ListMultimap<Identifier, Fact> markersByPatient =
        Multimaps.index(
            Iterables.filter(markers, Fact::getDoubtsLink),
            marker ->
                Identifier.newBuilder()
                    .setSourceId(marker.getSourceId())
                    .setPatientId(marker.getPatientId())
                    .build());
    if (reporters == null) {
      return markersByPatient.values().stream();
    }
    return markersByPatient.keySet().containsAll(reporters)
        ? reporters.stream().flatMap(reporter -> markersByPatient.get(reporter).stream())
        : Stream.empty();
  }

  private static RuleOutcome addDisputes(RuleOutcome outcome, List<UnknownRecords.Item> disputes) {
    return outcome instanceof RuleOutcome.Clear
        ? outcome
        : outcome.addUnknownRecords(
            disputes.stream().filter(item -> !outcome.unknownRecords().contains(item)).toList());
  }
}
