package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Source;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One member at one system time.
 *
 * @param facts the effective, active, relevant facts, in order of their records' first arrival
 * @param now the system time in microseconds
 * @param behindKinds kinds with a source that is behind, or with no source for this member
 * @param retainedEvidence by rule id, the facts among which a fill counts even after its supply has
 *     run out; a call may read the store
 * @param deathReporters the patients whose reports the death rests on, or null if that is not
 *     stored
 */
public record RuleInput(
    Demographics demographics,
    List<Fact> facts,
    long now,
    Set<Source.Kind> behindKinds,
    Function<String, List<Fact>> retainedEvidence,
    @Nullable List<Identifier> deathReporters) {
  public RuleInput(
      Demographics demographics,
      List<Fact> facts,
      long now,
      Set<Source.Kind> behindKinds,
      Function<String, List<Fact>> retainedEvidence) {
    this(demographics, facts, now, behindKinds, retainedEvidence, null);
  }

  /** A dispute that has no item yet, and so no marker, turns no rule off either. */
  public static RuleInput of(
      Member member,
      List<Fact> facts,
      long now,
      Set<Source.Kind> behindKinds,
      Function<String, List<Fact>> retainedEvidence) {
    Demographics person = member.getDemographics();
    boolean isDisputed =
        member.getDeathDisputesList().stream()
            .anyMatch(dispute ->
                !dispute.hasPatient() && dispute.getDeceasedAt() == person.getDeceasedAt());
    return new RuleInput(
        isDisputed ? person.toBuilder().clearDeceasedAt().build() : person,
        facts,
        now,
        behindKinds,
        retainedEvidence,
        member.hasDeathStatements() ? member.getDeathStatements().getReportersList() : null);
  }

  RuleInput withFacts(List<Fact> newFacts) {
    return new RuleInput(
        demographics, newFacts, now, behindKinds, retainedEvidence, deathReporters);
  }
}
