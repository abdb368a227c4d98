package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.JavaProcesses;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;

/**
 * Gives a test class three nodes with 1 GiB heaps, and another tablet that syncs during each test.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SmallHeapTestBase {
  static final long SEED = Long.getLong("lopsided.seed", 1);

  private TemporaryCluster cluster;
  ClusterProcesses processes;
  private Transport transport;
  RecordingClient client;

  private final AtomicBoolean isRunning = new AtomicBoolean();
  private TaskGroup tasks;
  LopsidedFeed feed;

  @BeforeAll
  void startCluster() throws Exception {
    cluster = new TemporaryCluster(JavaProcesses::createBuilder);
    processes = new ClusterProcesses(JavaProcesses::createBuilder, cluster.getDirectory());
    CommandResult.runCommand(
            "cluster",
            "start",
            "--dir=" + cluster.getDirectory(),
            "--base-port=" + processes.reserveBasePort(),
            "--heap-mib=1024",
            "--memory-budget-mib=512")
        .requireSuccess();
    ClusterFile file = ClusterFile.read(cluster.getDirectory());
    transport = new Transport(file.toTransportOptions());
    client = new RecordingClient(transport, file, new Random(SEED));
  }

  @AfterAll
  void stopCluster() throws IOException {
    transport.close();
    if (listExitedNodes().isEmpty()) {
      cluster.deleteOnClose();
    }
    cluster.close();
    processes.close();
  }

  @BeforeEach
  void startOtherTablet(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName();
    feed = new LopsidedFeed(client, name, name.startsWith("prefix") ? "claims" : "clinic");
    LopsidedFeed.Tablet other =
        new LopsidedFeed(client, name + "-other", "clinic").createTablet("a");
    isRunning.set(true);
    tasks = new TaskGroup();
    tasks.startTask(() -> {
      long maxNanos = 0;
      int syncCount = 0;
      for (; isRunning.get(); syncCount++) {
        long startNanos = System.nanoTime();
        assertThat(other.uploadActions(1, "")).isEqualTo("applied");
        maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
        Thread.sleep(50);
      }
      System.out.printf(
          "%s: %d other syncs, the slowest in %d ms%n", name, syncCount, maxNanos / 1_000_000);
    });
  }

  @AfterEach
  void assertNodesServe() throws Exception {
    isRunning.set(false);
    try (TaskGroup running = tasks) {
      assertThat(listExitedNodes()).isEmpty();
      running.awaitAll();
    }
  }

  Set<String> listExitedNodes() throws IOException {
    return Sets.difference(Set.copyOf(processes.listNodeIds()), processes.findProcesses().keySet());
  }
}
