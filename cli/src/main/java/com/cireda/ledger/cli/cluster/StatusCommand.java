package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.server.config.NodeAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Prints the state of each node. The exit status is 1 unless all serve every partition.")
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Mixin private ClusterOption connection;

  private @Nullable String outsideCopyWarning;

  @Override
  public Integer call() throws IOException {
    Path directory = connection.findDirectory();
    boolean allReady =
        (directory != null && LocalCluster.exists(directory))
            ? printLocalNodes(directory)
            : printUrls();
    if (outsideCopyWarning != null) {
      command.commandLine().getErr().println("Warning: " + outsideCopyWarning);
    }
    return allReady ? 0 : 1;
  }

  private void recordWarning(NodeProbe.Result result) {
    if (result.outsideCopyWarning() != null) {
      outsideCopyWarning = result.outsideCopyWarning();
    }
  }

  private boolean printUrls() throws IOException {
    ClusterFile file = connection.readConnection();
    boolean allReady = true;
    try (var probe = new NodeProbe(file)) {
      for (ClusterFile.Node node : file.nodes()) {
        NodeProbe.Result result = probe.probeNode(node.url());
        command.commandLine().getOut().printf("%s  %s%n", node.url(), result.description());
        recordWarning(result);
        allReady &= result.servesAllPartitions();
      }
    }
    return allReady;
  }

  private boolean printLocalNodes(Path path) throws IOException {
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
          recordWarning(result);
          allReady &= result.servesAllPartitions();
        }
      }
    }
    return allReady;
  }
}
