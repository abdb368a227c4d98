package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.LogPosition;
import org.junit.jupiter.api.Test;

class VoteGateTest {
  private static final LogPosition TARGET = Protos.toPosition(4, 900);
  private static final LogPosition BEHIND = Protos.toPosition(4, 899);

  private final VoteGate gate = new VoteGate();

  @Test
  void votesOnlyWithTermsAndOnlyInLaterTerms() {
    gate.checkCaughtUp(TARGET);
    assertThat(gate.mayVoteFor(TARGET, 9, false)).isFalse();
    gate.offerTerms(new RecoveryTerms(5, TARGET));
    gate.checkCaughtUp(BEHIND);
    assertThat(gate.mayVoteFor(BEHIND, 9, false)).isFalse();
    assertThat(gate.mayVoteFor(TARGET, 5, false)).isFalse();
    gate.checkCaughtUp(TARGET);
    assertThat(gate.mayVoteFor(TARGET, 5, false)).isFalse();
    assertThat(gate.mayVoteFor(TARGET, 6, false)).isTrue();
  }

  @Test
  void votesEarlyOnlyForTheMostCompleteLog() {
    gate.offerTerms(new RecoveryTerms(5, TARGET));
    assertThat(gate.mayVoteFor(BEHIND, 6, false)).isFalse();
    assertThat(gate.mayVoteFor(TARGET, 6, false)).isTrue();
    assertThat(gate.isRecovered()).isFalse();
  }
}
