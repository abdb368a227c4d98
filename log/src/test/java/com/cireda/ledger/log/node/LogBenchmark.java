package com.cireda.ledger.log.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.util.FileUtils;

/**
 * Measures the wait from when an entry falls due until the submitting node's own tail delivers it,
 * with one process per node. docs/log.md has the command and the system properties.
 */
public final class LogBenchmark {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 3);
  private static final int VOTER_COUNT = Integer.getInteger("voters", 3);
  private static final int SECONDS = Integer.getInteger("seconds", 10);
  private static final int WARMUP_SECONDS = Integer.getInteger("warmupSeconds", 15);
  private static final int CORES_PER_NODE = Integer.getInteger("coresPerNode", 4);
  private static final int FIRST_CORE = Integer.getInteger("firstCore", 0);
  private static final String FAULT_SIGNAL = System.getProperty("signal", "");

  private LogBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("log-benchmark");
    List<NodeProcess> nodes = new ArrayList<>();
    try (TestCluster cluster = new TestCluster(directory, NODE_COUNT, VOTER_COUNT)) {
      for (int node = 0; node < NODE_COUNT; node++) {
        int core = FIRST_CORE + node * CORES_PER_NODE;
        nodes.add(
            new NodeProcess(
                BenchmarkNode.class,
                List.of("taskset", "-c", core + "-" + (core + CORES_PER_NODE - 1)),
                cluster.createConfig(node)));
      }
      for (NodeProcess node : nodes) {
        node.readReply();
      }
      nodes.forEach(node -> node.sendCommand("start"));
      Thread.sleep(Duration.ofSeconds(WARMUP_SECONDS));
      List<NodeProcess> survivors = new ArrayList<>();
      NodeProcess leader = null;
      for (NodeProcess node : nodes) {
        if (node.executeCommand("reset").equals("LEADER") && !FAULT_SIGNAL.isEmpty()) {
          leader = node;
        } else {
          survivors.add(node);
        }
      }
      if (leader != null) {
        leader.sendSignal(FAULT_SIGNAL);
      }
      Thread.sleep(Duration.ofSeconds(SECONDS));
      for (NodeProcess node : survivors) {
        IO.println(node.executeCommand("report"));
      }
    } finally {
      nodes.forEach(NodeProcess::close);
      FileUtils.deleteFully(directory);
    }
  }
}
