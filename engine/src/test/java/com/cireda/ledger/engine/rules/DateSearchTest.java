package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static com.cireda.ledger.engine.rules.FactNotation.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateSearchTest {
  private static final int CHART_COUNT = Integer.getInteger("dates.chartCount", 300);
  private static final int SAMPLE_COUNT = 40;

  /** A reading that changes an outcome can be one day of a month for each of two dates. */
  private static final int MAX_SAMPLE_COUNT = 4000;

  @ParameterizedTest
  @CsvSource({
    "statement, @2026, '', clear",
    "order, @2026-11, '', clear",
    "fill, @2026, '', clear",
    "statement, @2026, ; b fill rx:197591 1, critical",
    "fill, @2027-01, ; b fill rx:197591 1, critical",
    "fill, @2026-12, ; b fill rx:197591 1, indeterminate"
  })
  void manyPartialDatesFlagOnlyARuleThatTheyCanChange(
      String type, String date, String otherFacts, String expected) {
    String opioids =
        Stream.of("7052", "7804", "5489", "3423", "10689", "4337", "2670", "6813")
            .map(code -> "d%s %s rx:%s %s".formatted(code, type, code, date))
            .collect(Collectors.joining(";"));

    RuleOutcome outcome =
        FactNotation.evaluateRule(
            BUNDLED, "opioid-benzodiazepine", FactNotation.parseInput(opioids + otherFacts));

    assertThat(formatConclusion(outcome)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "a fill rx:314076 2 supply=30; b fill rx:314076 @2026 to=-18, clear",
    "a fill rx:314076 17 supply=30; b fill rx:314076 @2026-11 to=40, info",
    "a fill rx:314076 17 supply=30; b fill rx:314076 @2026-11 to=25, indeterminate"
  })
  void aSupplyUntilAnEndIsFlaggedOnlyIfItsStartMatters(String chart, String expected) {
    RuleOutcome outcome =
        FactNotation.evaluateRule(BUNDLED, "refill-gap", FactNotation.parseInput(chart));

    assertThat(formatConclusion(outcome)).isEqualTo(expected);
  }

  @Test
  void aConclusionIsCertainOnlyIfExactReadingsAgreeWithIt() {
    compareWithExactReadings(random -> RandomCharts.generateInput(random, 10 + random.nextInt(40)));
  }

  @Test
  void aCoverageIsCertainOnlyIfExactReadingsAgreeWithIt() {
    compareWithExactReadings(DateSearchTest::generateFills);
  }

  private static RuleInput generateFills(Random random) {
    var chart = new StringJoiner(";");
    for (int index = random.nextInt(2, 6); index > 0; index--) {
      double daysAgo = random.nextDouble(random.nextBoolean() ? 70 : 200);
      String supply =
          random.nextBoolean()
              ? "supply=" + List.of(7, 31, 90).get(random.nextInt(3))
              : "to=" + (daysAgo - random.nextInt(1, 60));
      chart.add("f%d fill rx:314076 %s %s".formatted(index, daysAgo, supply));
    }
    return FactNotation.parseInput(chart.toString());
  }

  /** Dates a quarter of each chart's facts by month. */
  private static void compareWithExactReadings(Function<Random, RuleInput> generator) {
    var unexplainedFlags = new ArrayList<String>();
    int flagCount = 0;
    for (int seed = 0; seed < CHART_COUNT; seed++) {
      var random = new Random(seed);
      RuleInput generated = generator.apply(random);
      RuleInput input =
          generated.withFacts(
              generated.facts().stream()
                  .map(fact -> random.nextInt(4) == 0 ? truncateToMonth(fact) : fact)
                  .toList());
      List<String> actual = listConclusions(input);
      List<Set<String>> sampled = actual.stream().<Set<String>>map(_ -> new HashSet<>()).toList();
      int sampleCount = 0;
      for (int index = 0; index < actual.size(); index++) {
        String conclusion = actual.get(index);
        Set<String> expected = sampled.get(index);
        boolean isFlagged = conclusion.equals("indeterminate") || conclusion.endsWith("?");
        for (;
            sampleCount < SAMPLE_COUNT
                || (isFlagged && isCertain(expected) && sampleCount < MAX_SAMPLE_COUNT);
            sampleCount++) {
          var conclusions = listConclusions(drawReading(input, random)).iterator();
          sampled.forEach(set -> set.add(conclusions.next()));
        }
        String description = "seed " + seed + ", " + BUNDLED.getRules().get(index).id();
        flagCount += expected.size() > 1 ? 1 : 0;
        if (!isFlagged) {
          assertThat(expected).as(description).containsExactly(conclusion);
        } else if (isCertain(expected)) {
          unexplainedFlags.add(description);
        }
      }
    }
    assertThat(flagCount).isGreaterThan(CHART_COUNT / 10);
    assertThat(unexplainedFlags).isEmpty();
  }

  private static boolean isCertain(Set<String> conclusions) {
    return conclusions.size() == 1 && !conclusions.contains("indeterminate");
  }

  private static Fact truncateToMonth(Fact fact) {
    LocalDate first = LocalDate.ofEpochDay(fact.getValidFrom() / DAY).withDayOfMonth(1);
    return fact.toBuilder()
        .setValidFrom(first.toEpochDay() * DAY)
        .setValidFromDate(first.toString().substring(0, 7))
        .build();
  }

  private static RuleInput drawReading(RuleInput input, Random random) {
    return input.withFacts(
        input.facts().stream().map(fact -> drawStart(fact, input.facts(), random)).toList());
  }

  /** Many draws are an extreme or another fact's start, so that two dates can be equal. */
  private static Fact drawStart(Fact fact, List<Fact> chart, Random random) {
    if (!DateBound.isImprecise(fact.getValidFromDate())) {
      return fact;
    }
    long maxOffset =
        Math.clamp(
            NOW - fact.getValidFrom(), 0, DateBound.getLengthMicros(fact.getValidFromDate()) - 1);
    long offset = Math.clamp((long) (random.nextDouble(-0.33, 1.33) * maxOffset), 0, maxOffset);
    long otherOffset = chart.get(random.nextInt(chart.size())).getValidFrom() - fact.getValidFrom();
    if (otherOffset >= 0 && otherOffset <= maxOffset && random.nextInt(4) == 0) {
      offset = otherOffset;
    }
    var exact = fact.toBuilder().clearValidFromDate().setValidFrom(fact.getValidFrom() + offset);
    if (fact.getType() == Fact.Type.MEDICATION_DISPENSE && fact.hasValidTo()) {
      // A reading after the end has no supply, but an exact fill of that kind has the default.
      exact.setValidTo(Math.max(fact.getValidTo(), exact.getValidFrom() + 1));
    }
    return exact.build();
  }

  private static List<String> listConclusions(RuleInput input) {
    return BUNDLED.evaluate(input).outcomes().stream()
        .map(DateSearchTest::formatConclusion)
        .toList();
  }

  private static String formatConclusion(RuleOutcome outcome) {
    return FactNotation.formatOutcome(outcome).split(" ", 2)[0];
  }
}
