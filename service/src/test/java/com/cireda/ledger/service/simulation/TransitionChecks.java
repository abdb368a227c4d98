package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.simulation.MemberModel.Content;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What docs/rules.md requires of one rule's recommendation from one evaluation to the next. It uses
 * no code of the rule engine, and so also judges what the model shares with the core.
 *
 * @param before null if nothing stood under the current identity
 * @param after null if nothing stands
 */
record TransitionChecks(
    FactModel facts, Rule rule, Set<Source.Kind> behindKinds, Content before, Content after) {
  private static final Set<String> ABSENCE_RULE_IDS =
      Set.of("statin-gap", "refill-gap", "hba1c-overdue", "hba1c-due", "inr-overdue");

  void checkTransition(boolean isUnknown) {
    if (isUnknown
        && before != null
        && before.ruleVersion() == rule.version()
        && before.supporting().stream().map(facts::findRecoding).noneMatch(facts::isReplaced)) {
      assertThat(after).as("%s stays while its rule is unknown", rule.id()).isNotNull();
    }
    if (after != null) {
      assertThat(Sets.union(after.supporting(), after.contradicting()))
          .as("evidence of %s", rule.id())
          .noneMatch(facts::isReplaced);
      checkThreshold();
      checkAbsence();
      checkRetainedFills();
    }
  }

  private void checkThreshold() {
    if (rule.id().equals("metformin-renal")) {
      // See Writers.NEXT_BUNDLE.
      double threshold = rule.version() == 2 ? 45 : 35;
      assertThat(after.supporting())
          .as("support of rule version %d", rule.version())
          .anyMatch(fact -> fact.getType() == Fact.Type.LAB && fact.getValue() < threshold);
    }
  }

  /** A late source yields neither a new recommendation on absence nor a further gap. */
  private void checkAbsence() {
    if (ABSENCE_RULE_IDS.contains(rule.id())
        && !Collections.disjoint(behindKinds, rule.neededKinds())) {
      assertThat(before).as("%s stood before a needed source was late", rule.id()).isNotNull();
      if (rule.id().equals("refill-gap")) {
        // A correction may change the drug of a record that was already cited.
        for (String drugCode : Set.of(FactGenerator.METFORMIN, FactGenerator.SIMVASTATIN)) {
          assertThat(
                  !namesOnlyDrug(after.supporting().stream(), drugCode)
                      || namesOnlyDrug(
                          before.supporting().stream().flatMap(facts::streamRecord), drugCode))
              .as("the gap in %s preceded the late source: %s, then %s", drugCode, before, after)
              .isTrue();
        }
      }
    }
  }

  /** A fill of both drugs supports a gap in either, and so proves neither, before or after. */
  private static boolean namesOnlyDrug(Stream<Fact> revisions, String code) {
    return revisions.anyMatch(fact ->
        namesDrug(fact, code)
            && !(namesDrug(fact, FactGenerator.METFORMIN)
                && namesDrug(fact, FactGenerator.SIMVASTATIN)));
  }

  private static boolean namesDrug(Fact fact, String code) {
    return fact.getCode().equals(code)
        || fact.getOtherCodingsList().stream().anyMatch(other -> other.getCode().equals(code));
  }

  /** While a pharmacy is behind, only a later fill of its drug displaces a cited one. */
  private void checkRetainedFills() {
    if (before == null
        || rule.id().equals("refill-gap")
        || rule.id().equals("drug-allergy")
        || !behindKinds.contains(Source.Kind.PHARMACY)) {
      return;
    }
    for (Fact fill : Sets.union(before.supporting(), before.contradicting())) {
      if (fill.getType() == Fact.Type.MEDICATION_DISPENSE
          && !fill.getNegated()
          && !facts.isReplaced(fill)
          && !facts.isContradicted(fill)) {
        assertThat(Sets.union(after.supporting(), after.contradicting()))
            .as("%s keeps a fill of %s", rule.id(), fill.getCode())
            .anyMatch(fact ->
                fact.getCode().equals(fill.getCode())
                    && fact.getSourceId().equals(fill.getSourceId()));
      }
    }
  }
}
