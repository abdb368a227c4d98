package com.cireda.ledger.log.voter;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.VoterSet;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExclusionPolicyTest {
  private final ExclusionPolicy policy = new ExclusionPolicy();
  private Exclusion current = Exclusion.getDefaultInstance();
  private long nowNanos;

  @Test
  void soleWitnessHasALeaseUntilTheOutageIsLong() {
    assertThat(proposeAfter(Duration.ZERO, 3, 1).getExcludedIdsList()).isEmpty();

    assertThat(proposeAfter(ExclusionPolicy.MIN_SILENCE, 3, 1).getExcludedIdsList())
        .containsExactly("n2");
    assertThat(current.getLeaseNanos()).isEqualTo(ExclusionPolicy.LEASE.toNanos());

    assertThat(proposeAfter(ExclusionPolicy.LONG_OUTAGE, 3, 1).getExcludedIdsList())
        .containsExactly("n2");
    assertThat(current.hasLeaseNanos()).isFalse();
  }

  @Test
  void fiveVotersExcludeTwoSilentOnesUntilEitherReturns() {
    var _ = proposeAfter(Duration.ZERO, 5, 1, 2, 3);
    assertThat(proposeAfter(Duration.ofHours(1), 5, 1, 2).getExcludedIdsList()).isEmpty();

    Exclusion exclusion = proposeAfter(ExclusionPolicy.MIN_SILENCE, 5, 1, 2);
    assertThat(exclusion.getExcludedIdsList()).containsExactly("n3", "n4");
    assertThat(exclusion.hasLeaseNanos()).isFalse();

    var _ = proposeAfter(Duration.ZERO, 5, 1);
    assertThat(proposeAfter(Duration.ofHours(1), 5, 1)).isEqualTo(exclusion);
    assertThat(proposeAfter(Duration.ZERO, 5, 1, 2, 4).getExcludedIdsList()).isEmpty();
  }

  private Exclusion proposeAfter(Duration delay, int voterCount, int... reachableNodes) {
    nowNanos += delay.toNanos();
    List<Peer> voters =
        IntStream.range(0, voterCount)
            .mapToObj(node -> new Peer("n" + node, "host", node))
            .toList();
    NodeStatus own =
        NodeStatus.newBuilder()
            .setNodeId("n0")
            .setLastEntry(Protos.toPosition(1, 1))
            .setVoters(VoterSet.newBuilder().addAllCurrent(Protos.toAddresses(voters)))
            .build();
    List<NodeStatus> replies =
        IntStream.of(reachableNodes)
            .mapToObj(
                node -> NodeStatus.newBuilder().setNodeId("n" + node).setAvailable(true).build())
            .toList();
    current = policy.proposeExclusion(own, replies, current, nowNanos);
    return current;
  }
}
