package com.cireda.ledger.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  @Test
  void endsWithSustainedTrialNearTheLimit() throws Exception {
    for (double initialRate : List.of(100.0, 9000.0)) {
      List<Double> heldRates = new ArrayList<>();
      RateSearch.findRate(
          initialRate,
          0.05,
          0.05,
          (rate, probe) -> probe ? rate <= 2000 : heldRates.add(rate) && rate <= 1900);
      assertThat(heldRates.getLast()).isBetween(1800.0, 1900.0);
    }
  }

  @Test
  void endsIfNoRateIsSustained() throws Exception {
    for (boolean probesHold : List.of(false, true)) {
      List<Double> rates = new ArrayList<>();
      RateSearch.findRate(
          100, 0.5, 0.05, (rate, probe) -> rates.add(rate) && probesHold && probe && rate <= 200);
      assertThat(rates.getLast()).isBetween(1.0, 2.0);
    }
  }
}
