package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.testing.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An administrator changes the nodes with a personal token, and without the cluster's directory.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class RemoteNodesTest {
  private final List<Object> connection = new ArrayList<>();

  @Test
  void aNodeIsAddedDrainedAndRemoved(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory.resolve("cluster"))) {
      cluster.configureCluster(3, "configure", "--partitions=2", "--memory-budget-mib=64");
      cluster.startNodes("n1", "n2", "n3");
      cluster.waitUntilHealthy();
      String token =
          new AdminClient(cluster.getTransport(), cluster.readConfig("n1").adminToken())
              .registerUser("ann", "admin");
      connection.addAll(
          List.of(
              "--url", cluster.readConfig("n1").node().toUrl(),
              "--ca-file", cluster.getDirectory().resolve("ca.pem"),
              "--token-file", Files.writeString(directory.resolve("token"), token)));
      runCommand(cluster.createCommand(4, "configure")).requireSuccess();
      cluster.startNodes("n4");
      NodeAddress added = cluster.readConfig("n4").node();

      assertThat(runRemotely("status").requireSuccess().output()).contains("  ready");
      assertThat(runRemotely("nodes", "add", "n4").errorOutput()).contains("ID=HOST");
      assertThat(runRemotely("nodes", "vouch", "n2").errorOutput()).contains("this node is n1");
      runRemotely("nodes", "vouch", "n1").requireSuccess();
      assertThat(
              runRemotely("nodes", "add", "n4=" + added.host() + ":" + added.httpPort())
                  .requireSuccess()
                  .output())
          .contains("n4  added");
      assertThat(runRemotely("nodes", "drain", "n2").requireSuccess().output())
          .contains("n2  drained");
      assertThat(runRemotely("nodes", "remove", "n2").requireSuccess().errorOutput())
          .contains("--dir");
      assertThat(cluster.readConfig("n1").initialNodes()).map(NodeAddress::id).contains("n2");

      runCommand("cluster", "nodes", "remove", "--dir", cluster.getDirectory(), "n2")
          .requireSuccess();

      assertThat(cluster.readConfig("n1").initialNodes())
          .map(NodeAddress::id)
          .containsExactly("n1", "n3", "n4");
      assertThat(ClusterFile.read(cluster.getDirectory()).nodes())
          .map(ClusterFile.Node::id)
          .containsExactly("n1", "n3", "n4");
      runCommand(cluster.createCommand(4, "configure")).requireSuccess();
      assertThat(ClusterFile.read(cluster.getDirectory()).nodes())
          .map(ClusterFile.Node::id)
          .containsExactly("n1", "n3", "n4");
      assertThat(
              cluster.fetchReply(cluster.readConfig("n1"), "/v1/audit?actor=user:ann").toString())
          .contains("n4", "n2");
    }
  }

  @Test
  @KnownIssue(value = "RC51", failure = "the nodes that n1 knows at its next start")
  void aRemoteRemovalReachesTheNodesConfiguration(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory.resolve("cluster"))) {
      cluster.configureCluster(4, "configure", "--partitions=1", "--memory-budget-mib=64");
      cluster.startNodes("n1", "n2", "n3", "n4");
      cluster.waitUntilHealthy();
      NodeConfig config = cluster.readConfig("n1");
      connection.addAll(
          List.of(
              "--url", config.node().toUrl(),
              "--ca-file", config.tls().caFile(),
              "--token-file", Files.writeString(directory.resolve("token"), config.adminToken())));

      runRemotely("nodes", "remove", "n4").requireSuccess();

      assertThat(cluster.readConfig("n1").initialNodes())
          .as("the nodes that n1 knows at its next start")
          .map(NodeAddress::id)
          .containsExactly("n1", "n2", "n3");
    }
  }

  private CommandResult runRemotely(String... words) {
    var arguments = new ArrayList<Object>(List.of("cluster"));
    arguments.addAll(List.of(words));
    arguments.addAll(connection);
    return runCommand(arguments.toArray());
  }
}
