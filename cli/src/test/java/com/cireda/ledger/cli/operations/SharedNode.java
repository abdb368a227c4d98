package com.cireda.ledger.cli.operations;

import com.cireda.ledger.cli.acceptance.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One node with the simulated clock inside the test's JVM, started once for all test classes. */
public final class SharedNode implements RunningCluster, AutoCloseable {
  private final EmbeddedCluster cluster =
      new EmbeddedCluster(Files.createTempDirectory("cireda-node-").toRealPath());

  private SharedNode() throws IOException {
    cluster.configureCluster(
        1, "configure", "--clock=simulated", "--partitions=8", "--memory-budget-mib=256");
    cluster.startNodes("n1");
    cluster.waitUntilHealthy();
  }

  /** Returns the serving node. JUnit stops it after the last test. */
  public static SharedNode getRunning(ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .getOrComputeIfAbsent(SharedNode.class);
  }

  @Override
  public Path getDirectory() {
    return cluster.getDirectory();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    PathUtils.deleteDirectory(getDirectory());
  }
}
