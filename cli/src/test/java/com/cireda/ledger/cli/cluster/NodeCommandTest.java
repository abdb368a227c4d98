package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.PortRange;
import com.cireda.ledger.testing.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.BEFORE_START)
class NodeCommandTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(2));

  @TempDir Path directory;
  private PortRange ports;
  private Process node;

  @BeforeEach
  void configureNode() throws IOException {
    ports = PortRange.reserveFreeRange();
    runCommand(
            "cluster",
            "configure",
            "--dir",
            directory,
            "--partitions=1",
            "--memory-budget-mib=64",
            "localhost:" + ports.getBasePort())
        .requireSuccess();
  }

  @AfterEach
  void stopNode() throws Exception {
    node.destroyForcibly().waitFor();
    ports.close();
    // The directory is deleted, but the test's report keeps its standard output.
    System.out.println(Files.readString(directory.resolve("output")));
  }

  private Process startProcess(String outputName, String jvmOption, String... arguments)
      throws IOException {
    return JavaProcesses.createBuilder(List.of("-Xmx512m", jvmOption), List.of(arguments))
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(outputName).toFile())
        .start();
  }

  private void startNode(String jvmOption) throws IOException {
    node =
        startProcess(
            "output", jvmOption, "node", "--config", directory.resolve("n1/node.json").toString());
  }

  /** Returns 0 if there is no reply. */
  private int readStatus(Transport transport, String path) {
    URI url = URI.create("https://localhost:" + ports.getBasePort());
    Reply reply = transport.sendOnce(Request.get(path, null), url).join().reply();
    return reply == null ? 0 : reply.status();
  }

  private Transport startReadyNode() throws IOException {
    startNode("-XX:TieredStopAtLevel=1");
    var transport = new Transport(ClusterFile.read(directory).toTransportOptions());
    POLLING.waitUntil("the node is ready", () -> readStatus(transport, "/ready") == 200);
    return transport;
  }

  @Test
  void statusProbesTheNodesOfAConfiguredCluster() throws Exception {
    CommandResult stopped = runCommand("cluster", "status", "--dir", directory);
    startReadyNode().close();

    assertThat(stopped.output()).contains(ports.getBasePort() + "  not accepting connections");
    assertThat(stopped.exitCode()).isOne();
    POLLING.waitUntil(
        "cluster status exits with 0",
        () -> runCommand("cluster", "status", "--dir", directory).exitCode() == 0);
  }

  @Test
  void nodeWhoseSigningLibraryFailsToLoadExits() throws Exception {
    startNode("-Dcom.amazon.corretto.crypto.provider.useExternalLib=true");

    assertThat(node.waitFor(2, TimeUnit.MINUTES)).as("the node has exited").isTrue();
    assertThat(node.exitValue()).isNotZero();
    assertThat(directory.resolve("output")).content().contains("amazonCorrettoCryptoProvider");
  }

  @Test
  void sigtermFailsTheReadinessCheckBeforeTheListenerClosesAndExitsWithZero() throws Exception {
    try (Transport transport = startReadyNode()) {
      node.destroy();

      int firstFailure =
          POLLING.waitForValue(
              "the node is not ready",
              () -> readStatus(transport, "/ready"),
              status -> status != 200);
      assertThat(firstFailure).isEqualTo(503);
    }
    assertThat(node.waitFor(2, TimeUnit.MINUTES)).as("the node has exited").isTrue();
    assertThat(node.exitValue()).isZero();
  }

  @Test
  void aClientReachesTheNodeAtTheSecondAddressOfItsName() throws Exception {
    startReadyNode().close();
    Path hostsFile =
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n127.0.0.1 localhost\n");

    Process client =
        startProcess(
            "rules",
            "-Djdk.net.hosts.file=" + hostsFile,
            "rules",
            "show",
            "--dir",
            directory.toString());
    try {
      assertThat(client.waitFor(2, TimeUnit.MINUTES)).as("the client has exited").isTrue();
    } finally {
      client.destroyForcibly();
    }
    assertThat(directory.resolve("rules")).content().contains("metformin-renal");
  }
}
