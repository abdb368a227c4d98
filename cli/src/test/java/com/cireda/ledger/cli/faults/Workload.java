package com.cireda.ledger.cli.faults;

import java.time.Duration;

/** Requests that one client repeats during faults, with assertions on the replies. */
interface Workload {
  /** The rounds of one instance run one after another. */
  void runRound(Round round);

  /** Runs once after the faults, when every round has ended. */
  default void finish(RecordingClient client) {}

  default Duration getRoundInterval() {
    return Duration.ofMillis(100);
  }
}
