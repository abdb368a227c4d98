package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VoterStepsTest {
  @Test
  void addsFirstThenRemovesUnreachableVotersAndTheLeaderLast() {
    assertThat(VoterSteps.planSteps(createPeers("abc"), createPeers("de"), "a", Set.of("a", "b")))
        .containsExactly(
            createPeers("abcd"),
            createPeers("abcde"),
            createPeers("abde"),
            createPeers("ade"),
            createPeers("de"));
  }

  @Test
  void unchangedVotersAreOneStep() {
    assertThat(VoterSteps.planSteps(createPeers("abc"), createPeers("cba"), "a", Set.of()))
        .containsExactly(createPeers("cba"));
  }

  private static List<Peer> createPeers(String nodeIds) {
    return nodeIds.chars().mapToObj(id -> new Peer(Character.toString(id), "host", id)).toList();
  }
}
