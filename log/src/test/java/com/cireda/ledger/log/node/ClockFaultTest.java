package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.cireda.ledger.log.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockFaultTest {
  private final Map<Integer, Duration> clockErrors = new ConcurrentHashMap<>();

  @Test
  void wrongClockBesideADeadVoterNeitherAdvancesNorStopsSystemTime(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 3)) {
      for (int node : new int[] {0, 1, 2}) {
        InstantSource source =
            () -> Instant.now().plus(clockErrors.getOrDefault(node, Duration.ZERO));
        cluster.clocks.put(node, source.withZone(ZoneOffset.UTC));
      }
      int leader = cluster.startAll().findLeader();
      int deadNode = (leader + 1) % 3;
      int follower = (leader + 2) % 3;
      stepClock(cluster, leader, deadNode, Duration.ofDays(2));
      cluster.crashNodes(deadNode);
      TestCluster.waitUntil(
          "the dead voter's sample has expired",
          () ->
              cluster.getLog(leader).getStatus().clockSkews().size() == 2
                  && cluster.getLog(follower).getStatus().clockSkews().size() == 2);

      stepClock(cluster, leader, follower, Duration.ofDays(2));
      assertThat(readSystemTime(cluster, leader))
          .isCloseTo(Instant.now(), within(Duration.ofMinutes(10)));

      stepClock(cluster, leader, follower, Duration.ofDays(-2));
      Instant expected = Instant.now().plusMillis(500);
      TestCluster.waitUntil(
          "system time advances", () -> readSystemTime(cluster, leader).isAfter(expected));
    }
  }

  @Test
  void votersThatStartWithOneSlowClockFollowTheOther(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      cluster.getLog(0).submitBarrier().join();
      cluster.crashNodes(0, 1, 2);
      cluster.clocks.put(0, Clock.offset(Clock.systemUTC(), Duration.ofMinutes(-30)));
      cluster.startNodes(0, 1);
      for (int node = 0; node < 2; node++) {
        cluster.waitUntilWaitingFor(node, "to vouch");
        cluster.getLog(node).vouchForDisk();
      }

      Instant expected = Instant.now().plusMillis(500);
      TestCluster.waitUntil(
          "system time advances", () -> readSystemTime(cluster, 0).isAfter(expected));
    }
  }

  /** A store belongs to a log if the log has its last index at its last system time. */
  @Test
  void forksOfALogHaveDifferentTimesWhileTheClockIsBehind(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, 1).startAll()) {
      cluster.getLog(0).submitBarrier().join();
      cluster.stopNode(0);
      cluster.copyDisk(0);
      cluster.clocks.put(0, Clock.offset(Clock.systemUTC(), Duration.ofHours(-1)));

      // Behind the log's time, each entry adds 1 µs, so this difference is constant in a fork.
      var timesMinusIndexes = new HashSet<Long>();
      for (int fork = 0; fork < 3; fork++) {
        cluster.restoreDiskCopy(0);
        cluster.copyDisk(0);
        Receipt receipt = cluster.startAll().getLog(0).submitBarrier().join();
        timesMinusIndexes.add(receipt.systemTimeMicros() - receipt.index());
        cluster.stopNode(0);
      }

      assertThat(timesMinusIndexes).hasSizeGreaterThan(1);
    }
  }

  private void stepClock(TestCluster cluster, int observer, int node, Duration error) {
    clockErrors.put(node, error);
    TestCluster.waitUntil(
        "the status shows the skew of n" + node,
        () ->
            cluster
                    .getLog(observer)
                    .getStatus()
                    .clockSkews()
                    .getOrDefault("n" + node, Duration.ZERO)
                    .minus(error)
                    .abs()
                    .toMinutes()
                == 0);
  }

  private static Instant readSystemTime(TestCluster cluster, int node) {
    return Instant.EPOCH.plus(
        cluster.getLog(node).submitBarrier().join().systemTimeMicros(), ChronoUnit.MICROS);
  }
}
