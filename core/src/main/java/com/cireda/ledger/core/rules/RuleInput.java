package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Source;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * One member at one system time.
 *
 * @param facts the effective, active, relevant facts, in order of their records' first arrival
 * @param now the system time in microseconds
 * @param behindKinds kinds with a source that is behind, or with no source for this member
 * @param retainedEvidence by rule id, the facts among which a fill counts even after its supply has
 *     run out; a call may read the store
 */
public record RuleInput(
    Demographics demographics,
    List<Fact> facts,
    long now,
    Set<Source.Kind> behindKinds,
    Function<String, List<Fact>> retainedEvidence) {
  RuleInput withFacts(List<Fact> newFacts) {
    return new RuleInput(demographics, newFacts, now, behindKinds, retainedEvidence);
  }
}
