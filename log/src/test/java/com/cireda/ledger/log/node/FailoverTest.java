package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.createEntry;
import static com.cireda.ledger.log.node.Entries.createIncrement;
import static com.cireda.ledger.log.node.Entries.readEntries;
import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.truncateThrough;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.SubmitException;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.voter.Voter;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverTest {
  @TempDir Path directory;

  @Test
  void submissionsAndTailsOnANonVoterSurviveCrashesOfTheLeader() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll();
        Workload workload = new Workload(cluster.getLog(3));
        LogTail tail = cluster.getLog(3).openTail(1, Set.of(0))) {
      List<CommittedEntry> tailed = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        int leader = cluster.findLeader();
        workload.waitForProgress();
        cluster.crashNodes(leader);
        workload.waitForProgress();
        long committedIndex = cluster.getLog(3).getStatus().committedIndex();
        while (tailed.size() < committedIndex) {
          tailed.addAll(tail.poll(TestCluster.TIMEOUT));
        }
        cluster.startNodes(leader);
        cluster.waitUntilHealthy();
      }
      Map<String, Receipt> expected = workload.stopAndGetReceipts();
      for (int node = 0; node < 4; node++) {
        assertThat(readTexts(cluster.getLog(node), 1)).isEqualTo(expected);
        assertThat(readEntries(cluster.getLog(node), 1, tailed.size(), Set.of(0)))
            .isEqualTo(tailed);
      }
    }
  }

  @Test
  void restartOfEveryVoterKeepsTimesAdmissionsAndRegisters() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      long truncatedIndex = cluster.getLog(0).submit(createIncrement("cursor", 0)).join().index();
      cluster.getLog(0).submit(createIncrement("cursor", 0)).join();
      long lastIndex = cluster.getLog(0).submit(createIncrement("cursor", 1)).join().index();
      List<CommittedEntry> expected =
          readEntries(cluster.getLog(0), truncatedIndex + 1, lastIndex, Set.of(0));
      for (int node = 0; node < 3; node++) {
        truncateThrough(cluster.getLog(node), truncatedIndex);
      }
      cluster.crashNodes(0, 1, 2);
      cluster.startAll();
      for (int node = 0; node < 3; node++) {
        assertThat(readEntries(cluster.getLog(node), truncatedIndex + 1, lastIndex, Set.of(0)))
            .isEqualTo(expected);
      }
      assertThat(cluster.getLog(1).submit(createIncrement("cursor", 2)).join().admitted()).isTrue();
      assertThatThrownBy(() -> readTexts(cluster.getLog(1), truncatedIndex))
          .isInstanceOfSatisfying(
              LogTruncatedException.class,
              e -> assertThat(e.getFirstRetainedIndex()).isEqualTo(truncatedIndex + 1));
    }
  }

  @Test
  void withoutAQuorumSubmissionsFailAsNotCommitted() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3)) {
      cluster.submitTimeout = Duration.ofSeconds(1);
      int leader = cluster.startAll().findLeader();
      cluster.crashNodes((leader + 1) % 3, (leader + 2) % 3);
      cluster.waitUntilWaitingFor(leader, "a log leader; unreachable voters: n");
      assertThatThrownBy(() -> cluster.getLog(leader).submit(createEntry("refused")).join())
          .cause()
          .isInstanceOfSatisfying(
              SubmitException.class,
              e -> assertThat(e.getOutcome()).isEqualTo(SubmitException.Outcome.NOT_COMMITTED));
    }
  }

  @Test
  void oneWrongClockDoesNotMoveSystemTimeWhoeverLeads() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3)) {
      cluster.clocks.put(0, Clock.offset(Clock.systemUTC(), Duration.ofDays(365)));
      cluster.startAll();
      for (int leader = cluster.findLeader(); leader != 0; leader = cluster.findLeader()) {
        cluster.getLog(leader).handOverLeadership();
      }
      Instant systemTime =
          Instant.EPOCH.plus(
              cluster.getLog(0).submitBarrier().join().systemTimeMicros(), ChronoUnit.MICROS);
      assertThat(systemTime)
          .isBetween(Instant.now().minusSeconds(600), Instant.now().plusSeconds(600));
    }
  }

  @Test
  void handoverIsRepeatedAfterAnAttemptTimesOut() throws Exception {
    String injectionPoint = "RaftServerImpl.startLeaderElection";
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      ReplicatedLog leader = cluster.getLog(cluster.findLeader());
      long term = leader.getStatus().term();
      long faultEndNanos = System.nanoTime() + Duration.ofMillis(1_500).toNanos();
      CodeInjectionForTesting.put(
          injectionPoint,
          (_, _, _) -> {
            if (faultEndNanos - System.nanoTime() > 0) {
              throw new IllegalStateException("injected failure of the successor");
            }
            return true;
          });

      leader.handOverLeadership();

      TestCluster.waitUntil("a new term begins", () -> leader.getStatus().term() > term);
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
    }
  }

  /**
   * Ratis schedules no timeout for such a transfer, and refuses submissions while it is pending.
   */
  @Test
  void handoverIsRepeatedAfterARequestThatFailsBeforeItsTimeoutIsScheduled() throws Exception {
    String injectionPoint = "RaftServerImpl.startLeaderElection";
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      ReplicatedLog leader = cluster.getLog(cluster.findLeader());
      long term = leader.getStatus().term();
      // Ratis sends the request at once only to a follower that has the last entry.
      leader.setTicksSuspended(true);
      long lastIndex = leader.submitBarrier().join().index();
      TestCluster.waitUntil(
          "the followers have the last entry",
          () ->
              IntStream.range(0, 3)
                  .allMatch(
                      node -> cluster.getLog(node).getStatus().committedIndex() >= lastIndex));
      var executor = new InlineTransferExecutor();
      Object division = TestCluster.readField(leader, "voter", "state", "session", "division");
      Field field = division.getClass().getDeclaredField("serverExecutor");
      field.setAccessible(true);
      ((ExecutorService) field.get(division)).shutdown();
      field.set(division, executor);
      CodeInjectionForTesting.put(
          injectionPoint,
          (_, _, _) -> {
            if (executor.isRunningFirstRequest) {
              throw new IllegalStateException("injected failure of the successor");
            }
            return true;
          });

      leader.handOverLeadership();

      assertThat(executor.hasRunFirstRequest).isTrue();
      TestCluster.waitUntil("a new term begins", () -> leader.getStatus().term() > term);
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
    }
  }

  /** Runs the first request of a transfer on the thread that starts the transfer. */
  private static final class InlineTransferExecutor extends ScheduledThreadPoolExecutor {
    volatile boolean isRunningFirstRequest;
    volatile boolean hasRunFirstRequest;

    InlineTransferExecutor() {
      super(1);
    }

    @Override
    public void execute(Runnable task) {
      boolean startsTransfer =
          Stream.of(Thread.currentThread().getStackTrace())
              .anyMatch(frame -> frame.getMethodName().equals("tryTransferLeadership"));
      if (startsTransfer && !hasRunFirstRequest) {
        isRunningFirstRequest = true;
        task.run();
        isRunningFirstRequest = false;
        hasRunFirstRequest = true;
      } else {
        super.execute(task);
      }
    }
  }

  /** Ratis commits nothing that the leader has not synced, and its heartbeats continue. */
  @Test
  void followerTakesOverFromALeaderWhoseDiskStalls(@TempDir Path ownDirectory) throws Exception {
    try (TestCluster cluster = new TestCluster(ownDirectory, 3, 3).startAll()) {
      int stalled = cluster.findLeader();
      ReplicatedLog follower = cluster.getLog((stalled + 1) % 3);

      // Every sync of the log takes this lock.
      synchronized (
          TestCluster.readField(
              cluster.getLog(stalled),
              "voter",
              "state",
              "session",
              "stateMachine",
              "directorySync")) {
        TestCluster.waitUntil(
            "the slow disk is reported",
            () -> follower.getMonitor().getHealth("n" + stalled) == Health.SLOW_DISK);
        assertThat(follower.submitBarrier()).succeedsWithin(TestCluster.TIMEOUT);
      }
    }
  }

  @Test
  void voterWhoseRoleThreadHasEndedStartsAnotherSession(@TempDir Path nodeDirectory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(nodeDirectory, 3, 3).startAll()) {
      var voter =
          (Voter) TestCluster.readField(cluster.getLog((cluster.findLeader() + 1) % 3), "voter");
      RaftSession session = voter.requireSession();
      var role =
          (AtomicReference<?>) TestCluster.readField(session, "division", "role", "followerState");

      TestCluster.waitUntil(
          "the session has ended",
          () -> {
            if (role.get() instanceof Thread thread) {
              thread.interrupt();
            }
            return !session.equals(voter.getSession());
          });

      cluster.waitUntilHealthy();
      assertThat(session.findFailure()).contains("FollowerState");
    }
  }
}
