package com.cireda.ledger.simulator.cluster;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.io.function.IOSupplier;

/**
 * Finds the node that holds the other end of a loopback connection; all nodes share one address.
 *
 * <p>Reading the kernel's socket tables takes tens of milliseconds, so one scan answers for every
 * connection that was waiting, and it runs on a platform thread. On a virtual thread it would hold
 * a carrier and stall the connections that no partition affects.
 */
final class ConnectionOwners implements AutoCloseable {
  private final ClusterProcesses processes;
  private final ExecutorService scanner =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  // Confined to the scanner's thread.
  private Map<Ports, String> nodeIdsByPorts = Map.of();
  private long scanStartNanos = System.nanoTime();

  private record Ports(int local, int remote) {}

  ConnectionOwners(ClusterProcesses processes) {
    this.processes = processes;
  }

  /** Returns the id of the node that opened {@code accepted}, unless it has closed it since. */
  Future<Optional<String>> findOwner(Socket accepted) {
    long requestNanos = System.nanoTime();
    return scanner.submit(() -> {
      if (scanStartNanos - requestNanos <= 0) {
        long startNanos = System.nanoTime();
        nodeIdsByPorts = scanConnections();
        scanStartNanos = startNanos;
      }
      return Optional.ofNullable(
          nodeIdsByPorts.get(new Ports(accepted.getPort(), accepted.getLocalPort())));
    });
  }

  private Map<Ports, String> scanConnections() throws IOException {
    Map<Path, String> nodeIdsByLink = new HashMap<>();
    for (Map.Entry<String, ProcessHandle> node : processes.findProcesses().entrySet()) {
      Path descriptors = Path.of("/proc/" + node.getValue().pid() + "/fd");
      for (String name : Objects.requireNonNullElse(descriptors.toFile().list(), new String[0])) {
        nodeIdsByLink.put(
            readOrDefault(() -> Files.readSymbolicLink(descriptors.resolve(name)), descriptors),
            node.getKey());
      }
    }
    Map<Ports, String> nodeIds = new HashMap<>();
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      for (String line :
          readOrDefault(() -> Files.readAllLines(Path.of(table)), List.<String>of())) {
        // The columns used are the local address, the remote address and the inode.
        String[] columns = line.strip().split(" +", 11);
        String nodeId = nodeIdsByLink.get(Path.of("socket:[" + columns[9] + "]"));
        if (nodeId != null) {
          nodeIds.put(new Ports(parsePort(columns[1]), parsePort(columns[2])), nodeId);
        }
      }
    }
    return nodeIds;
  }

  private static int parsePort(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }

  /** Entries of /proc can be removed while they are read, and tcp6 is absent without IPv6. */
  private static <T> T readOrDefault(IOSupplier<T> reader, T defaultValue) throws IOException {
    try {
      return reader.get();
    } catch (NoSuchFileException e) {
      return defaultValue;
    }
  }

  @Override
  public void close() {
    scanner.close();
  }
}
