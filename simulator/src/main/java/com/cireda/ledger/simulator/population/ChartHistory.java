package com.cireda.ledger.simulator.population;

/**
 * The charts of visited members who have years of history and take twelve drugs.
 *
 * @param years the age of the oldest facts; 0 keeps the standard population's charts of one year
 * @param longChartShare visited members who have at least {@code longChartFactCount} facts, in
 *     addition to the population's {@code factCount}
 * @param heartFailureShare visited members whose weights a rule reads
 */
public record ChartHistory(
    int years, double longChartShare, int longChartFactCount, double heartFailureShare) {
  public static final ChartHistory NONE = new ChartHistory(0, 0, 0, 0);

  public ChartHistory {
    if (years < 0) {
      throw new IllegalArgumentException("years %d must not be negative".formatted(years));
    }
    if (years == 0 && (longChartShare != 0 || heartFailureShare != 0)) {
      throw new IllegalArgumentException(
          "longChartShare %s and heartFailureShare %s must be 0 if years is 0"
              .formatted(longChartShare, heartFailureShare));
    }
  }
}
