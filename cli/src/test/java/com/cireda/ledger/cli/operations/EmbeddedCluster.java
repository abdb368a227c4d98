package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.Gateway;
import com.cireda.ledger.server.node.Node;
import com.cireda.ledger.simulator.cluster.PortRange;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;

/** Real nodes inside the test's JVM, which starts and restarts them in about a second. */
final class EmbeddedCluster implements AutoCloseable {
  static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(3));

  private final Path directory;
  private final PortRange ports = PortRange.reserveFreeRange();
  private final Map<String, Node> runningNodes = new HashMap<>();
  private Transport transport;

  EmbeddedCluster(Path directory) throws IOException {
    this.directory = directory;
  }

  /** Runs the result of {@link #createCommand}. */
  CommandResult configureCluster(int nodeCount, Object... arguments) throws IOException {
    CommandResult result = runCommand(createCommand(nodeCount, arguments)).requireSuccess();
    openTransport();
    return result;
  }

  /** Returns {@code cluster ARGUMENTS} with this directory and the hosts of n1 to nodeCount. */
  Object[] createCommand(int nodeCount, Object... arguments) {
    var command = new ArrayList<Object>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", directory));
    for (int i = 0; i < nodeCount; i++) {
      command.add("127.0.0.1:" + (ports.getBasePort() + 3 * i));
    }
    return command.toArray();
  }

  void openTransport() throws IOException {
    if (transport == null) {
      transport = new Transport(ClusterFile.read(directory).toTransportOptions());
    }
  }

  /** Starts n1 as a process instead, with a transport to every node that may be added later. */
  void startProcess(int maxNodeCount, String... options) throws IOException {
    var command =
        new ArrayList<Object>(
            List.of(
                "cluster",
                "start",
                "--nodes=1",
                "--dir",
                directory,
                "--base-port",
                ports.getBasePort()));
    command.addAll(List.of(options));
    runCommand(command.toArray()).requireSuccess();
    List<URI> gateways =
        IntStream.range(0, maxNodeCount)
            .mapToObj(i -> URI.create("https://127.0.0.1:" + (ports.getBasePort() + i)))
            .toList();
    transport =
        new Transport(ClusterFile.read(directory).toTransportOptions().withGateways(gateways));
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns a transport to the nodes that were configured first. */
  Transport getTransport() {
    return transport;
  }

  NodeConfig readConfig(String nodeId) throws IOException {
    return NodeConfig.read(directory.resolve(nodeId, "node.json"));
  }

  void startNodes(String... nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      runningNodes.put(nodeId, Node.start(readConfig(nodeId)));
    }
  }

  /** Stops those of the nodes that run, and then starts all. */
  void restartNodes(String... nodeIds) throws IOException {
    Stream.of(nodeIds).filter(runningNodes::containsKey).forEach(this::stopNode);
    startNodes(nodeIds);
  }

  /** Returns the object at the dotted field {@code path} in a running node's services. */
  Object readServiceField(String nodeId, String path) {
    FieldSupport fields = FieldSupport.extraction();
    Iterable<?> resources =
        fields.fieldValue("resources.stack", Iterable.class, runningNodes.get(nodeId));
    Gateway gateway = Iterables.getOnlyElement(Iterables.filter(resources, Gateway.class));
    return fields.fieldValue("versionLoader.runtime." + path, Object.class, gateway);
  }

  void stopNode(String nodeId) {
    runningNodes.remove(nodeId).close();
  }

  /** Waits until every running node is ready and waits for nothing. */
  void waitUntilHealthy() throws IOException {
    for (String nodeId : runningNodes.keySet()) {
      waitForStatus(
          nodeId,
          status ->
              status.path("ready").asBoolean()
                  && status.path("settled").asBoolean()
                  && status.path("waitingFor").isEmpty());
    }
  }

  /** Ends the hold with which every restored cluster starts. */
  void confirmRestore() throws IOException {
    new AdminClient(transport, ClusterFile.read(directory).adminToken())
        .post("/v1/admin/restore/confirmation", Map.of());
  }

  JsonNode waitForStatus(String nodeId, Predicate<JsonNode> condition) throws IOException {
    return waitForReply(nodeId, "/v1/status", condition);
  }

  double readGauge(String nodeId, String name) throws IOException {
    URI url = URI.create(readConfig(nodeId).node().toUrl());
    byte[] metrics =
        transport.sendOnce(Request.get("/metrics", null), url).join().reply().decodeBody();
    return new String(metrics, StandardCharsets.UTF_8)
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findAny()
        .orElseThrow();
  }

  /** Repeats a GET on one node until it succeeds with a body that satisfies {@code condition}. */
  JsonNode waitForReply(String nodeId, String path, Predicate<JsonNode> condition)
      throws IOException {
    NodeConfig config = readConfig(nodeId);

    return POLLING.waitForValue(
        nodeId + " gives the expected reply to " + path,
        () -> fetchReply(config, path),
        body -> !body.isMissingNode() && condition.test(body));
  }

  /** Sends one GET, and returns a missing node unless it succeeds. */
  JsonNode fetchReply(NodeConfig config, String path) {
    Reply reply =
        transport
            .sendOnce(Request.get(path, config.adminToken()), URI.create(config.node().toUrl()))
            .join()
            .reply();
    return reply != null && reply.status() == 200
        ? reply.parseBody(JsonNode.class)
        : MissingNode.getInstance();
  }

  @Override
  public void close() throws IOException {
    if (transport != null) {
      transport.close();
    }
    runningNodes.values().forEach(Node::close);
    ports.close();
  }
}
