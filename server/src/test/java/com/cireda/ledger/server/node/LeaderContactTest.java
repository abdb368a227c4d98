package com.cireda.ledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaderContactTest {
  private final LeaderContact contact = new LeaderContact();

  private boolean recordSample(long millis, boolean hasLeader, boolean isReceivingEntries) {
    contact.recordSample(TimeUnit.MILLISECONDS.toNanos(millis), hasLeader, isReceivingEntries);
    return contact.lacksLeader();
  }

  @Test
  void oneSampleWithoutALeaderAfterAStallIsNoLossOfContact() {
    recordSample(0, true, true);

    assertThat(recordSample(2000, false, true)).isFalse();
    assertThat(recordSample(2100, true, true)).isFalse();
    assertThat(recordSample(4000, false, true)).isFalse();
  }

  @Test
  void entriesWithoutALeaderAreALossOfContactUntilALeaderAnswers() {
    recordSample(0, true, true);

    assertThat(recordSample(100, false, true)).isFalse();
    assertThat(recordSample(700, false, true)).isTrue();
    assertThat(recordSample(800, false, false)).isTrue();
    assertThat(recordSample(900, true, false)).isFalse();
  }

  @Test
  void anElectionIsNoLossOfContact() {
    recordSample(0, false, false);

    assertThat(recordSample(2000, false, false)).isFalse();
    assertThat(recordSample(2100, false, true)).isFalse();
  }
}
