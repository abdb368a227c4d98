package com.cireda.ledger.simulator.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Network partitions between the nodes of a local cluster, on Linux and without privileges.
 *
 * <p>The nodes listen on {@link #BIND_HOST}, and this proxy listens on the addresses that they
 * advertise. A partition stalls the bytes between nodes until it ends, as lost packets do on a TCP
 * connection. Clients can always reach every node.
 */
public final class PartitionProxy implements AutoCloseable {
  public static final String BIND_HOST = "127.0.0.2";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final ClusterProcesses processes;
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final Set<Route> blockedRoutes = ConcurrentHashMap.newKeySet();

  /** The direction from one node to another. */
  public record Route(String fromNodeId, String toNodeId) {}

  private final class Direction implements TcpProxy.Delay {
    private final String serverId;
    private final Socket client;
    private final boolean fromClient;
    private @Nullable Route route;

    Direction(String serverId, Socket client, boolean fromClient) {
      this.serverId = serverId;
      this.client = client;
      this.fromClient = fromClient;
    }

    @Override
    public void awaitDelivery(long sentNanos, int byteCount)
        throws IOException, InterruptedException {
      if (route == null && !blockedRoutes.isEmpty()) {
        String clientId = findOwner(client).orElse("");
        route = fromClient ? new Route(clientId, serverId) : new Route(serverId, clientId);
      }
      while (route != null && blockedRoutes.contains(route)) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  PartitionProxy(ClusterProcesses processes) {
    this.processes = processes;
  }

  /** Starts to listen on the ports of the node whose configuration is {@code config}. */
  void addNode(JsonNode config) throws IOException {
    JsonNode node = config.required("node");
    for (String field : List.of("httpPort", "logPort", "peerPort")) {
      int port = node.required(field).asInt();
      proxies.add(
          new TcpProxy(
              new InetSocketAddress(node.required("host").asText(), port),
              new InetSocketAddress(BIND_HOST, port),
              (client, fromClient) ->
                  field.equals("httpPort")
                      ? (_, _) -> {}
                      : new Direction(node.required("id").asText(), client, fromClient)));
    }
  }

  public void blockRoutes(Set<Route> routes) {
    blockedRoutes.addAll(routes);
  }

  public void unblockRoutes(Set<Route> routes) {
    blockedRoutes.removeAll(routes);
  }

  /** Finds the node that holds the other end of {@code client}; all nodes share one address. */
  private Optional<String> findOwner(Socket client) throws IOException {
    Set<Path> socketLinks = new HashSet<>();
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      for (String line :
          readOrDefault(() -> Files.readAllLines(Path.of(table)), List.<String>of())) {
        // The columns used are the local address, the remote address and the inode.
        List<String> columns = List.of(line.strip().split("\\s+", -1));
        if (columns.get(1).endsWith(":%04X".formatted(client.getPort()))
            && columns.get(2).endsWith(":%04X".formatted(client.getLocalPort()))) {
          socketLinks.add(Path.of("socket:[" + columns.get(9) + "]"));
        }
      }
    }
    for (Map.Entry<String, ProcessHandle> node : processes.findProcesses().entrySet()) {
      Path descriptors = Path.of("/proc/" + node.getValue().pid() + "/fd");
      for (String name : Objects.requireNonNullElse(descriptors.toFile().list(), new String[0])) {
        if (socketLinks.contains(
            readOrDefault(() -> Files.readSymbolicLink(descriptors.resolve(name)), descriptors))) {
          return Optional.of(node.getKey());
        }
      }
    }
    return Optional.empty();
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
  public void close() throws IOException {
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }
}
