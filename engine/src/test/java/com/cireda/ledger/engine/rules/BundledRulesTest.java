package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.evaluateRule;
import static com.cireda.ledger.engine.rules.FactNotation.formatOutcome;
import static com.cireda.ledger.engine.rules.FactNotation.parseFact;
import static com.cireda.ledger.engine.rules.FactNotation.parseInput;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

class BundledRulesTest {
  @ParameterizedTest(name = "{0}: {1}")
  @CsvFileSource(
      resources = {"rule-cases.csv", "code-cases.csv"},
      delimiter = '|')
  void evaluatesCase(String ruleId, String chart, String expectedOutcome) {
    assertThat(formatOutcome(evaluateRule(BUNDLED, ruleId, parseInput(chart))))
        .isEqualTo(expectedOutcome);
  }

  @Test
  void showsTheVariantThatSetTheSeverityAsSupporting() {
    var input =
        parseInput(
            "d order rx:860975 9; e lab loinc:33914-3 1 value=40; e lab loinc:33914-3 1 value=24; e lab loinc:33914-3 1 value=60");
    var fires = (RuleOutcome.Fires) evaluateRule(BUNDLED, "metformin-renal", input);
    assertThat(fires.supporting().getFirst().getValue()).isEqualTo(24);
    assertThat(fires.contradicting()).extracting(Fact::getValue).containsExactly(40.0, 60.0);
  }

  @Test
  void retainsACitedFillAndItsCorrectionsButNoOtherVariant() {
    var input =
        parseInput(
            "d fill rx:860975 80; d fill rx:860975 70 supply=1; e lab loinc:33914-3 1 value=24; behind=pharmacy");
    Fact cited = input.facts().getFirst();
    Fact lab = input.facts().getLast();
    Fact correction = cited.toBuilder().setRevision(1).build();
    for (List<Fact> facts : List.of(input.facts(), List.of(correction, lab))) {
      var retained =
          new RuleInput(
              input.demographics(), facts, input.now(), input.behindKinds(), _ -> List.of(cited));
      var fires = (RuleOutcome.Fires) evaluateRule(BUNDLED, "metformin-renal", retained);
      assertThat(fires.supporting()).containsExactly(lab, facts.getFirst());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a lab loinc:33914-3 1, true",
    "a lab loinc:2160-0 1, false",
    "a lab sct:33914-3 1, true",
    "a condition local:1 1, true",
    "a procedure local:1 1, true",
    "a procedure CVX:140 1, false",
    "a claim icd:E119 1, true",
    "a claim icd:E12.9 1, false",
    "a claim icd:E1 1, false",
    "a claim cpt:99213 1, false",
    "a fill rx:1 1, true"
  })
  void reportsRelevance(String fact, boolean expected) {
    assertThat(BUNDLED.isRelevant(parseFact(fact))).isEqualTo(expected);
  }
}
