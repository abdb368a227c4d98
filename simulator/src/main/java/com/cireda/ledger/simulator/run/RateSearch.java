package com.cireda.ledger.simulator.run;

import java.io.IOException;

/** Finds the highest rate that a cluster sustains for a whole phase. */
final class RateSearch {
  private static final double MAX_STEP = 0.5;
  private static final double MIN_SYNCS_PER_SECOND = 1;

  private RateSearch() {}

  /** One phase at a given rate. */
  interface Trial {
    boolean isSustained(double syncsPerSecond, boolean probe)
        throws IOException, InterruptedException;
  }

  /**
   * Brackets the rate with short probes, then lowers it until a full-length trial holds. That trial
   * is the last one run. The search ends with a failed trial if no rate of at least 1 sync/s holds.
   *
   * @param initialStep the first relative change of the rate; it doubles until the rate is
   *     bracketed
   * @param precision the relative width of the final bracket
   * @return the rate that held, or 0
   */
  static double findRate(double initialRate, double initialStep, double precision, Trial trial)
      throws IOException, InterruptedException {
    double rate = probeRate(initialRate, initialStep, precision, trial);
    for (double step = precision;
        rate >= MIN_SYNCS_PER_SECOND && !trial.isSustained(rate, false);
        step *= 1.4) {
      rate *= Math.max(0.5, 1 - step);
    }
    return rate < MIN_SYNCS_PER_SECOND ? 0 : rate;
  }

  /**
   * Returns the highest rate that a probe sustained, or 0. A rate has two tries, so that one stall
   * does not end the ascent.
   */
  static double probeRate(double initialRate, double initialStep, double precision, Trial trial)
      throws IOException, InterruptedException {
    double sustained = 0;
    double failed = Double.POSITIVE_INFINITY;
    double rate = Math.max(initialRate, MIN_SYNCS_PER_SECOND);
    double step = initialStep;
    while (sustained < failed * (1 - precision) && rate >= MIN_SYNCS_PER_SECOND) {
      boolean heldAtFirstTry = trial.isSustained(rate, true);
      if (heldAtFirstTry || trial.isSustained(rate, true)) {
        sustained = rate;
      } else {
        failed = rate;
      }
      rate =
          sustained == 0
              ? rate / (1 + step)
              : Math.min(rate * (1 + step), (sustained + failed) / 2);
      step = Math.min(2 * step, MAX_STEP);
    }
    return sustained;
  }
}
