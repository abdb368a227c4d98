package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.server.config.NodeAddress;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Launches, finds and stops the node processes of a cluster on this machine. A process is
 * identified by the configuration file in its arguments: a stored pid could have been reused.
 */
record NodeProcesses(ClusterDirectory directory, LocalSettings settings) {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Returns the running processes by node id. */
  Map<String, ProcessHandle> findRunning() {
    Map<String, ProcessHandle> processes = new HashMap<>();
    List<NodeAddress> nodes = settings.getNodes();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      List<String> arguments = List.of(process.info().arguments().orElse(new String[0]));
      int mainIndex = arguments.indexOf(JavaProcesses.MAIN_CLASS_NAME);
      List<String> commandArguments = arguments.subList(mainIndex + 1, arguments.size());
      for (NodeAddress node : nodes) {
        if (mainIndex >= 0 && commandArguments.equals(getArguments(node))) {
          processes.put(node.id(), process);
        }
      }
    }
    return processes;
  }

  Process launchNode(NodeAddress node) throws IOException {
    List<String> jvmOptions = new ArrayList<>(JavaProcesses.readOptions("node-jvm.options"));
    ClassArchive.findJvmOption().ifPresent(jvmOptions::add);
    jvmOptions.addAll(settings.getNodeJvmOptions());
    ProcessBuilder builder = JavaProcesses.createBuilder(jvmOptions, getArguments(node));
    builder.command().addAll(0, settings.getPinningCommand(node));
    // In its own session, the node receives no signal from the terminal that started it.
    builder.command().addFirst("setsid");
    builder
        .environment()
        .putIfAbsent(
            "GLIBC_TUNABLES", String.join(":", JavaProcesses.readOptions("node-glibc.tunables")));
    return builder
        .directory(directory.root().resolve(node.id()).toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(directory.getLogFile(node.id()).toFile()))
        .start();
  }

  /** Sends SIGTERM, then SIGKILL after a timeout, and returns when the processes have exited. */
  void stopNodes(List<NodeAddress> nodes) throws InterruptedException {
    Instant deadline = Instant.now().plus(STOP_TIMEOUT);
    List<ProcessHandle> processes = findRunning(nodes);
    processes.forEach(ProcessHandle::destroy);
    while (!processes.isEmpty()) {
      if (Instant.now().isAfter(deadline)) {
        processes.forEach(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(POLL_INTERVAL);
      // Unlike isAlive, this treats a zombie as exited, which matters where pid 1 reaps nothing.
      processes.retainAll(findRunning(nodes));
    }
  }

  static void checkPortsFree(List<NodeAddress> nodes) throws IOException {
    for (NodeAddress node : nodes) {
      for (int port : List.of(node.httpPort(), node.logPort(), node.peerPort())) {
        try {
          new ServerSocket(port, 0, InetAddress.getByName(node.host())).close();
        } catch (BindException e) {
          throw new IOException(
              "cannot listen on port %d (%s); choose another --base-port"
                  .formatted(port, e.getMessage()),
              e);
        }
      }
    }
  }

  private List<ProcessHandle> findRunning(List<NodeAddress> nodes) {
    Map<String, ProcessHandle> processes = findRunning();
    processes.keySet().retainAll(nodes.stream().map(NodeAddress::id).toList());
    return new ArrayList<>(processes.values());
  }

  private List<String> getArguments(NodeAddress node) {
    return List.of("node", "--config", directory.getConfigFile(node.id()).toString());
  }
}
