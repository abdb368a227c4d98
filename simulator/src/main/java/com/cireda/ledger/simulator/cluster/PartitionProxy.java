package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.simulator.scenario.Event;
import com.cireda.ledger.simulator.scenario.ZoneLayout;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Delays between zones, network partitions and degraded links in a local cluster, on Linux and
 * without privileges.
 *
 * <p>Each node listens on, and connects from, a loopback address of its own, and this proxy listens
 * on the addresses that they advertise. A partition stalls the bytes between nodes until it ends,
 * as lost packets do on a TCP connection. Clients can always reach every node.
 */
public final class PartitionProxy implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Map<InetAddress, String> nodeIdsByAddress = new ConcurrentHashMap<>();
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final Set<Route> blockedRoutes = ConcurrentHashMap.newKeySet();

  private final Map<String, DegradedLink> degradedLinks = new ConcurrentHashMap<>();

  private final Map<InetAddress, String> zonesByAddress = new ConcurrentHashMap<>();
  private volatile ZoneLayout zones = ZoneLayout.NONE;

  /** The direction from one node to another. */
  public record Route(String fromNodeId, String toNodeId) {}

  /** Returns the address of the node with the number {@code nodeNumber}, from 1. */
  static String getBindHost(int nodeNumber) {
    return "127.0.1." + nodeNumber;
  }

  /** Starts to listen on the ports of the node whose configuration is {@code config}. */
  void addNode(JsonNode config) throws IOException {
    JsonNode node = config.required("node");
    String nodeId = node.required("id").asText();
    InetAddress bindAddress = InetAddress.getByName(config.required("bindHost").asText());
    nodeIdsByAddress.put(bindAddress, nodeId);
    String zone = node.required("zone").asText();
    zonesByAddress.put(bindAddress, zone);
    for (String field : List.of("httpPort", "logPort", "peerPort")) {
      int port = node.required(field).asInt();
      proxies.add(
          new TcpProxy(
              new InetSocketAddress(node.required("host").asText(), port),
              new InetSocketAddress(bindAddress, port),
              (client, fromClient) ->
                  (sentNanos, byteCount) -> {
                    if (!field.equals("httpPort")) {
                      awaitRoute(nodeId, client, fromClient);
                      awaitZoneDelay(zone, client, sentNanos);
                    }
                    awaitLink(nodeId, !fromClient, sentNanos, byteCount);
                    awaitLink(
                        nodeIdsByAddress.getOrDefault(client.getInetAddress(), ""),
                        fromClient,
                        sentNanos,
                        byteCount);
                  }));
    }
  }

  private void awaitRoute(String serverId, Socket client, boolean fromClient)
      throws IOException, InterruptedException {
    String clientId = nodeIdsByAddress.get(client.getInetAddress());
    if (clientId == null) {
      throw new IOException("no node has the address " + client.getInetAddress());
    }
    Route route = fromClient ? new Route(clientId, serverId) : new Route(serverId, clientId);
    while (blockedRoutes.contains(route)) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void awaitZoneDelay(String serverZone, Socket client, long sentNanos)
      throws InterruptedException {
    long delayNanos =
        zones.computeOneWayNanos(
            serverZone, zonesByAddress.getOrDefault(client.getInetAddress(), serverZone));
    TimeUnit.NANOSECONDS.sleep(sentNanos + delayNanos - System.nanoTime());
  }

  private void awaitLink(String nodeId, boolean isOutbound, long sentNanos, int byteCount)
      throws InterruptedException {
    DegradedLink link = degradedLinks.get(nodeId);
    if (link != null) {
      link.awaitDelivery(isOutbound, sentNanos, byteCount);
    }
  }

  /**
   * Applies {@code fault} to the node's traffic with clients and nodes, and returns after {@code
   * duration}.
   */
  void degradeLink(String nodeId, Event.Fault fault, Duration duration)
      throws InterruptedException {
    degradedLinks.put(nodeId, new DegradedLink(fault));
    try {
      Thread.sleep(duration);
    } finally {
      degradedLinks.remove(nodeId);
    }
  }

  /** Delays the traffic between nodes; that of clients is not delayed. */
  public void setZones(ZoneLayout layout) {
    zones = layout;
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
  }
}
