package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.cli.CommandResult.runCommand;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.simulator.cluster.PortRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.BEFORE_START)
class StopCommandTest {
  @TempDir private Path directory;

  @Test
  void succeedsAlthoughTheConnectionFileCannotBeWritten() throws Exception {
    try (var ports = PortRange.reserveFreeRange()) {
      LocalCluster.configure(
          new ClusterDirectory(directory),
          _ -> new LocalSettings(1, ports.getBasePort(), 0, 0, 0, List.of(), List.of(), List.of()),
          Map.of());
    }
    Files.deleteIfExists(directory.resolve("cluster.json"));
    Files.createDirectory(directory.resolve("cluster.json"));

    runCommand("cluster", "stop", "--dir", directory.toString()).requireSuccess();
  }
}
