package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.evaluateRule;
import static com.cireda.ledger.engine.rules.FactNotation.parseFact;
import static com.cireda.ledger.engine.rules.FactNotation.parseInput;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A pharmacy reports a fill with its time, and two payers report it with its date. */
class RepeatedFillTest {
  @Test
  void aFillCountsOnceAtEveryHourInEveryTimeZone() {
    for (int offsetHours = -12; offsetHours <= 14; offsetHours++) {
      for (int hour = 0; hour < 24; hour++) {
        assertThat(evaluateFills(offsetHours, hour, "2026-09-29"))
            .as("one fill at hour %d, offset %d", hour, offsetHours)
            .isInstanceOf(RuleOutcome.Clear.class);
        assertThat(evaluateFills(offsetHours, hour, "2026-08-10", "2026-09-29", "2026-11-18"))
            .as("three fills at hour %d, offset %d", hour, offsetHours)
            .isInstanceOf(RuleOutcome.Fires.class);
      }
    }
  }

  private static RuleOutcome evaluateFills(int offsetHours, int hour, String... dates) {
    List<Fact> facts = new ArrayList<>();
    for (String date : dates) {
      Fact utcClaim = parseFact(date + " fill rx:83367 @" + date + " supply=30");
      long dayStart = utcClaim.getValidFrom() - HOURS.toMicros(offsetHours);
      facts.add(utcClaim);
      facts.add(utcClaim.toBuilder().setSourceId("payer").setValidFrom(dayStart).build());
      facts.add(
          utcClaim.toBuilder()
              .setSourceId("pharmacy")
              .clearValidFromDate()
              .setValidFrom(dayStart + HOURS.toMicros(hour))
              .build());
    }
    return evaluateRule(BUNDLED, "refill-gap", parseInput("born=1966-06-15").withFacts(facts));
  }
}
