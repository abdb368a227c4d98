package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RoundClockTest {
  @Test
  void roundsStartAtAHigherRateThanTheyEnd() {
    var clock = new RoundClock();
    long nanos = System.nanoTime();
    long index = 0;
    var states = new ArrayList<Boolean>();

    for (int entriesPerSecond : List.of(0, 1200, 1500, 1200, 1000, 1200)) {
      nanos += TimeUnit.SECONDS.toNanos(1);
      index += entriesPerSecond;
      clock.recordProgress(index, 3, nanos);
      states.add(clock.isBusy());
    }

    assertThat(states).containsExactly(false, false, true, true, false, false);
  }
}
