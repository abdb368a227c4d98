package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.cli.cluster.OperatorClient.Status;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "nodes", description = "Changes the nodes of a cluster while it serves.")
final class NodesCommand {
  @Spec private CommandSpec command;

  static final class Target {
    @Mixin private ClusterOption cluster;

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to wait for the change (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds = 86_400;

    @Parameters(
        arity = "1..*",
        paramLabel = "ID",
        description = "Node ids, such as n4. To add with --url: ID=HOST[:PORT][@ZONE].")
    private List<String> nodeIds;

    /** With a directory, it avoids the nodes that are joining or leaving. */
    OperatorClient connectToCluster() throws IOException {
      Path directory = cluster.findDirectory();
      return directory == null
          ? cluster.connectToAll()
          : OperatorClient.connectExcept(directory, nodeIds);
    }
  }

  @Command(
      name = "add",
      description = {
        "Adds nodes, or returns drained ones to service, and waits until they have their replicas.",
        "On one machine it also creates and starts them; otherwise they must be running.",
        "Growing from one or two nodes to three or more needs a restart of every node."
      })
  void addNodes(@Mixin Target target)
      throws IOException, GeneralSecurityException, InterruptedException {
    Path path = target.cluster.findDirectory();
    List<NodeAddress> nodes = path == null ? parseAddresses(target) : prepareNodes(path, target);
    target.nodeIds = nodes.stream().map(NodeAddress::id).toList();
    try (var client = target.connectToCluster()) {
      Instant changeTime = Instant.EPOCH;
      for (NodeAddress node : nodes) {
        changeTime =
            client.sendChange(
                "PUT",
                formatNodePath(node.id()),
                Map.of(
                    "zone", node.zone(),
                    "host", node.host(),
                    "httpPort", node.httpPort(),
                    "logPort", node.logPort(),
                    "peerPort", node.peerPort()));
      }
      Status joined =
          waitUntil(
              client, target, changeTime, "added", status -> hasJoined(status, target.nodeIds));
      recordMembers(path, joined, target.nodeIds);
      if (!joined.waitingFor().isEmpty()) {
        // Waiting here would block the replacement of a dead node, which is removed next.
        command
            .commandLine()
            .getErr()
            .println("The cluster still waits for: " + String.join(", ", joined.waitingFor()));
      }
    }
  }

  private static List<NodeAddress> parseAddresses(Target target) throws IOException {
    var nodes = new ArrayList<NodeAddress>();
    for (String argument : target.nodeIds) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(argument);
      if (parts.size() < 2) {
        throw new IllegalArgumentException(
            "with --url, expected ID=HOST[:PORT][@ZONE]: " + argument);
      }
      nodes.add(HostList.parseNode(parts.getFirst(), parts.getLast()));
    }
    try (var client = target.connectToCluster()) {
      if (client.fetchStatus().voterCount() == 1) {
        throw new IllegalArgumentException(
            "adding to a cluster with one voter needs --dir, because it may rewrite every node.json");
      }
    }
    return nodes;
  }

  /** Starts local nodes, and grows a cluster that has one voter. */
  private List<NodeAddress> prepareNodes(Path path, Target target)
      throws IOException, GeneralSecurityException, InterruptedException {
    var directory = new ClusterDirectory(path);
    if (LocalCluster.exists(path)) {
      try (var _ = LocalCluster.lockDirectory(directory)) {
        LocalCluster.open(path).resumeNodes(target.nodeIds);
      }
    }
    Growth growth =
        new GrowthPlanner(
                directory,
                target.nodeIds,
                Duration.ofSeconds(target.timeoutSeconds),
                command.commandLine().getErr())
            .prepareGrowth()
            .orElse(null);
    try (var _ = LocalCluster.lockDirectory(directory)) {
      if (LocalCluster.exists(path)) {
        LocalCluster.open(path).addNodes(target.nodeIds, growth);
      } else if (growth != null) {
        directory.recordSuccessorHistory(growth);
        command
            .commandLine()
            .getErr()
            .println(
                "To get three voters, copy the new node.json of each of %s to its host and restart the node."
                    .formatted(growth.nodeIds()));
      }
    }
    if (growth != null) {
      try (var client = OperatorClient.connectTo(path, growth.nodeIds().getFirst())) {
        client.waitUntil(
            Instant.EPOCH,
            status -> status.voterCount() > 1,
            Duration.ofSeconds(target.timeoutSeconds),
            command.commandLine().getErr());
      }
    }
    return directory.readAddresses(target.nodeIds);
  }

  private void recordMembers(@Nullable Path path, Status status, List<String> changedIds)
      throws IOException, GeneralSecurityException {
    if (path == null) {
      command
          .commandLine()
          .getErr()
          .println(
              "Each node.json still names the earlier nodes, for which a restart of all voters would wait."
                  + " Repeat this command with --dir, and copy the files to their hosts.");
      return;
    }
    var directory = new ClusterDirectory(path);
    try (var _ = LocalCluster.lockDirectory(directory)) {
      directory.recordMembers(status.nodes());
      if (!LocalCluster.exists(path)) {
        directory.setRemoved(changedIds, /* isRemoved= */ status.selectNodes(changedIds).isEmpty());
      }
    }
    if (!LocalCluster.exists(path)) {
      command
          .commandLine()
          .getErr()
          .println("Each node.json now names the current voters. Copy it to its host.");
    }
  }

