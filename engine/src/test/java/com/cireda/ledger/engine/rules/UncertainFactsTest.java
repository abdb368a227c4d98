package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.evaluateRule;
import static com.cireda.ledger.engine.rules.FactNotation.formatOutcome;
import static com.cireda.ledger.engine.rules.FactNotation.parseInput;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Facts that are saved, but whose patient, time or end is uncertain. */
class UncertainFactsTest {
  @ParameterizedTest
  @CsvSource({
    "d, d fill rx:860975 9; e lab loinc:33914-3 1 value=24, critical +e +d ?d",
    "d, d fill rx:860975 9; e lab loinc:33914-3 1 value=90, clear",
    "other, d fill rx:860975 9; e lab loinc:33914-3 1 value=90, clear",
    "f, d fill rx:860975 9; e lab loinc:33914-3 2 value=24; f lab loinc:33914-3 1 value=90, indeterminate ?f",
    "d f, d fill rx:860975 9; e lab loinc:33914-3 2 value=24; f lab loinc:33914-3 1 value=90, indeterminate ?f ?d",
    "d f g, d fill rx:860975 9; e lab loinc:33914-3 3 value=24; f lab loinc:33914-3 2 value=90; g lab loinc:33914-3 1 value=80, indeterminate ?g ?f ?d",
    "f g, d fill rx:860975 9; e lab loinc:33914-3 3 value=24; f lab loinc:33914-3 4 value=90; g lab loinc:33914-3 1 value=80, indeterminate ?g",
    "f, d fill rx:860975 9; e lab loinc:33914-3 2 value=24; f lab loinc:33914-3 1 value=40, critical +e +d ?f",
    "f/, d fill rx:860975 9; e lab loinc:33914-3 1 value=90; f/1 lab loinc:33914-3 2 value=80; f/2 lab loinc:33914-3 3 value=80; f/3 lab loinc:33914-3 4 value=80; f/4 lab loinc:33914-3 5 value=80, clear",
    "f/, d fill rx:860975 9; e lab loinc:33914-3 1 value=90; f/1 lab loinc:33914-3 2 value=80; f/2 lab loinc:33914-3 3 value=80; f/3 lab loinc:33914-3 4 value=80; f/4 lab loinc:33914-3 5 value=80; f/5 lab loinc:33914-3 6 value=80, indeterminate ?f/1 ?f/2 ?f/3 ?f/4 ?f/5",
    "f/, f/1 lab loinc:33914-3 2 value=80; f/2 lab loinc:33914-3 3 value=80; f/3 lab loinc:33914-3 4 value=80; f/4 lab loinc:33914-3 5 value=80; f/5 lab loinc:33914-3 6 value=80, clear",
    "c/, c/1 fill rx:860975 9; c/2 fill rx:860975 9; e lab loinc:33914-3 1 value=24, critical +e +c/2 +c/1 ?c/1 ?c/2"
  })
  void aDisputedFactFlagsOnlyAnOutcomeThatDependsOnIt(
      String recordIds, String chart, String expected) {
    assertThat(evaluateDisputed(recordIds, chart)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"a b c, clear", "a b c d, indeterminate ?a ?b ?c ?d"})
  void aLargeChartLimitsTheSubsetsThatAreEvaluated(String recordIds, String expected) {
    String chart =
        Stream.concat(
                Stream.of("a", "b", "c", "d").map("%s lab loinc:33914-3 2 value=80"::formatted),
                IntStream.range(0, 20_000).mapToObj("e%d lab loinc:33914-3 1 value=90"::formatted))
            .collect(Collectors.joining("; ", "m fill rx:860975 9; ", ""));

    assertThat(evaluateDisputed(recordIds, chart)).isEqualTo(expected);
  }

  private static String evaluateDisputed(String recordIds, String chart) {
    RuleInput input = parseInput(chart);
    input
        .facts()
        .add(
            Fact.newBuilder()
                .setSourceId("source")
                .setPatientId("patient")
                .setQuarantineId("item")
                .addAllDisputedRecordIds(List.of(recordIds.split(" ")))
                .build());

    return formatOutcome(evaluateRule(BUNDLED, "metformin-renal", input));
  }

  @ParameterizedTest
  @CsvSource({
    "s order rx:855332 200 negated, indeterminate ?s",
    "s statement rx:855332 200 negated qualifier=stopped, indeterminate ?s",
    "s statement rx:855332 200 negated, clear",
    "s order rx:855332 200 negated arrived=57, clear",
    "s order rx:855332 50 negated, clear"
  })
  void aCourseWithAnUndatedStopMayHaveLastedUntilItsArrival(String stop, String expected) {
    RuleInput input = parseInput("d order rx:855332 20; " + stop);

    assertThat(formatOutcome(evaluateRule(BUNDLED, "inr-overdue", input))).isEqualTo(expected);
    assertThat(formatOutcome(evaluateRule(BUNDLED.withEngineVersion(2), "inr-overdue", input)))
        .isEqualTo("clear");
  }

  @ParameterizedTest
  @CsvSource({"1.03, critical", "1.05, clear"})
  void aResultOfARepeatedHourMayBeAnHourLater(String daysAgo, String expected) {
    RuleInput input =
        parseInput(
            "d fill rx:860975 9; f lab loinc:33914-3 1 value=90; e lab loinc:33914-3 "
                + daysAgo
                + " value=24 qualifier=repeatedHour");

    assertThat(formatOutcome(evaluateRule(BUNDLED, "metformin-renal", input))).startsWith(expected);
  }
}
