package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.server.cluster.ClusterConditions;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;

/** Sends an operator's requests. */
public final class OperatorClient implements AutoCloseable {
  record Status(
      String nodeId,
      boolean ready,
      Instant systemTime,
      List<String> waitingFor,
      boolean settled,
      int voterCount,
      List<NodeStatus.Member> nodes) {
    /** A node that is starting lists no nodes, and one that is behind lists outdated ones. */
    boolean reflectsChange(Instant changeTime) {
      return ready && !systemTime.isBefore(changeTime);
    }

    /** With a full log no node is ready, but changes of nodes and backups still commit. */
    boolean acceptsOperations() {
      return ready || waitingFor.contains(ClusterConditions.FULL_LOG_REASON);
    }

    List<NodeStatus.Member> selectNodes(List<String> nodeIds) {
      return nodes.stream().filter(node -> nodeIds.contains(node.id())).toList();
    }
  }

  private final Transport transport;
  private final String adminToken;

  OperatorClient(ClusterFile file, Predicate<String> isGateway) {
    TransportOptions options = file.toTransportOptions();
    var gateways =
        file.nodes().stream().filter(node -> isGateway.test(node.id())).map(ClusterFile.Node::url);
    transport = new Transport(options.withGateways(gateways.toList()));
    adminToken = file.adminToken();
  }

  /** Connects to the nodes other than {@code nodeIds}, which are joining or leaving. */
  public static OperatorClient connectExcept(Path directory, List<String> nodeIds)
      throws IOException {
    ClusterFile file = ClusterFile.read(directory);
    boolean hasOtherNode = file.nodes().stream().anyMatch(node -> !nodeIds.contains(node.id()));
    return new OperatorClient(file, id -> !hasOtherNode || !nodeIds.contains(id));
  }

  /** Connects to one node. */
  static OperatorClient connectTo(Path directory, String nodeId) throws IOException {
    ClusterFile file = ClusterFile.read(directory);
    List<String> knownIds = file.nodes().stream().map(ClusterFile.Node::id).toList();
    if (!knownIds.contains(nodeId)) {
      throw new IllegalArgumentException("the node must be among " + knownIds + ": " + nodeId);
    }
    return new OperatorClient(file, nodeId::equals);
  }

  public JsonNode sendRequest(String method, String path, Object body) throws IOException {
    return executeRequest(Request.of(method, path, adminToken, body), JsonNode.class);
  }

  JsonNode sendRequest(String method, String path) throws IOException {
    return sendRequest(method, path, new byte[0]);
  }

  /** Sends a change of the nodes and returns its system time. */
  Instant sendChange(String method, String path, Object body) throws IOException {
    return Instant.parse(sendRequest(method, path, body).required("systemTime").asText());
  }

  /**
   * Returns the first status after {@code changeTime} that satisfies {@code condition}, reporting
   * what it waits for.
   */
  Status waitUntil(
      Instant changeTime, Predicate<Status> condition, Duration timeout, PrintWriter progress)
      throws IOException, InterruptedException {
    return waitForStatus(
        status -> status.reflectsChange(changeTime) && condition.test(status), timeout, progress);
  }

  /** As {@link #waitUntil}, but also tests the status of a node that is not ready. */
  Status waitForStatus(Predicate<Status> condition, Duration timeout, PrintWriter progress)
      throws IOException, InterruptedException {
    var poller = new Poller(timeout, "timeout; the change continues in the cluster, ", progress);
    while (true) {
      String summary;
      try {
        Status status =
            transport.execute(Request.get("/v1/status", adminToken)).parseBody(Status.class);
        if (condition.test(status)) {
          return status;
        }
        summary =
            status.waitingFor().isEmpty()
                ? "replicas or votes to move"
                : String.join(", ", status.waitingFor());
      } catch (UnavailableException e) {
        summary = "a node to answer: " + e.getMessage();
      } catch (ApiException e) {
        throw new IOException(e.getMessage(), e);
      }
      poller.awaitNextPoll("waiting for: " + summary);
    }
  }

  /** Fails unless a node answers. */
  Status fetchStatus() throws IOException {
    return executeRequest(Request.get("/v1/status", adminToken), Status.class);
  }

  private <T> T executeRequest(Request request, Class<T> replyType) throws IOException {
    try {
      return transport.execute(request).parseBody(replyType);
    } catch (ApiException | UnavailableException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
