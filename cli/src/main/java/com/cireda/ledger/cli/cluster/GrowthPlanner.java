package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.cli.cluster.OperatorClient.Status;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.runtime.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether adding {@code addedIds} ends a sole voter's history, and prepares that voter. */
record GrowthPlanner(
    ClusterDirectory directory, List<String> addedIds, Duration timeout, PrintWriter progress) {
  /** How long a node that was launched just before the command may take to answer. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(20);

  /** Returns nothing unless a cluster with one voter gets three nodes or more. */
  Optional<Growth> prepareGrowth() throws IOException, InterruptedException {
    Status status = awaitStatus();
    List<String> nodeIds =
        Stream.concat(listMemberIds(status), addedIds.stream()).distinct().toList();
    if (status.voterCount() != 1 || nodeIds.size() < LogConfig.MIN_REPLICATED_VOTER_COUNT) {
      return Optional.empty();
    }
    boolean isLocal = LocalCluster.exists(directory.root());
    // An invalid id or secret must fail before the voter records the growth.
    var _ =
        isLocal
            ? LocalCluster.open(directory.root()).settings().withNodes(addedIds).getNodes()
            : directory.readAddresses(nodeIds);
    directory.checkSecretsUnchanged(nodeIds);
    var unreachableIds = new ArrayList<String>();
    status.nodes().stream()
        .filter(node -> !node.reachable() && !node.voter())
        .forEach(node -> unreachableIds.add(node.id()));
    if (!isLocal) {
      unreachableIds.addAll(
          listSilentNodes(
              nodeIds.stream().skip(1).filter(id -> !unreachableIds.contains(id)).toList()));
    }
    Growth growth = Growth.planGrowth(nodeIds, unreachableIds, isLocal);
    if (!isSuperseded(status)) {
      prepareSoleVoter(nodeIds.getFirst());
    }
    return Optional.of(growth);
  }

  private Status awaitStatus() throws IOException, InterruptedException {
    try (OperatorClient client = connectToCluster()) {
      var _ = client.fetchStatus();
      return client.waitForStatus(
          status -> status.acceptsOperations() || isSuperseded(status), timeout, progress);
    }
  }

  /** Prefers a superseded sole voter, since no other node knows its state. */
  private OperatorClient connectToCluster() throws IOException {
    ClusterDefinition definition = directory.readDefinition();
    try (var probe = new NodeProbe(directory)) {
      for (NodeAddress node : definition.initialNodes()) {
        if (definition.initialVoters().equals(List.of(node.id()))
            && probe.probeNode(node).description().contains(LogStatus.SUPERSEDED_PREFIX)) {
          return OperatorClient.connectTo(directory.root(), node.id());
        }
      }
    }
    return OperatorClient.connectExcept(directory.root(), addedIds);
  }

  /** Whether the voter was prepared by a command that did not finish. It never becomes ready. */
  private static boolean isSuperseded(Status status) {
    return status.waitingFor().stream()
        .anyMatch(reason -> reason.startsWith(LogStatus.SUPERSEDED_PREFIX));
  }

  /** Lists the voter first. A superseded one may have no catalog. */
  private Stream<String> listMemberIds(Status status) throws IOException {
    return status.nodes().isEmpty()
        ? Stream.concat(
            Stream.of(status.nodeId()),
            directory.readDefinition().initialNodes().stream().map(NodeAddress::id))
        : status.nodes().stream()
            .sorted(Comparator.comparing(node -> !node.voter()))
            .map(NodeStatus.Member::id);
  }

  private List<String> listSilentNodes(List<String> nodeIds)
      throws IOException, InterruptedException {
    var silent = new ArrayList<>(directory.readAddresses(nodeIds));
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    Poller poller = createPoller();
    try (var probe = new NodeProbe(directory)) {
      while (true) {
        silent.removeIf(probe::isResponding);
        List<String> silentIds = silent.stream().map(NodeAddress::id).toList();
        if (silent.isEmpty() || Instant.now().isAfter(deadline)) {
          return silentIds;
        }
        poller.awaitNextPoll("waiting for: " + String.join(", ", silentIds) + " to start");
      }
    }
  }

  private void prepareSoleVoter(String voterId) throws IOException, InterruptedException {
    Poller poller = createPoller();
    try (var client = OperatorClient.connectTo(directory.root(), voterId)) {
      while (!client.sendRequest("POST", "/v1/admin/growth").required("prepared").asBoolean()) {
        poller.awaitNextPoll("waiting for: " + voterId + " to verify its stores");
      }
    }
  }

  private Poller createPoller() {
    return new Poller(timeout, "timeout; nothing has changed, ", progress);
  }
}
