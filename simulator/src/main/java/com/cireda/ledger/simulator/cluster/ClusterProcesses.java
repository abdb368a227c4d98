package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, stops and signals the nodes of a cluster directory on this machine. */
public final class ClusterProcesses implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterProcesses.class);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(10);

  private final Set<String> disruptedIds = ConcurrentHashMap.newKeySet();
  private Launcher launcher;
  private @Nullable UnsyncedWrites unsyncedWrites;
  private final Path directory;
  private @Nullable PartitionProxy proxy;
  private @Nullable PortRange ports;

  public ClusterProcesses(Launcher launcher, Path directory) {
    this.launcher = launcher;
    this.directory = directory;
  }

  /** Reserves ports for the nodes until this is closed, and returns the first. */
  public int reserveBasePort() throws IOException {
    if (ports == null) {
      ports = PortRange.reserveFreeRange();
    }
    return ports.getBasePort();
  }

  /** Creates the cluster and waits until all nodes serve. */
  public void createCluster(List<String> options) throws IOException, InterruptedException {
    launcher.runCommand(createArguments("start", options));
  }

  public void stopCluster() throws IOException, InterruptedException {
    launcher.runCommand(createArguments("stop", List.of()));
  }

  /** Creates a cluster that is reachable only through a {@link PartitionProxy}, until closed. */
  public void startBehindProxy(int nodeCount, List<String> options)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(options);
    arguments.add("--no-wait");
    for (int number = 1; number <= nodeCount; number++) {
      arguments.add("--set=n%d.bindHost=%s".formatted(number, PartitionProxy.getBindHost(number)));
    }
    createCluster(arguments);
    proxy = new PartitionProxy();
    for (ClusterFile.Node node : ClusterFile.read(directory).nodes()) {
      proxy.addNode(Json.MAPPER.readTree(directory.resolve(node.id(), "node.json").toFile()));
    }
    startNodes(List.of());
  }

  /** Restarts the nodes on the addresses that they advertise, if they are behind the proxy. */
  public void removeProxy() throws IOException, InterruptedException {
    if (proxy != null) {
      stopCluster();
      proxy.close();
      proxy = null;
      createCluster(listNodeIds().stream().map("--set=%s.bindHost=127.0.0.1"::formatted).toList());
    }
  }

  /** Whether {@code cluster start} created the cluster. */
  public boolean isLocal() {
    return Files.exists(directory.resolve("local.json"));
  }

  public PartitionProxy getProxy() {
    return Objects.requireNonNull(proxy, "the cluster was not started behind a proxy");
  }

  /**
   * Starts the nodes that are down and waits until all serve. Like {@link #stopNodes} it runs
   * during a load, so it is a child process that cannot pause this one's timers.
   */
  public void startNodes(List<String> options) throws IOException, InterruptedException {
    launcher.runChildCommand(createArguments("start", options));
  }

  /** Records that a fault affects {@code nodeIds}, until {@link #recoverNodes}. */
  public void markDisrupted(List<String> nodeIds) {
    disruptedIds.addAll(nodeIds);
  }

  /** Starts {@code nodeIds}, and waits for all nodes that no other fault affects. */
  public void recoverNodes(List<String> nodeIds) throws IOException, InterruptedException {
    nodeIds.forEach(disruptedIds::remove);
    startNodes(
        disruptedIds.isEmpty()
            ? List.of()
            : listUndisruptedIds().stream().map("--node="::concat).toList());
  }

  public List<String> listUndisruptedIds() throws IOException {
    return listNodeIds().stream().filter(id -> !disruptedIds.contains(id)).toList();
  }

  public String readZone(String nodeId) throws IOException {
    return Json.MAPPER
        .readTree(directory.resolve(nodeId, "node.json").toFile())
        .requiredAt("/node/zone")
        .asText();
  }

  /** Applies to the nodes that start afterwards. */
  public void recordUnsyncedWrites() throws IOException, InterruptedException {
    var writes = new UnsyncedWrites(directory.resolve("undo"));
    Launcher plain = launcher;
    launcher =
        (jvmOptions, arguments) ->
            writes.enableRecording(plain.createBuilder(jvmOptions, arguments));
    unsyncedWrites = writes;
  }

  /** Does nothing without {@link #recordUnsyncedWrites}. */
  void dropUnsyncedWrites(String nodeId) throws IOException {
    if (unsyncedWrites != null) {
      LOG.info(
          "Dropped {} unsynced writes of {}",
          unsyncedWrites.dropWrites(getDataDirectory(nodeId)),
          nodeId);
    }
  }

  public void stopNodes(List<String> options) throws IOException, InterruptedException {
    launcher.runChildCommand(createArguments("stop", options));
  }

  /** Returns the processes of the nodes that run on this machine, by node id. */
  public Map<String, ProcessHandle> findProcesses() throws IOException {
    Map<String, ProcessHandle> processes = new TreeMap<>();
    for (ClusterFile.Node node : ClusterFile.read(directory).nodes()) {
      findProcess(node).ifPresent(process -> processes.put(node.id(), process));
    }
    return processes;
  }

  private Optional<ProcessHandle> findProcess(ClusterFile.Node node) {
    // The pid may have been reused since cluster.json was written.
    return Optional.ofNullable(node.pid())
        .flatMap(ProcessHandle::of)
        .filter(process ->
            Stream.of(process.info().arguments().orElse(new String[0]))
                .anyMatch(argument -> argument.startsWith(directory.resolve(node.id()) + "/")));
  }

  public void killNode(String nodeId) throws IOException, InterruptedException {
    ClusterFile.Node node = getNode(nodeId);
    getProcess(node).destroyForcibly();
    while (findProcess(node).isPresent()) {
      Thread.sleep(EXIT_POLL_INTERVAL);
    }
  }

  /** Sends the signal {@code name}, such as STOP, which Java has no API for. */
  public void signalNode(String nodeId, String name) throws IOException, InterruptedException {
    ChildProcesses.runProcess(
        new ProcessBuilder(
            "sh", "-c", "kill -%s %d".formatted(name, getProcess(getNode(nodeId)).pid())));
  }

  /** Runs a full garbage collection on the node. */
  public long measureLiveHeapBytes(String nodeId) throws IOException {
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(getProcess(getNode(nodeId)).pid()),
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    try (var output = jcmd.inputReader()) {
      String totalLine =
          output
              .lines()
              .filter(line -> line.startsWith("Total"))
              .findFirst()
              .orElseThrow(
                  () -> new IOException("jcmd printed no class histogram of node " + nodeId));
      return Long.parseLong(totalLine.substring(totalLine.lastIndexOf(' ') + 1));
    }
  }

  public List<String> listNodeIds() throws IOException {
    return ClusterFile.read(directory).nodes().stream().map(ClusterFile.Node::id).toList();
  }

  Path getDataDirectory(String nodeId) throws IOException {
    return Path.of(getNode(nodeId).dataDir());
  }

  private ClusterFile.Node getNode(String nodeId) throws IOException {
    return ClusterFile.read(directory).nodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node " + nodeId));
  }

  private ProcessHandle getProcess(ClusterFile.Node node) throws IOException {
    return findProcess(node)
        .orElseThrow(
            () -> new IOException("node %s does not run on this machine".formatted(node.id())));
  }

  private List<String> createArguments(String subcommand, List<String> options) {
    List<String> arguments =
        new ArrayList<>(List.of("cluster", subcommand, "--dir", directory.toString()));
    arguments.addAll(options);
    return arguments;
  }

  @Override
  public void close() throws IOException {
    if (proxy != null) {
      proxy.close();
    }
    if (ports != null) {
      ports.close();
    }
  }
}
