package com.cireda.ledger.log.voter;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.LogPosition;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RecoveryTerms;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryPolicyTest {
  private static final LogPosition LONG_LOG = Protos.toPosition(4, 900);
  private static final LogPosition SHORT_LOG = Protos.toPosition(3, 950);

  @Test
  void oneOfThreeNeedsBothOthersEvenIfTheLeaderHasReplied() {
    assertThat(decideRecovery(3, true, createLeader(1)))
        .isInstanceOf(RecoveryPolicy.Decision.Wait.class);
    assertThat(decideRecovery(3, true, createLeader(1), createRecovered(2).setTerm(6)))
        .isEqualTo(new RecoveryPolicy.Decision.Proceed(new RecoveryTerms(6, LONG_LOG)));
  }

  @Test
  void oneOfFiveNeedsThreeRecoveredVotersIncludingTheCurrentLeader() {
    assertThat(decideRecovery(5, true, createLeader(1), createRecovered(2), createRecovered(3)))
        .isEqualTo(new RecoveryPolicy.Decision.Proceed(new RecoveryTerms(4, LONG_LOG)));
    assertThat(
            List.of(
                decideRecovery(5, true, createLeader(1), createRecovered(2)),
                decideRecovery(5, true, createLeader(1), createRecovered(2), createRecovering(3)),
                decideRecovery(5, true, createRecovered(1), createRecovered(2), createRecovered(3)),
                decideRecovery(
                    5, true, createLeader(1), createRecovered(2), createRecovered(3).setTerm(5)),
                decideRecovery(5, true, createLeader(1), createRecovered(2), createRecovered(7)),
                decideRecovery(5, false, createLeader(1), createRecovered(2), createRecovered(3))))
        .hasOnlyElementsOfType(RecoveryPolicy.Decision.Wait.class);
  }

  @Test
  void afterAPowerCutRecoveringVotersCountOnceAllHaveReplied() {
    assertThat(
            decideRecovery(
                3,
                false,
                createRecovering(1).setLastEntry(LONG_LOG).setTerm(4),
                createRecovering(2)))
        .isEqualTo(new RecoveryPolicy.Decision.Proceed(new RecoveryTerms(4, LONG_LOG)));
    assertThat(
            decideRecovery(3, true, createRecovering(1), createRecovering(2).setAvailable(false)))
        .isInstanceOf(RecoveryPolicy.Decision.Wait.class);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void oneVotersRecordOrConfigurationDelaysTheRestartOfAMajorityOnly(boolean isRecorded) {
    NodeStatus.Builder informed =
        isRecorded
            ? createRecovering(1).addForgottenVoterIds("n5")
            : createRecovering(1).addAwaitedNodeIds("n5");

    assertThat(decideRecovery(3, true, informed, createLeader(2)))
        .isInstanceOf(RecoveryPolicy.Decision.Wait.class);
    assertThat(
            decideRecovery(
                5, true, informed, createLeader(2), createRecovered(3), createRecovered(4)))
        .isInstanceOf(RecoveryPolicy.Decision.Proceed.class);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 4, n3, n3",
    "3, 4, n2, ''",
    "3, 5, n3 n4, n3 n4",
    "1, 3, n1 n2, ''",
    "5, 9, n2 n5 n8, n5 n8",
    "4, 9, n4 n5 n6, n4 n5 n6"
  })
  void everySilentNonVoterIsAwaitedExceptByASoleVoter(
      int voterCount, int nodeCount, String silentIds, String expectedIds) {
    List<Peer> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new Peer("n" + index, "host", index))
            .toList();
    Set<String> repliedIds =
        nodes.stream()
            .map(Peer::nodeId)
            .filter(id -> !silentIds.contains(id))
            .collect(Collectors.toSet());

    List<String> awaitedIds =
        RecoveryPolicy.listSilentNonVoters(nodes, createVoters(voterCount).build(), repliedIds);

    assertThat(String.join(" ", awaitedIds)).isEqualTo(expectedIds);
  }

  @Test
  void clusterIsCreatedOnlyIfNoVoterEverHadALogAndAllAgreeOnTheInitialState() {
    NodeStatus own = createEmpty(0).setVoters(createVoters(2).clearSeenAt()).build();
    assertThat(decideRecovery(own, List.of(createEmpty(1).build()), true))
        .isInstanceOf(RecoveryPolicy.Decision.CreateCluster.class);
    assertThat(
            List.of(
                decideRecovery(own, List.of(), true),
                decideRecovery(own, List.of(createEmpty(1).setDamaged(true).build()), true),
                decideRecovery(own, List.of(createEmpty(1).setInitialStateHash(1).build()), true),
                decideRecovery(
                    own.toBuilder().setVoters(createVoters(2)).build(),
                    List.of(createEmpty(1).build()),
                    true)))
        .hasOnlyElementsOfType(RecoveryPolicy.Decision.Wait.class);
  }

  private static RecoveryPolicy.Decision decideRecovery(
      int voterCount, boolean earlierVotesExpired, NodeStatus.Builder... others) {
    return decideRecovery(
        createRecovering(0).setVoters(createVoters(voterCount)).build(),
        Stream.of(others).map(NodeStatus.Builder::build).toList(),
        earlierVotesExpired);
  }

  private static VoterSet.Builder createVoters(int voterCount) {
    return VoterSet.newBuilder()
        .setSeenAt(LONG_LOG)
        .addAllCurrent(
            Protos.toAddresses(
                IntStream.range(0, voterCount)
                    .mapToObj(node -> new Peer("n" + node, "host", node))
                    .toList()));
  }

  private static NodeStatus.Builder createEmpty(int node) {
    return NodeStatus.newBuilder()
        .setNodeId("n" + node)
        .setAvailable(true)
        .setInitialStateHash(0)
        .setLastEntry(Protos.EMPTY_LOG);
  }

  private static NodeStatus.Builder createRecovering(int node) {
    return createEmpty(node).setTerm(3).setLastEntry(SHORT_LOG);
  }

  private static NodeStatus.Builder createRecovered(int node) {
    return createRecovering(node).setTerm(4).setRecovered(true);
  }

  private static NodeStatus.Builder createLeader(int node) {
    return createRecovered(node).setLastEntry(LONG_LOG).setLeader(true);
  }

  private static RecoveryPolicy.Decision decideRecovery(
      NodeStatus own, List<NodeStatus> others, boolean earlierVotesExpired) {
    return RecoveryPolicy.decideRecovery(own, others, earlierVotesExpired, new HistoryId("test"));
  }
}
