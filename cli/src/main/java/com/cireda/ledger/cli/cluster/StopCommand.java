package com.cireda.ledger.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "stop",
    description = "Stops the nodes of a cluster on this machine. Keeps its data.")
final class StopCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(names = "--dir", required = true, paramLabel = "D", description = "Cluster directory.")
  private Path path;

  @Option(names = "--node", paramLabel = "ID", description = "Stops only this node. Repeatable.")
  private List<String> nodeIds = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    LocalCluster cluster = LocalCluster.open(path);
    try (var _ = LocalCluster.lockDirectory(cluster.directory())) {
      cluster.getProcesses().stopNodes(cluster.selectNodes(nodeIds));
      try {
        cluster.updateConnectionFile();
      } catch (IOException e) {
        // A full disk is a reason to stop nodes, and no command relies on the stored pids.
        command
            .commandLine()
            .getErr()
            .println(
                "The nodes have stopped, but cluster.json still lists their pids: "
                    + e.getMessage());
      }
    }
    return 0;
  }
}
