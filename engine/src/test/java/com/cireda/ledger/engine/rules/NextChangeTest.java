package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static com.cireda.ledger.engine.rules.FactNotation.NOW;
import static com.cireda.ledger.engine.rules.FactNotation.parseInput;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Source;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Properties of the bundled rules over seeded random charts. */
class NextChangeTest {
  private static final int SEED_COUNT = 1500;

  @Test
  void nothingChangesBeforeTheReportedTime() {
    var firedRuleIndexes = new HashSet<Integer>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      RuleInput input = RandomCharts.generateInput(random, 1 + random.nextInt(60));
      // Steps from change to change, so the first instant of each interval is covered too.
      for (int step = 0; step < 12; step++) {
        Assessment assessment = BUNDLED.evaluate(input);
        assertThat(assessment.nextChangeAt()).as("seed %d", seed).isGreaterThan(input.now());
        long end = Math.min(assessment.nextChangeAt(), input.now() + 4000 * DAY);
        for (long time : List.of(end - 1, random.nextLong(input.now(), end))) {
          assertThat(BUNDLED.evaluate(copyInput(input, time, input.behindKinds())).outcomes())
              .as("seed %d at %d", seed, time)
              .isEqualTo(assessment.outcomes());
        }
        IntStream.range(0, assessment.outcomes().size())
            .filter(index -> assessment.outcomes().get(index) instanceof RuleOutcome.Fires)
            .forEach(firedRuleIndexes::add);
        input = copyInput(input, end, input.behindKinds());
      }
    }
    assertThat(firedRuleIndexes).hasSameSizeAs(BUNDLED.getRules());
  }

  @Test
  void factsOutsideTheReadSetChangeNothing() {
    int unreadCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RuleInput input = RandomCharts.generateInput(new Random(seed), 60);
      var facts = new ArrayList<>(input.facts().subList(0, 10));
      var growing =
          new RuleInput(input.demographics(), facts, NOW, input.behindKinds(), _ -> List.of());
      Assessment expected = BUNDLED.evaluate(growing);
      input.facts().stream()
          .skip(10)
          .filter(fact -> (BUNDLED.computeSetBits(fact) & expected.readSetBits()) == 0)
          .forEach(facts::add);
      unreadCount += facts.size() - 10;
      assertThat(BUNDLED.evaluate(growing).outcomes())
          .as("seed %d", seed)
          .isEqualTo(expected.outcomes());
    }
    assertThat(unreadCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"197361, true", "966222, false"})
  void anAllergyReadsOnlyDrugsWithItsSubstance(String drugCode, boolean expected) {
    long readSetBits = BUNDLED.evaluate(parseInput("a allergy rx:17767 9")).readSetBits();
    Fact fill = FactNotation.parseFact("d fill rx:" + drugCode + " 1");
    assertThat((BUNDLED.computeSetBits(fill) & readSetBits) != 0).isEqualTo(expected);
  }

  @Test
  void lateSourcesKeepAnOutcomeOrMakeItUnknown() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RuleInput input = RandomCharts.generateInput(new Random(seed), 40);
      var fresh = BUNDLED.evaluate(copyInput(input, NOW, Set.of())).outcomes();
      var behind =
          BUNDLED.evaluate(copyInput(input, NOW, EnumSet.allOf(Source.Kind.class))).outcomes();
      for (int index = 0; index < fresh.size(); index++) {
        assertThat(fresh.get(index))
            .as("seed %d", seed)
            .isNotEqualTo(new RuleOutcome.Unknown(false, List.of()));
        if (!(behind.get(index) instanceof RuleOutcome.Unknown)) {
          assertThat(removeUnknownRecords(behind.get(index)))
              .as("seed %d", seed)
              .isEqualTo(removeUnknownRecords(fresh.get(index)));
          assertThat(behind.get(index).unknownRecords())
              .containsAll(fresh.get(index).unknownRecords());
        }
      }
    }
  }

  @Test
  void hidingACodeOrQuarantiningARecordNeverClearsARuleThatFires() {
    int hiddenEvidenceCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RuleInput input = RandomCharts.generateInput(new Random(seed), 20);
      List<RuleOutcome> outcomes = BUNDLED.evaluate(input).outcomes();
      for (int index = 0; index < outcomes.size(); index++) {
        if (outcomes.get(index) instanceof RuleOutcome.Fires fires) {
          Fact cited = fires.supporting().get(seed % fires.supporting().size());
          Fact hidden =
              seed % 3 > 0
                  ? cited.toBuilder().setSystem("hidden").build()
                  : Fact.newBuilder()
                      .setQuarantineId("item")
                      .addPossibleTypes(cited.getType())
                      .build();
          var facts = new ArrayList<>(input.facts());
          facts.set(facts.indexOf(cited), hidden);
          var changed =
              new RuleInput(input.demographics(), facts, NOW, input.behindKinds(), _ -> List.of());
          assertThat(BUNDLED.evaluate(changed).outcomes().get(index))
              .as("seed %d, rule %d", seed, index)
              .isNotInstanceOf(RuleOutcome.Clear.class);
          hiddenEvidenceCount++;
        }
      }
    }
    assertThat(hiddenEvidenceCount).isGreaterThan(SEED_COUNT / 2);
  }

  @ParameterizedTest
  @CsvSource({
    "a fill rx:860975 10 supply=30, 50",
    "a fill rx:1049221 2 supply=5, 3",
    "a order rx:860975 -4, 4",
    "a order rx:860975 9; b lab loinc:33914-3 300 value=20; c lab loinc:33914-3 100 value=20, 265",
    "died=-2, 2",
    "a fill rx:314231 60 supply=30; b fill rx:314231 30 supply=30, 15"
  })
  void reportsTheFirstDeadline(String chart, long expectedDays) {
    assertThat(BUNDLED.evaluate(parseInput(chart)).nextChangeAt())
        .isBetween(NOW + expectedDays * DAY, NOW + expectedDays * DAY + 1);
  }

  @Test
  void setsNoTimerWhenNothingCanChange() {
    var input = parseInput("a statement rx:860975 9; b lab loinc:33914-3 400 value=20");
    assertThat(BUNDLED.evaluate(input).nextChangeAt()).isEqualTo(Long.MAX_VALUE);
  }

  private static RuleOutcome removeUnknownRecords(RuleOutcome outcome) {
    return outcome instanceof RuleOutcome.Fires fires
        ? new RuleOutcome.Fires(
            fires.severity(), fires.summary(), fires.supporting(), fires.contradicting(), List.of())
        : outcome;
  }

  private static RuleInput copyInput(RuleInput input, long now, Set<Source.Kind> behindKinds) {
    return new RuleInput(
        input.demographics(), input.facts(), now, behindKinds, input.retainedEvidence());
  }
}
