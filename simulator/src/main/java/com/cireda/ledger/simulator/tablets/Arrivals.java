package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.simulator.scenario.Scenario;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Computes due times. Every worker computes the whole schedule and takes its own devices' part. */
public final class Arrivals {
  private Arrivals() {}

  /** Returns ascending offsets in seconds, exactly {@code perSecond * seconds} of them. */
  public static double[] computeOffsets(
      Scenario.Arrival arrival, double perSecond, double seconds, RandomGenerator random) {
    double[] offsets = new double[(int) Math.round(perSecond * seconds)];
    Arrays.setAll(
        offsets,
        index ->
            seconds
                * switch (arrival) {
                  case UNIFORM -> (double) index / offsets.length;
                  case POISSON -> random.nextDouble();
                  case PEAK -> (random.nextDouble() + random.nextDouble()) / 2;

                  case SURGE ->
                      random.nextInt(8) < 3 ? random.nextDouble(0.4, 0.6) : random.nextDouble();
                  case BURST -> 0;
                });
    Arrays.sort(offsets);
    return offsets;
  }
}
