package com.cireda.ledger.engine.rules;

/** An instant at a fixed distance from the start or the end of {@code fact}. */
record FactTime(IndexedFact fact, boolean isEnd, long offsetMicros) {
  static FactTime ofStart(IndexedFact fact) {
    return new FactTime(fact, false, 0);
  }

  static FactTime ofEnd(IndexedFact fact) {
    return new FactTime(fact, true, 0);
  }

  FactTime plus(long micros) {
    return new FactTime(fact, isEnd, offsetMicros + micros);
  }

  /** Returns {@code micros} as an instant that moves with this one. */
  FactTime shiftTo(long micros) {
    return plus(micros - toMicros());
  }

  long toMicros() {
    return (isEnd ? fact.end() : fact.start()) + offsetMicros;
  }
}
