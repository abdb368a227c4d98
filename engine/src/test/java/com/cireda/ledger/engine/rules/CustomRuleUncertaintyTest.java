package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static com.cireda.ledger.engine.rules.FactNotation.NOW;
import static com.cireda.ledger.engine.rules.FactNotation.parseFact;
import static com.cireda.ledger.engine.rules.FactNotation.parseInput;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.timeline.ArchivePointer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Conditions that no bundled rule has, on archived readings and partial dates. */
class CustomRuleUncertaintyTest {
  private static final String BUNDLE =
      """
      format: 2
      systems: {LOINC: 'http://loinc.org'}
      valueSets:
        sodium: {codes: {LOINC: [2951-2]}, units: [{names: ['']}]}
        potassium: {codes: {LOINC: [2823-3]}, units: [{names: ['']}]}
      rules:
        - id: custom
          version: 1
          title: Custom
          citations: [Local policy]
          needs: [lab]
          let: {na: sodium.results(), k: potassium.results()}
          when: "%s"
          findings: [{severity: info, summary: Found.}]
          supporting: [na, k]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          na.within(99).below(130.0).exists()                  | clear
          na.within(365).below(130.0).exists()                 | indeterminate
          na.except(na.within(30)).exists()                    | indeterminate
          !na.except(na.within(30)).isEmpty()                  | indeterminate
          na.withQualifier('hemolyzed').below(130.0).exists()  | indeterminate
          na.hoursBefore(k, 24).below(130.0).exists()          | indeterminate
          !na.hoursBefore(k, 24).exists()                      | indeterminate
          sodium.ofType('lab').hoursBefore(k, 24).exists()     | indeterminate
          sodium.ofType('lab').except(na.latest()).active().exists() | indeterminate
          na.latest().below(130.0).exists()                    | clear
          k.above(5.0).exists()                                | clear
          """)
  void archivedReadingsMayBeAnyResultsOfTheirPeriod(String condition, String expected) {
    RuleInput input = parseInput("a lab loinc:2951-2 1 value=140; b lab loinc:2823-3 150 value=4");
    input
        .facts()
        .add(
            new ArchivePointer("m", 0, 1, NOW - 200 * DAY)
                .toFact(parseFact("old lab loinc:2951-2 100 value=140")));

    assertThat(evaluateCondition(condition, input)).startsWith(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          na.within(12).exists() && !na.within(11).exists()                 | @2026-12 | 1        | indeterminate
          na.within(50).exists() && !na.within(49).exists()                 | @2026-12 | 1        | clear
          na.hoursBefore(k, 60).except(na.hoursBefore(k, 59)).exists()      | @2026-12 | 10       | indeterminate
          na.hoursBefore(k, 2).exists()                                     | @2026-12 | 10       | indeterminate
          na.hoursBefore(k, 2).exists()                                     | @2026-12 | @2026-12 | indeterminate
          na.hoursBefore(k, 2).exists()                                     | @2026-12 | @2026-10 | clear
          na.within(90).except(na.within(60)).exists() && k.within(50).except(k.within(20)).exists() | @2026 | @2026 | indeterminate
          na.within(900).exists() && k.within(900).exists()                 | @2026    | @2026    | info +a +b
          """)
  void partialDatesMayBeAnyInstantsOfTheirPeriods(
      String condition, String sodiumTime, String potassiumTime, String expected) {
    RuleInput input =
        parseInput(
            "a lab loinc:2951-2 %s value=140; b lab loinc:2823-3 %s value=4"
                .formatted(sodiumTime, potassiumTime));

    assertThat(evaluateCondition(condition, input)).isEqualTo(expected);
  }

  @Test
  void twoPartialDatesMayEachPrecedeAnExactOne() {
    RuleInput input =
        parseInput(
            "a lab loinc:2951-2 @2026-12 value=120; b lab loinc:2951-2 @2026-12 value=160; c lab loinc:2823-3 20 value=4");
    String condition =
        "na.hoursBefore(k, 2).below(130.0).exists() && na.hoursBefore(k, 2).above(150.0).exists()";

    assertThat(evaluateCondition(condition, input)).isEqualTo("indeterminate");
  }

  private static String evaluateCondition(String condition, RuleInput input) {
    RuleBundle bundle =
        RuleBundles.compile(BUNDLE.replace("%s", condition))
            .withVocabulary(FactNotation.BUNDLED.getVocabulary());
    return FactNotation.formatOutcome(FactNotation.evaluateRule(bundle, "custom", input));
  }
}
