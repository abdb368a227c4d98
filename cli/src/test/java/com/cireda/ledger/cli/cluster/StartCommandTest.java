package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.io.rpc.CertificateFiles;
import com.cireda.ledger.simulator.cluster.PortRange;
import com.cireda.ledger.testing.TestCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.BEFORE_START)
class StartCommandTest {
  @TempDir private Path directory;

  private PortRange ports;

  @BeforeEach
  void reservePorts() throws IOException {
    ports = PortRange.reserveFreeRange();
  }

  @AfterEach
  void stopCluster() throws IOException {
    runCommand("cluster", "stop", "--dir", directory);
    ports.close();
  }

  @Test
  void restartUsesTheStoredSettingsAndSecrets() throws IOException {
    startCluster("--heap-mib=300").requireSuccess();
    ClusterFile original = ClusterFile.read(directory);
    runCommand("cluster", "status", "--dir", directory).requireSuccess();

    runCommand("cluster", "start", "--dir", directory).requireSuccess();
    assertThat(ClusterFile.read(directory)).isEqualTo(original);

    runCommand("cluster", "stop", "--dir", directory).requireSuccess();
    CommandResult status = runCommand("cluster", "status", "--dir", directory);
    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.output()).contains("down");
    assertThat(ClusterFile.read(directory).nodes().getFirst().pid()).isNull();

    assertThat(
            runCommand("cluster", "start", "--dir", directory, "--heap-mib=400", "--partitions=2")
                .errorOutput())
        .contains("partitionCount was fixed");
    runCommand("cluster", "start", "--dir", directory, "--no-wait").requireSuccess();
    runCommand("cluster", "start", "--dir", directory).requireSuccess();
    ClusterFile restarted = ClusterFile.read(directory);
    assertThat(restarted.adminToken()).isEqualTo(original.adminToken());
    ProcessHandle process = ProcessHandle.of(restarted.nodes().getFirst().pid()).orElseThrow();
    assertThat(process.info().arguments().orElseThrow()).contains("-Xmx300m");
  }

  @Test
  void aRunningNodesExpiringCertificateIsRenewed(@TempDir Path certificates) throws IOException {
    startCluster("--heap-mib=300").requireSuccess();
    Path file = directory.resolve("n1/cert.pem");
    Files.write(
        file,
        Files.readAllBytes(TestCertificate.create(certificates, Duration.ofDays(10)).certFile()));

    startCluster("--no-wait").requireSuccess();

    assertThat(CertificateFiles.readExpiry(file)).isAfter(Instant.now().plus(Duration.ofDays(800)));
  }

  @Test
  void nodeThatExitsIsReportedWithItsLog() {
    CommandResult result = startCluster("--jvm-option=-XX:+NoSuchOption");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains("node n1 exited", "Unrecognized VM option 'NoSuchOption'");
  }

  @Test
  void busyPortIsRefusedBeforeTheClusterIsCreated() throws IOException {
    int port = ports.getBasePort();
    try (var _ = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
      assertThat(startCluster("--no-wait").errorOutput()).contains("cannot listen on port " + port);
    }
    assertThat(directory.resolve("definition.json")).doesNotExist();
  }

  private CommandResult startCluster(String option) {
    return runCommand(
        "cluster",
        "start",
        "--dir",
        directory,
        "--nodes=1",
        "--partitions=1",
        "--base-port",
        ports.getBasePort(),
        option);
  }
}
