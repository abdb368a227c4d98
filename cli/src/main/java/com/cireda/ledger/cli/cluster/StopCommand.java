package com.cireda.ledger.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "stop",
    description = "Stops the nodes of a cluster on this machine. Keeps its data.")
final class StopCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "Cluster directory.")
  private Path path;

  @Option(names = "--node", paramLabel = "ID", description = "Stops only this node. Repeatable.")
  private List<String> nodeIds = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    LocalCluster cluster = LocalCluster.open(path);
    try (var _ = LocalCluster.lockDirectory(cluster.directory())) {
      cluster.stopNodes(cluster.selectNodes(nodeIds));
    }
    return 0;
  }
}
