package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class VoteDeadlineTest {
  private final VoteDeadline deadline = new VoteDeadline(Duration.ofNanos(450));

  @Test
  void requestAfterAPauseDoesNotExtendItsTerm() {
    deadline.recordRequest(7, 0);
    assertThat(deadline.acceptsVote(7, 450)).isTrue();

    deadline.recordRequest(7, 1000);
    assertThat(deadline.acceptsVote(7, 1001)).isFalse();

    deadline.recordRequest(8, 1002);
    assertThat(deadline.acceptsVote(8, 1003)).isTrue();
    assertThat(deadline.acceptsVote(7, 1003)).isFalse();
  }
}
