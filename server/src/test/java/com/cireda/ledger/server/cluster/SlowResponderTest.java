package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.sync.SyncRowCollector;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.wire.SyncRowBatch;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.testing.TestCertificate;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A gateway without replicas collects 100 syncs a second, on a simulated clock. The partition's
 * replicas are n1, in the gateway's zone, and n2.
 */
class SlowResponderTest {
  private static final int SYNC_INTERVAL_MILLIS = 10;

  private final NodeMonitor monitor =
      Reflection.newProxy(
          NodeMonitor.class,
          (_, method, _) -> method.getName().equals("getHealth") ? Health.HEALTHY : (Object) 0L);
  private long nowMillis;
  private final ResponderDelays delays =
      new ResponderDelays(monitor, () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
  private final SyncRowCollector collector = new SyncRowCollector(delays);
  private final ListMultimap<Long, SyncRowBatch> batchesByArrival = ArrayListMultimap.create();

  @AutoClose private PeerTransport transport;
  private ReadRouter router;

  @BeforeEach
  void setUp(@TempDir Path directory) throws Exception {
    var certificate = TestCertificate.create(directory);
    List<NodeAddress> nodes =
        List.of(
            new NodeAddress("n1", "a", "127.0.0.1", 1, 2, 3),
            new NodeAddress("n2", "b", "127.0.0.1", 4, 5, 6),
            new NodeAddress("n3", "a", "127.0.0.1", 7, 8, 9));
    // It neither listens nor sends.
    transport =
        new PeerTransport(
            NodeConfig.withDefaults(
                nodes.getLast(),
                directory,
                nodes,
                List.of("n1", "n2", "n3"),
                new TlsFiles(certificate.certFile(), certificate.certFile(), certificate.keyFile()),
                "s".repeat(64),
                "a".repeat(64)));
    router =
        new ReadRouter(
            "n3",
            ReadRouterTest.createReplicas(
                nodes.stream()
                    .map(node -> new Topology.Member(node, Topology.State.ACTIVE))
                    .toList()),
            transport,
            new Reports(Duration.ofHours(1), () -> 0),
            new BackgroundBudget(),
            monitor,
            delays);
  }

  @Test
  void aResponderThatStallsDelaysOnlyTheSyncsBeforeItsFirstLateRows() {
    assertThat(runSyncs(2, _ -> 2)).containsOnly(2L);
    assertThat(router.assignPartitions()).containsOnlyKeys("n1");

    // It stands still for 80 ms of each second, which no timeout notices.
    ToLongFunction<String> stalling =
        nodeId -> nodeId.equals("n1") ? Math.max(2, 80 - nowMillis % 1000) : 4;
    assertThat(runSyncs(1, stalling)).contains(80L);
    assertThat(runSyncs(30, stalling)).containsOnly(2L, 4L);
    assertThat(delays.countSlowNodes()).isOne();

    assertThat(runSyncs(15, _ -> 2)).containsOnly(2L);
    assertThat(router.assignPartitions()).containsOnlyKeys("n1");
  }

  @Test
  void equalDelaysOfAllNodesRarelyAddASecondResponder() {
    runSyncs(1, _ -> 50);
    int secondCount = 0;
    for (int step = 0; step < 20; step++) {
      runSyncs(1, _ -> 50);
      secondCount += router.assignPartitions().size() - 1;
    }
    assertThat(secondCount).isLessThan(5);
  }

  /** Returns how many milliseconds each sync that has ended waited for its rows. */
  private List<Long> runSyncs(int seconds, ToLongFunction<String> delayMillisByNode) {
    var waits = new ArrayList<Long>();
    for (long endMillis = nowMillis + 1000L * seconds; nowMillis < endMillis; nowMillis++) {
      batchesByArrival.removeAll(nowMillis).forEach(collector::addBatch);
      if (nowMillis % SYNC_INTERVAL_MILLIS == 0) {
        long startMillis = nowMillis;
        long index = 1 + nowMillis;
        for (String nodeId : router.assignPartitions().keySet()) {
          batchesByArrival.put(
              nowMillis + delayMillisByNode.applyAsLong(nodeId),
              SyncRowBatch.newBuilder()
                  .setNodeId(nodeId)
                  .addItems(SyncRowBatch.Item.newBuilder().setIndex(index))
                  .build());
        }
        var _ =
            collector
                .collectRows(new Cluster.Commit(new Position(index, index), true), 1)
                .thenRun(() -> waits.add(nowMillis - startMillis));
      }
    }
    return waits;
  }
}
