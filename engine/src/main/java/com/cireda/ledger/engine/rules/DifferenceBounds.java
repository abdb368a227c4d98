package com.cireda.ledger.engine.rules;

import java.util.Arrays;

/**
 * A satisfiable conjunction of constraints {@code x - y <= c} on integer variables, as a closed
 * difference bound matrix. Variable {@link #ZERO} is the constant 0. Immutable.
 */
final class DifferenceBounds {
  static final int ZERO = 0;
  static final DifferenceBounds EMPTY = new DifferenceBounds(new long[1][1]);

  /** Item {@code [x][y]} is the greatest value of {@code x - y}. */
  private final long[][] maximums;

  private DifferenceBounds(long[][] maximums) {
    this.maximums = maximums;
  }

  int getVariableCount() {
    return maximums.length;
  }

  long getMaxDifference(int left, int right) {
    return maximums[left][right];
  }

  long getMinimum(int variable) {
    return -maximums[ZERO][variable];
  }

  long getMaximum(int variable) {
    return maximums[variable][ZERO];
  }

  /** Adds an independent variable with the next index. */
  DifferenceBounds withVariable(long minimum, long maximum) {
    int added = maximums.length;
    long[][] grown = new long[added + 1][];
    grown[added] = new long[added + 1];
    for (int other = 0; other < added; other++) {
      grown[other] = Arrays.copyOf(maximums[other], added + 1);
      grown[other][added] = getMaximum(other) - minimum;
      grown[added][other] = maximum - getMinimum(other);
    }
    return new DifferenceBounds(grown);
  }

  /** Adds {@code left - right <= maximum}, which some solution must satisfy. */
  DifferenceBounds withConstraint(int left, int right, long maximum) {
    long[][] tightened = new long[maximums.length][maximums.length];
    for (int row = 0; row < maximums.length; row++) {
      for (int column = 0; column < maximums.length; column++) {
        tightened[row][column] =
            Math.min(
                maximums[row][column], maximums[row][left] + maximum + maximums[right][column]);
      }
    }
    return new DifferenceBounds(tightened);
  }

  /** Adds {@code minuend - subtrahend > bound}, which some solution must satisfy. */
  DifferenceBounds withNegatedConstraint(int minuend, int subtrahend, long bound) {
    return withConstraint(subtrahend, minuend, -bound - 1);
  }
}
