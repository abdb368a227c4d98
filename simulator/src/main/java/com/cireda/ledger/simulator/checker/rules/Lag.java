package com.cireda.ledger.simulator.checker.rules;

/**
 * The microseconds from the start of one fact to that of another, as docs/rules.md reads dates.
 *
 * @param nominal with each date at the start of its day
 */
record Lag(long min, long nominal, long max) {
  static Lag between(Fact from, Fact to) {
    long nominal = to.validFrom() - from.validFrom();
    String fromDay = from.validFromDay();
    String toDay = to.validFromDay();
    if (fromDay != null && fromDay.equals(toDay)) {
      return new Lag(0, 0, 0);
    }
    // Only beside a time may a date mean any instant of its day.
    return new Lag(
        fromDay != null && toDay == null ? to.validFrom() - (from.validFromEnd() - 1) : nominal,
        nominal,
        toDay != null && fromDay == null ? to.validFromEnd() - 1 - from.validFrom() : nominal);
  }
}
