package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = "Has one node write a backup of the whole cluster into its backupDir.")
final class BackupCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Spec private CommandSpec command;

  @Mixin private ClusterOption cluster;

  @Option(
      names = "--node",
      paramLabel = "ID",
      description = "The node (default: the first ready member).")
  private @Nullable String nodeId;

  @Parameters(paramLabel = "NAME", description = "An existing backup of this name is kept.")
  private String name;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String backupPath = Request.formatPath("/v1/admin/backups/%s", name);
    try (var client = connectToNode()) {
      JsonNode backup = client.sendRequest("PUT", backupPath);
      if (backup.required("state").asText().equals("complete")) {
        command
            .commandLine()
            .getErr()
            .println("The backup " + name + " exists already and is unchanged.");
      }
      while (backup.required("state").asText().equals("running")) {
        Thread.sleep(POLL_INTERVAL);
        backup = client.sendRequest("GET", backupPath);
      }
      if (backup.has("error")) {
        throw new IOException("the backup failed: " + backup.required("error").asText());
      }
      command
          .commandLine()
          .getOut()
          .printf(
              "%s  as of %s%n",
              backup.required("directory").asText(), backup.required("systemTime").asText());
      if (!backup.path("outsideCopy").asBoolean(true)) {
        command
            .commandLine()
            .getErr()
            .println(
                "Warning: the backup is on the file system of the node's data, and would not survive the loss of that disk. Set backupDir to another file system.");
      }
    }
    return 0;
  }

  private OperatorClient connectToNode() throws IOException {
    Path directory = cluster.findDirectory();
    if (directory != null) {
      return OperatorClient.connectTo(directory, nodeId == null ? findReadyMember() : nodeId);
    }
    if (nodeId != null || cluster.readConnection().nodes().size() > 1) {
      throw new IllegalArgumentException(
          "--url must name the one node that writes the backup, without --node");
    }
    return cluster.connectToAll();
  }

  private String findReadyMember() throws IOException {
    try (var client = cluster.connectToAll()) {
      OperatorClient.Status status = client.fetchStatus();
      return status.nodes().stream()
          .filter(NodeStatus.Member::ready)
          .map(NodeStatus.Member::id)
          .findFirst()
          .or(() -> Optional.of(status.nodeId()).filter(_ -> status.acceptsOperations()))
          .orElseThrow(() -> new IOException("no member is ready to take the backup"));
    }
  }
}