  private static boolean hasJoined(Status status, List<String> nodeIds) {
    return status.settled()
        && status.selectNodes(nodeIds).stream()
                .filter(node -> node.ready() && node.state().equals("active"))
                .count()
            == nodeIds.stream().distinct().count();
  }

  @Command(
      name = "drain",
      description = "Moves the nodes' replicas and votes elsewhere. They continue as gateways.")
  void drainNodes(@Mixin Target target) throws IOException, InterruptedException {
    try (var client = target.connectToCluster()) {
      Instant changeTime = sendChanges(client, target, "POST", "/drain");
      waitUntil(
          client,
          target,
          changeTime,
          "drained",
          status ->
              status.selectNodes(target.nodeIds).stream()
                  .allMatch(node -> node.replicaCount() == 0 && !node.voter()));
    }
  }

  @Command(
      name = "remove",
      description = {
        "Drains nodes, which need not be running, and drops them from the cluster.",
        "On one machine it then stops them."
      })
  void removeNodes(@Mixin Target target)
      throws IOException, GeneralSecurityException, InterruptedException {
    Path path = target.cluster.findDirectory();
    try (var client = target.connectToCluster()) {
      Instant changeTime = sendChanges(client, target, "DELETE", "");
      Status remaining =
          waitUntil(
              client,
              target,
              changeTime,
              "removed",
              status -> status.selectNodes(target.nodeIds).isEmpty());
      recordMembers(path, remaining, target.nodeIds);
    }
    if (path != null && LocalCluster.exists(path)) {
      LocalCluster cluster = LocalCluster.open(path);
      try (var _ = LocalCluster.lockDirectory(cluster.directory())) {
        cluster.stopNodes(cluster.selectNodes(target.nodeIds));
        cluster
            .updateSettings(settings -> settings.withoutNodes(target.nodeIds))
            .updateConnectionFile();
      }
    }
  }

  @Command(
      name = "vouch",
      description = {
        "States that a restarted voter has the disk that it last ran with, so that it may vote"
            + " while another voter is down.",
        "If that is false, acknowledged writes can be lost."
      })
  void vouchForDisks(@Mixin Target target) throws IOException {
    Path path = target.cluster.findDirectory();
    if (path == null
        && (target.nodeIds.size() > 1 || target.cluster.readConnection().nodes().size() > 1)) {
      throw new IllegalArgumentException("with --url, pass one node's URL and its id");
    }
    for (String nodeId : target.nodeIds) {
      try (var client =
          path == null ? target.cluster.connectToAll() : OperatorClient.connectTo(path, nodeId)) {
        client.sendRequest("POST", Request.formatPath("/v1/admin/vouch?nodeId=%s", nodeId));
      }
    }
  }

  /** Sends a request without a body for each node, and returns the last one's system time. */
  private static Instant sendChanges(
      OperatorClient client, Target target, String method, String pathSuffix) throws IOException {

    var unknownIds = new ArrayList<>(target.nodeIds);
    Path path = target.cluster.findDirectory();
    if (path != null) {
      unknownIds.removeIf(new ClusterDirectory(path)::isConfigured);
    }
    if (!unknownIds.isEmpty()) {
      client.fetchStatus().nodes().forEach(node -> unknownIds.remove(node.id()));
    }
    if (!unknownIds.isEmpty()) {
      throw new IllegalArgumentException("no node has the id " + String.join(", ", unknownIds));
    }
    // The cluster checks one node at a time, and would refuse a later one after changing the first.
    if (target.nodeIds.size() > 1) {
      requireRemainingNodes(client.fetchStatus(), target.nodeIds);
    }
    Instant changeTime = Instant.EPOCH;
    for (String nodeId : target.nodeIds) {
      changeTime = client.sendChange(method, formatNodePath(nodeId) + pathSuffix, new byte[0]);
    }
    return changeTime;
  }

  private static void requireRemainingNodes(Status status, List<String> leavingIds) {
    var activeIds =
        new ArrayList<>(
            status.nodes().stream()
                .filter(node -> node.state().equals("active"))
                .map(NodeStatus.Member::id)
                .toList());
    if (activeIds.removeAll(leavingIds) && activeIds.size() < PlacementPlanner.REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "fewer than %d active nodes would remain without %s; add a node first"
              .formatted(PlacementPlanner.REPLICA_COUNT, leavingIds));
    }
  }

  private Status waitUntil(
      OperatorClient client,
      Target target,
      Instant changeTime,
      String outcome,
      Predicate<Status> condition)
      throws IOException, InterruptedException {
    Status status =
        client.waitUntil(
            changeTime,
            condition,
            Duration.ofSeconds(target.timeoutSeconds),
            command.commandLine().getErr());
    target.nodeIds.forEach(id -> command.commandLine().getOut().println(id + "  " + outcome));
    return status;
  }

  private static String formatNodePath(String nodeId) {
    return Request.formatPath("/v1/admin/nodes/%s", nodeId);
  }
}
