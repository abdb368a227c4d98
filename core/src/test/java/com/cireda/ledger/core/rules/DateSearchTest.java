package com.cireda.ledger.core.rules;

import static com.cireda.ledger.core.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.core.rules.FactNotation.DAY;
import static com.cireda.ledger.core.rules.FactNotation.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.model.Fact;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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

  @Test
  void aConclusionIsCertainOnlyIfExactReadingsAgreeWithIt() {
    var unexplainedFlags = new ArrayList<String>();
    int flagCount = 0;
    for (int seed = 0; seed < CHART_COUNT; seed++) {
      var random = new Random(seed);
      RuleInput generated = RandomCharts.generateInput(random, 10 + random.nextInt(40));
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
    return input.withFacts(input.facts().stream().map(fact -> drawStart(fact, random)).toList());
  }

  /** Two draws in five are an extreme, so that two dates can be equal. */
  private static Fact drawStart(Fact fact, Random random) {
    if (!DateBound.isImprecise(fact.getValidFromDate())) {
      return fact;
    }
    long maxOffset =
        Math.clamp(
            NOW - fact.getValidFrom(), 0, DateBound.getLengthMicros(fact.getValidFromDate()) - 1);
    long offset = Math.clamp((long) (random.nextDouble(-0.33, 1.33) * maxOffset), 0, maxOffset);
    return fact.toBuilder().clearValidFromDate().setValidFrom(fact.getValidFrom() + offset).build();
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
