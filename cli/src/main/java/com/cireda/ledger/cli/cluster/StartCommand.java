package com.cireda.ledger.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.service.transaction.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    sortOptions = false,
    description = {
      "Creates a cluster on this machine, or starts the nodes of an existing one that are down.",
      "Returns when they serve. Omitted options keep the values stored in the directory."
    })
final class StartCommand implements Callable<Integer> {
  private static final int LOG_TAIL_BYTES = 2000;

  @Spec private CommandSpec command;

  @Option(names = "--dir", required = true, paramLabel = "D", description = "Cluster directory.")
  private Path path;

  @Option(names = "--nodes", paramLabel = "N", description = "Node count (default: 3).")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The nodes use ports P to P+99 (default: 8443). Fixed at creation.")
  private @Nullable Integer basePort;

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      description = "Places the nodes in these zones, round-robin. Fixed at creation.")
  private @Nullable List<String> zones;

  @Mixin private DefinitionOptions definitionOptions;

  @Option(
      names = "--heap-mib",
      paramLabel = "MIB",
      description = "Heap limit of each node (default: a share of the machine's memory).")
  private @Nullable Integer heapMiB;

  @Option(
      names = "--cpus-per-node",
      paramLabel = "N",
      description = "Pins each node to N CPUs of its own (default: 0, no pinning).")
  private @Nullable Integer cpusPerNode;

  @Option(names = "--first-cpu", paramLabel = "CPU", description = "First pinned CPU (default: 0).")
  private @Nullable Integer firstCpu;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Additional JVM option of each node. Repeatable; replaces the stored list.")
  private @Nullable List<String> jvmOptions;

  @Option(names = "--node", paramLabel = "ID", description = "Starts only this node. Repeatable.")
  private List<String> nodeIds = new ArrayList<>();

  @Option(names = "--no-wait", description = "Returns as soon as the processes are launched.")
  private boolean noWait;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the nodes (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 600;

  @Override
  public Integer call() throws Exception {
    ClusterDirectory directory = ClusterDirectory.create(path);
    LocalCluster cluster;
    Map<String, ProcessHandle> processes;
    try (var _ = LocalCluster.lockDirectory(directory)) {
      cluster =
          LocalCluster.configure(directory, this::applyOptions, definitionOptions.toOverrides());
      processes = cluster.startNodes(cluster.selectNodes(nodeIds));
    }
    if (!noWait) {
      waitUntilReady(cluster, processes);
    }
    PrintWriter output = command.commandLine().getOut();
    for (NodeAddress node : cluster.selectNodes(nodeIds)) {
      output.printf("%s  %s  %s%n", node.id(), node.toUrl(), noWait ? "started" : "ready");
    }
    output.println("Admin token and CA certificate: see " + directory.getConnectionFile());
    return 0;
  }

  private LocalSettings applyOptions(LocalSettings stored) {
    return new LocalSettings(
        requireNonNullElse(nodeCount, stored.nodeCount()),
        requireNonNullElse(basePort, stored.basePort()),
        requireNonNullElse(heapMiB, stored.heapMiB()),
        requireNonNullElse(cpusPerNode, stored.cpusPerNode()),
        requireNonNullElse(firstCpu, stored.firstCpu()),
        requireNonNullElse(jvmOptions, stored.jvmOptions()),
        stored.removedNodeIds(),
        requireNonNullElse(zones, stored.zones()));
  }

  private void waitUntilReady(LocalCluster cluster, Map<String, ProcessHandle> processes)
      throws IOException, InterruptedException {
    var poller =
        new Poller(
            Duration.ofSeconds(timeoutSeconds),
            "timeout after %d s, the nodes keep running: ".formatted(timeoutSeconds),
            command.commandLine().getErr());
    try (NodeProbe probe = new NodeProbe(cluster.directory())) {
      while (true) {
        List<String> pending = new ArrayList<>();
        var warnings = new LinkedHashSet<String>();
        for (NodeAddress node : cluster.selectNodes(nodeIds)) {
          ProcessHandle process = processes.get(node.id());
          if (process == null || !process.isAlive()) {
            throw new IOException(describeExit(node, cluster.directory().getLogFile(node.id())));
          }
          NodeProbe.Result result = probe.probeNode(node);
          warnings.addAll(result.warnings());
          // Some partitions may be only on nodes that this command leaves down.
          if (!(nodeIds.isEmpty() ? result.servesAllPartitions() : result.ready())) {
            pending.add(node.id() + " " + result.description());
          }
        }
        if (pending.isEmpty()) {
          warnings.stream()
              .filter(warning -> warning.endsWith(Principal.HOLD_REMEDY))
              .forEach(warning -> command.commandLine().getErr().println("Warning: " + warning));
          return;
        }
        poller.awaitNextPoll(String.join("; ", pending));
      }
    }
  }

  private static String describeExit(NodeAddress node, Path logFile) throws IOException {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      return "node %s exited; any other nodes keep running. End of %s:%n%s"
          .formatted(node.id(), logFile, new String(input.readAllBytes(), UTF_8).strip());
    }
  }
}
