package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Properties that let an evaluation cost what changed, over seeded random charts. */
class FactIndexTest {
  @Test
  void factsOutsideTheReadSetsChangeNoAssessment() {
    int unreadCount = 0;
    for (int seed = 0; seed < 1500; seed++) {
      var random = new Random(seed);
      RuleInput input = RandomCharts.generateInput(random, 1 + random.nextInt(12));
      Assessment expected = BUNDLED.evaluate(input);
      var facts = new ArrayList<>(input.facts());
      for (Fact fact : RandomCharts.generateInput(random, 30).facts()) {
        if ((BUNDLED.computeSetBits(fact) & expected.readSetBits()) == 0) {
          facts.add(fact.toBuilder().setRecordId("unread" + unreadCount++).build());
        }
      }
      for (long now :
          List.of(input.now(), Math.min(expected.nextChangeAt() - 1, input.now() + 4000 * DAY))) {
        assertThat(evaluateFacts(input, facts, now).outcomes())
            .as("seed %d", seed)
            .isEqualTo(expected.outcomes());
      }
    }
    assertThat(unreadCount).isGreaterThan(5000);
  }

  @Test
  void updatedIndexGivesTheAssessmentOfANewOne() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      RuleInput input = RandomCharts.generateInput(random, 1500);
      FactIndex index = BUNDLED.indexFacts(List.of());
      var records = new TreeMap<Integer, List<Fact>>();
      for (Fact fact : input.facts()) {
        int number = random.nextInt(1000);
        var variant = fact.toBuilder().setRecordId("r" + number);
        records.put(
            number,
            IntStream.range(0, random.nextInt(3))
                .mapToObj(count -> variant.setDisplay("v" + count).build())
                .toList());
        index.putRecord(number, records.get(number));
        if (random.nextInt(100) == 0) {
          long now = input.now() + random.nextLong(-30, 30) * DAY;
          List<Fact> facts = records.values().stream().flatMap(List::stream).toList();
          assertThat(evaluateFacts(input, index, now))
              .as("seed %d", seed)
              .isEqualTo(evaluateFacts(input, facts, now));
        }
      }
    }
  }

  private static Assessment evaluateFacts(RuleInput input, List<Fact> facts, long now) {
    return BUNDLED.evaluate(
        new RuleInput(
            input.demographics(), facts, now, input.behindKinds(), input.retainedEvidence()));
  }
}
