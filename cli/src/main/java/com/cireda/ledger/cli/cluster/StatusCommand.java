package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.server.config.NodeAddress;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Prints the state of each node. The exit status is 1 unless all serve every partition.")
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(names = "--dir", required = true, paramLabel = "D", description = "Cluster directory.")
  private Path path;

  @Override
  public Integer call() throws Exception {
    LocalCluster cluster = LocalCluster.open(path);
    Map<String, ProcessHandle> processes = cluster.getProcesses().findRunning();
    PrintWriter output = command.commandLine().getOut();
    boolean allReady = true;
    try (NodeProbe probe = new NodeProbe(cluster.directory())) {
      for (NodeAddress node : cluster.settings().getNodes()) {
        ProcessHandle process = processes.get(node.id());
        if (process == null) {
          output.printf("%s  %s  down%n", node.id(), node.toUrl());
          allReady = false;
        } else {
          NodeProbe.Result result = probe.probeNode(node);
          output.printf(
              "%s  %s  pid %d  %s%n", node.id(), node.toUrl(), process.pid(), result.description());
          allReady &= result.servesAllPartitions();
        }
      }
    }
    return allReady ? 0 : 1;
  }
}
