package com.cireda.ledger.simulator.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.simulator.checker.rules.Chart;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.wire.Demographics;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Observation;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The results that the model permits for 30-day warfarin fills that are dated only by month. */
class PartialDateModelTest {
  private static final long NOW = Micros.parse("2027-04-13T12:00:00Z");

  @ParameterizedTest
  @CsvSource({
    // Only a fill of 12 to 16 February is both current and 56 days old.
    "2027-02, 1, UNKNOWN",
    "2027-01, 1, FALSE",
    "2027-03, 3, FALSE",
    "2027-03, 9, FALSE",
    "2027-03, 10, FALSE UNKNOWN",
    "2024-03, 10, FALSE"
  })
  void inrOverdueIsUnknownOnlyForAnInteriorDateOrPastTheLimit(
      String month, int fillCount, String expected) {
    var arrivalTimes = new HashMap<Fact, Long>();
    for (int index = 0; index < fillCount; index++) {
      arrivalTimes.put(createFill("fill" + index, month), NOW);
    }
    var chart = new Chart(new Demographics("A B", "1950-01-01", "female", null), arrivalTimes);

    assertThat(
            Rule.INR_OVERDUE.evaluate(chart, NOW, Set.of(), Set.of(), true).listPermittedResults())
        .map(result -> result.truth().name())
        .containsExactly(expected.split(" "));
  }

  private static Fact createFill(String recordId, String month) {
    var row =
        new Observation(
            null,
            "patient",
            recordId,
            1,
            null,
            "medicationDispense",
            "http://www.nlm.nih.gov/research/umls/rxnorm",
            "855332",
            null,
            null,
            null,
            month,
            null,
            30,
            false,
            List.of(),
            null,
            NOW);
    return Fact.of("pharmacy", row, ZoneOffset.UTC);
  }
}
