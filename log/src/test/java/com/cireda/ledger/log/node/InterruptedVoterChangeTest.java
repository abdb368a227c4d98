package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedVoterChangeTest {
  private static final String APPEND_HOOK = "RaftServerImpl.appendEntries";
  private static final String VOTE_HOOK = "RaftServerImpl.requestVote";
  private static final Set<String> OLD_VOTER_IDS = Set.of("n0", "n1", "n2");

  @TempDir Path directory;

  /** The term of the latest dropped append, or 0 before the change of voters has begun. */
  private final AtomicLong droppedTerm = new AtomicLong();

  @AfterEach
  void removeHooks() {
    CodeInjectionForTesting.remove(APPEND_HOOK);
    CodeInjectionForTesting.remove(VOTE_HOOK);
  }

  /** The leader and two added voters are a majority of five, and the other two one of three. */
  @Test
  void reelectedLeaderCommitsNothingThatTheOldMajorityCanOverwrite() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 3)) {
      cluster.submitTimeout = Duration.ofSeconds(2);
      int leader = cluster.startAll().findLeader();
      allowOnlyCandidate("n" + leader);
      dropAppendsToOldVotersFromJointConfiguration();
      ReplicatedLog leaderLog = cluster.getLog(leader);
      var _ =
          Futures.runBlocking(() -> {
            leaderLog.setVoters(cluster.getPeers(0, 1, 2, 3, 4));
            return true;
          });
      TestCluster.waitUntil(
          "an added voter has the joint configuration",
          () -> droppedTerm.get() > 0 && cluster.getLog(3).getStatus().voters().size() > 3);
      long firstTerm = droppedTerm.get();
      cluster.crashNodes(leader);
      cluster.startNodes(leader);
      TestCluster.waitUntil("the leader is elected again", () -> droppedTerm.get() > firstTerm);
      boolean firstAdmitted =
          cluster
              .getLog(leader)
              .submit(createIncrement("cursor", 0))
              .thenApply(Receipt::admitted)
              .exceptionally(failure -> false)
              .join();

      cluster.crashNodes(leader, 3, 4);
      removeHooks();
      ReplicatedLog survivor = cluster.getLog(cluster.findLeader());
      boolean secondAdmitted = survivor.submit(createIncrement("cursor", 0)).join().admitted();

      assertThat(secondAdmitted).as("second increment from 0 admitted").isEqualTo(!firstAdmitted);
    }
  }

  private static void allowOnlyCandidate(String nodeId) {
    CodeInjectionForTesting.put(
        VOTE_HOOK,
        (localId, candidateId, arguments) -> {
          if (!candidateId.toString().equals(nodeId)) {
            throw new IllegalStateException("dropped the vote request of " + candidateId);
          }
          return true;
        });
  }

  private void dropAppendsToOldVotersFromJointConfiguration() {
    CodeInjectionForTesting.put(
        APPEND_HOOK,
        (localId, leaderId, arguments) -> {
          var request = (AppendEntriesRequestProto) arguments[1];
          boolean hasJointConfiguration =
              request.getEntriesList().stream()
                  .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0);
          if (OLD_VOTER_IDS.contains(localId.toString())
              && (hasJointConfiguration || droppedTerm.get() > 0)) {
            droppedTerm.accumulateAndGet(request.getLeaderTerm(), Math::max);
            throw new IllegalStateException("dropped the append to " + localId);
          }
          return true;
        });
  }
}
