package com.cireda.ledger.simulator.measure;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;

/**
 * One period of load.
 *
 * @param start the common start of all processes on all machines
 */
public record Phase(int index, Instant start, double syncsPerSecond, double seconds, Kind kind) {
  /** The purpose of a phase. */
  public enum Kind {
    /** Lets the nodes compile their hot paths; its waits are no result. */
    WARMUP,
    /** The live feeds without syncs, for their share of the CPU time. */
    FEED,
    /** A short trial of a rate. */
    PROBE,
    /** The only kind with events, a backfill and a cooldown. */
    FULL
  }

  @JsonIgnore
  public boolean isFull() {
    return kind == Kind.FULL;
  }
}
