package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.testing.LossyProxy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, disabledReason = "needs SIGSTOP and the loopback address 127.0.0.2")
class NetworkFaultTest {
  private static final String PROXIED_HOST = "127.0.0.2";

  private final List<LossyProxy> proxies = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeProxies() throws IOException {
    for (LossyProxy proxy : proxies) {
      proxy.close();
    }
  }

  /** Ratis's own linearizable read answered from the past here. */
  @Test
  void barrierOnAPausedAndDeposedLeaderFollowsTheNewLeadersEntries() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        NodeProcess paused =
            new NodeProcess(NodeProcess.class, List.of(), cluster.createConfig(0))) {
      cluster.startNodes(1, 2);
      cluster.waitUntilHealthy();
      TestCluster.waitUntil("n0 leads", () -> makeFirstNodeLead(cluster, paused));
      paused.sendSignal("STOP");
      paused.sendCommand("barrier");
      Map<String, Receipt> expected = writeEntries(cluster.getLog(1), "while paused", 100);
      paused.sendSignal("CONT");
      assertThat(Long.parseLong(paused.readReply()))
          .isGreaterThan(expected.values().stream().mapToLong(Receipt::index).max().orElseThrow());
      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  /** Ratis's own appender left such an entry uncommitted until the next write. */
  @Test
  void entryInFlightCommitsOnceAfterEveryConnectionIsReset() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3)) {
      startBehindProxies(cluster);
      int leader = cluster.findLeader();
      // Discarding earlier could end the leader's term before it has the entry.
      proxies.get((leader + 1) % 3).discardFromLargeMessage();
      proxies.get((leader + 2) % 3).discardFromLargeMessage();
      String text = Entries.createFiller(100_000);
      CompletableFuture<Receipt> receipt = cluster.getLog(3).submit(Entries.createEntry(text));
      TestCluster.waitUntil(
          "the entry is lost in flight",
          // The entry is compressed to seven eighths.
          () ->
              proxies.stream()
                  .anyMatch(proxy -> proxy.getDiscardedByteCount() > text.length() * 7 / 8));
      proxies.forEach(LossyProxy::resetConnections);
      assertThat(Map.of(text, receipt.join())).isEqualTo(readTexts(cluster.getLog(3), 1));

      try (Workload workload = new Workload(cluster.getLog(0), cluster.getLog(3))) {
        for (int round = 0; round < 6; round++) {
          workload.waitForProgress();
          proxies.get(round % 3).resetConnections();
        }
        assertThat(workload.stopAndGetReceipts())
            .isEqualTo(readTexts(cluster.getLog(3), receipt.join().index() + 1));
      }
    }
  }

  @Test
  @Tag("slow")
  void voterThatStopsWhileItsPollsFailRejoinsBesideADeadOneAfterTheLease() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3)) {
      startBehindProxies(cluster);
      cluster.crashNodes(0);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(2), "entry", 50);
      cluster.waitUntilWitnessed(1);
      proxies.get(2).setLimits(0, 0);
      proxies.get(2).resetConnections();
      TestCluster.waitUntil("no voter answers n1", () -> cluster.listReplies(1).size() == 1);

      var stop = CompletableFuture.runAsync(() -> cluster.stopNode(1));
      Thread.sleep(Duration.ofMillis(500));
      proxies.get(2).setLimits(LossyProxy.UNLIMITED, LossyProxy.UNLIMITED);
      stop.join();
      Thread.sleep(Duration.ofSeconds(14));
      cluster.startNodes(1);

      assertThat(readTexts(cluster.getLog(1), 1)).isEqualTo(expected);
    }
  }

  /** Until that entry commits the leader appends no other, and Ratis counts no heartbeat. */
  @Test
  void newLeaderServesAlthoughTheReplyToItsFirstEntryIsLost() throws Exception {
    String injectionPoint = "RaftServerImpl.appendEntries";
    try (TestCluster cluster = new TestCluster(directory, 3, 3)) {
      startBehindProxies(cluster);
      int leader = cluster.findLeader();
      long oldTerm = cluster.getLog(leader).getStatus().term();
      var replyLost = new AtomicBoolean();
      CodeInjectionForTesting.put(
          injectionPoint,
          (_, _, arguments) -> {
            var request = (AppendEntriesRequestProto) arguments[1];
            if (request.getLeaderTerm() > oldTerm
                && request.getEntriesCount() > 0
                && !replyLost.getAndSet(true)) {
              proxies.forEach(LossyProxy::resetConnections);
            }
            return true;
          });
      cluster.crashNodes(leader);

      assertThat(cluster.getLog((leader + 1) % 3).submitBarrier().join().admitted()).isTrue();
      assertThat(replyLost).isTrue();
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
    }
  }

  @Test
  void followerTakesOverFromALeaderWithASlowLink() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3)) {
      startBehindProxies(cluster);
      int slow = cluster.findLeader();
      try (Workload workload = new Workload(cluster.getLog(3))) {
        proxies.get(slow).setDelay(Duration.ofMillis(120));

        TestCluster.waitUntil(
            "the slow node knows it, and another leads",
            () ->
                cluster.getLog(slow).getMonitor().getHealth("n" + slow) == Health.SLOW_RESPONSES
                    && cluster.findLeader() != slow);
        workload.waitForProgress();
        assertThat(workload.stopAndGetReceipts()).isEqualTo(readTexts(cluster.getLog(3), 1));
      }
    }
  }

  private void startBehindProxies(TestCluster cluster) throws IOException {
    cluster.bindHost = PROXIED_HOST;
    cluster.configuredNodeCount = 3; // A fourth node has no proxy, and so accepts no polls.
    for (Peer peer : cluster.getPeers(0, 1, 2)) {
      proxies.add(
          new LossyProxy(
              new InetSocketAddress(peer.host(), peer.port()),
              new InetSocketAddress(PROXIED_HOST, peer.port())));
    }
    cluster.startAll();
  }

  private static boolean makeFirstNodeLead(TestCluster cluster, NodeProcess firstNode) {
    try {
      String role = firstNode.executeCommand("role");
      if (role.equals("FOLLOWER")) {
        cluster.getLog(1).handOverLeadership();
        cluster.getLog(2).handOverLeadership();
      }
      return role.equals("LEADER");
    } catch (IOException e) {
      return false; // No successor was ready.
    }
  }
}
