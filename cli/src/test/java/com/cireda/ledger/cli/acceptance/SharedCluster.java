package com.cireda.ledger.cli.acceptance;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Three node processes with the simulated clock, started once for all test classes. */
public final class SharedCluster implements RunningCluster, AutoCloseable {
  /** The order of a class that does not use this cluster, whose idle nodes would slow it down. */
  public static final int BEFORE_START = Order.DEFAULT - 1;

  /** A loopback address that the certificates name only as that of a load balancer. */
  static final String PUBLIC_NAME = "127.0.0.2";

  private final Path directory;
  private final ClusterProcesses processes;

  private SharedCluster() throws IOException {
    directory = Files.createTempDirectory("cireda-acceptance-").toRealPath();
    processes = new ClusterProcesses(JavaProcesses::createBuilder, directory);
  }

  /** Returns the cluster with every node serving. JUnit stops it after the last test. */
  public static SharedCluster getRunning(ExtensionContext context) throws IOException {
    ExtensionContext.Store store = context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL);
    SharedCluster cluster = store.get(SharedCluster.class, SharedCluster.class);
    if (cluster == null) {
      cluster = new SharedCluster();
      store.put(SharedCluster.class, cluster);
      CommandResult.runCommand(
              "cluster",
              "start",
              "--dir",
              cluster.directory,
              "--base-port",
              cluster.processes.reserveBasePort(),
              "--clock=simulated",
              "--public-name=" + PUBLIC_NAME,
              "--partitions=8",
              "--heap-mib=512",
              "--memory-budget-mib=256")
          .requireSuccess();
    }
    cluster.startNodes();
    return cluster;
  }

  @Override
  public Path getDirectory() {
    return directory;
  }

  /** Sends SIGKILL to a node and waits for its exit. */
  public void killNode(String nodeId) throws IOException, InterruptedException {
    processes.killNode(nodeId);
  }

  /** Starts the nodes that are down and waits until all serve. */
  public void startNodes() {
    CommandResult.runCommand("cluster", "start", "--dir", directory, "--timeout=180")
        .requireSuccess();
  }

  @Override
  public void close() throws IOException {
    CommandResult.runCommand("cluster", "stop", "--dir", directory).requireSuccess();
    processes.close();
    PathUtils.deleteDirectory(directory);
  }
}
