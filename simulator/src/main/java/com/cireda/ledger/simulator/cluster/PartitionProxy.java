package com.cireda.ledger.simulator.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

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

  private final ConnectionOwners owners;
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final Set<Route> blockedRoutes = ConcurrentHashMap.newKeySet();

  /** The direction from one node to another. */
  public record Route(String fromNodeId, String toNodeId) {}

  private final class Direction implements TcpProxy.Delay {
    private final String serverId;
    private final Future<Optional<String>> clientId;
    private final boolean fromClient;

    Direction(String serverId, Socket client, boolean fromClient) {
      this.serverId = serverId;
      // Started now, so that a partition does not begin with a lookup for every connection.
      clientId = owners.findOwner(client);
      this.fromClient = fromClient;
    }

    @Override
    public void awaitDelivery(long sentNanos, int byteCount)
        throws IOException, InterruptedException {
      while (!blockedRoutes.isEmpty() && blockedRoutes.contains(getRoute())) {
        Thread.sleep(POLL_INTERVAL);
      }
    }

    private Route getRoute() throws IOException, InterruptedException {
      try {
        String nodeId =
            clientId.get().orElseThrow(() -> new IOException("no node holds the connection"));
        return fromClient ? new Route(nodeId, serverId) : new Route(serverId, nodeId);
      } catch (ExecutionException e) {
        throw new IOException("the connection's node was not found", e);
      }
    }
  }

  PartitionProxy(ClusterProcesses processes) {
    owners = new ConnectionOwners(processes);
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

  @Override
  public void close() throws IOException {
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
    owners.close();
  }
}
