package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.population.DrugProducts;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;
import java.util.function.Function;

/**
 * What a finding that changed a conclusion means for decisions, by "Findings and decisions" of
 * docs/visits.md. A value is unknown if it depends on ingredients that the checker does not know.
 *
 * @param continuesVersion whether its clinician may still decide the previous version
 * @param reopensVersion whether it nevertheless ends their decision
 */
public record Confirmation(Truth continuesVersion, Truth reopensVersion) {
  public static final Confirmation NONE = new Confirmation(Truth.FALSE, Truth.FALSE);

  /** A longer list may exceed the 128 KiB of a version's evidence, past which nothing confirms. */
  private static final int CERTAINLY_STORED_COUNT = 200;

  /** Compares the conclusions around {@code finding}; {@code facts} resolves their evidence. */
  public static Confirmation compareConclusions(
      Conclusion before, Conclusion after, Fact finding, Function<Evidence, Fact> facts) {
    if (!before.severity().equals(after.severity()) || !isAffirmation(finding)) {
      return NONE;
    }
    Set<Evidence> cited = Sets.union(before.supporting(), before.contradicting());
    Set<Evidence> added =
        Sets.difference(Sets.union(after.supporting(), after.contradicting()), cited)
            .immutableCopy();
    if (!added.contains(finding.toEvidence())) {
      return NONE;
    }
    Truth continues =
        after.contradicting().size() > CERTAINLY_STORED_COUNT ? Truth.UNKNOWN : Truth.TRUE;
    for (Evidence item : added) {
      Fact fact = facts.apply(item);
      continues =
          continues
              .and(Truth.of(isAffirmation(fact)))
              .and(
                  testAny(
                      cited,
                      facts,
                      other -> Truth.of(!other.negated()).and(hasSameSubject(fact, other))));
    }
    // As contradicting evidence, the finding reverses only a stop.
    boolean isSupport = after.supporting().contains(finding.toEvidence());
    Set<Evidence> affirmations = isSupport ? before.supporting() : before.contradicting();
    return new Confirmation(
        continues,
        testAny(
            before.contradicting(),
            facts,
            other ->
                Truth.of(isSupport || other.negated() || other.qualifiers().contains("stopped"))
                    .and(isContradiction(other, finding))
                    .and(isAnswered(other, finding, affirmations, facts).not())));
  }

  private static boolean isAffirmation(Fact fact) {
    return !fact.negated() && (fact.isMedication() || fact.type().equals("allergy"));
  }

  /** A negation also contradicts the other drugs of a class that the rule reads. */
  private static Truth isContradiction(Fact other, Fact finding) {
    boolean mayNegateClass =
        other.negated()
            && !Collections.disjoint(ValueSet.findAll(other), ValueSet.findAll(finding));
    return hasSameSubject(other, finding).or(mayNegateClass ? Truth.UNKNOWN : Truth.FALSE);
  }

  /**
   * Whether the author of {@code finding} had affirmed its subject while knowing {@code
   * contradiction}.
   */
  private static Truth isAnswered(
      Fact contradiction,
      Fact finding,
      Set<Evidence> affirmations,
      Function<Evidence, Fact> facts) {
    return testAny(
        affirmations,
        facts,
        own ->
            own.author().equals(finding.author()) && !own.negated()
                ? hasSameSubject(own, finding)
                    .and(
                        own.isFromSameDevice(contradiction)
                            ? Truth.of(contradiction.wasRecordedBefore(own))
                            : Truth.UNKNOWN)
                : Truth.FALSE);
  }

  /** Drugs with equal ingredients are in the same value sets. */
  private static Truth hasSameSubject(Fact first, Fact second) {
    if (first.isMedication() ? !second.isMedication() : !first.type().equals(second.type())) {
      return Truth.FALSE;
    }
    if (first.system().equals(second.system())
        && first.qualifiers().contains("topical") == second.qualifiers().contains("topical")
        && DrugProducts.findStandardCode(first.code())
            .equals(DrugProducts.findStandardCode(second.code()))) {
      return Truth.TRUE;
    }
    return ValueSet.findAll(first).equals(ValueSet.findAll(second)) ? Truth.UNKNOWN : Truth.FALSE;
  }

  private static Truth testAny(
      Set<Evidence> evidence, Function<Evidence, Fact> facts, Function<Fact, Truth> predicate) {
    Truth result = Truth.FALSE;
    for (Evidence item : evidence) {
      result = result.or(predicate.apply(facts.apply(item)));
      if (result == Truth.TRUE) {
        break;
      }
    }
    return result;
  }
}
