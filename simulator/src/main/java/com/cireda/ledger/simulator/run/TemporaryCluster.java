package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.cluster.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A temporary cluster directory whose nodes are stopped on close, or else at JVM shutdown. */
public final class TemporaryCluster implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryCluster.class);

  private final Launcher launcher;
  private final Path directory;
  private boolean deletesDirectory;
  private boolean closed;

  public TemporaryCluster(Launcher launcher) throws IOException {
    this(launcher, Files.createTempDirectory("cireda-simulation-"));
  }

  public TemporaryCluster(Launcher launcher, Path directory) throws IOException {
    this.launcher = launcher;
    this.directory = Files.createDirectories(directory).toRealPath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Path getDirectory() {
    return directory;
  }

  /** Does nothing if the directory holds no cluster. */
  public void stopNodes() throws IOException, InterruptedException {
    if (Files.exists(directory.resolve("definition.json"))) {
      try (var processes = new ClusterProcesses(launcher, directory)) {
        processes.stopCluster();
      }
    }
  }

  /** Without this call, the directory is kept for diagnosis. */
  public synchronized void deleteOnClose() {
    deletesDirectory = true;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      stopNodes();
      if (deletesDirectory) {
        PathUtils.deleteDirectory(directory);
      } else {
        LOG.warn("The histories and node logs remain in {}", directory);
      }
    } catch (IOException | InterruptedException e) {
      LOG.warn("Cannot stop and delete the cluster in {}: {}", directory, e.getMessage());
    }
  }
}
