package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Order(SharedCluster.BEFORE_START)
class ConfigureCommandTest {
  private static final String SERVER_AUTHENTICATION = "1.3.6.1.5.5.7.3.1";
  private static final String CLIENT_AUTHENTICATION = "1.3.6.1.5.5.7.3.2";

  @TempDir private Path directory;

  @Test
  void nodeDirectoryIsSelfContained(@TempDir Path otherMachine) throws IOException {
    runConfigure("--partitions=8 a.test@east b.test:9000@west c.test").requireSuccess();
    Path copy = Files.move(directory.resolve("n2"), otherMachine.resolve("ledger"));

    NodeConfig config = NodeConfig.read(copy.resolve("node.json"));

    assertThat(config.node()).isEqualTo(new NodeAddress("n2", "west", "b.test", 9000, 9001, 9002));
    assertThat(config.bindHost()).isEqualTo("b.test");
    assertThat(config.partitionCount()).isEqualTo(8);
    assertThat(config.dataDir()).isEqualTo(copy.resolve("data"));
    assertThat(List.of(config.tls().caFile(), config.tls().certFile(), config.tls().keyFile()))
        .allSatisfy(file -> assertThat(file).isRegularFile().hasParent(copy));
  }

  @Test
  void certificateNamesItsHostAndChainsToTheAuthority() throws Exception {
    runConfigure("a.test 127.0.0.1").requireSuccess();
    var parameters = new PKIXParameters(Set.of(new TrustAnchor(readCertificate("ca.pem"), null)));
    parameters.setRevocationEnabled(false);
    X509Certificate named = readCertificate("n1/cert.pem");

    CertPathValidator.getInstance("PKIX")
        .validate(
            CertificateFactory.getInstance("X.509").generateCertPath(List.of(named)), parameters);

    assertThat(named.getExtendedKeyUsage())
        .containsExactly(SERVER_AUTHENTICATION, CLIENT_AUTHENTICATION);
    assertThat(named.getSubjectAlternativeNames()).containsExactly(List.of(2, "a.test"));
    assertThat(readCertificate("n2/cert.pem").getSubjectAlternativeNames())
        .containsExactly(List.of(7, "127.0.0.1"), List.of(2, "localhost"));
  }

  @Test
  void publicNameReachesExistingAndLaterCertificates() throws Exception {
    runConfigure("a.test b.test c.test").requireSuccess();
    assertThat(runConfigure("--public-name=https://lb.test a.test b.test c.test").toString())
        .contains("without a scheme or port");

    runConfigure("--public-name=lb.test a.test b.test c.test").requireSuccess();
    X509Certificate reissued = readCertificate("n1/cert.pem");
    runConfigure("a.test b.test c.test d.test").requireSuccess();

    assertThat(reissued.getSubjectAlternativeNames())
        .containsExactly(List.of(2, "a.test"), List.of(2, "lb.test"));
    assertThat(readCertificate("n1/cert.pem")).isEqualTo(reissued);
    assertThat(readCertificate("n4/cert.pem").getSubjectAlternativeNames())
        .contains(List.of(2, "lb.test"));
  }

  @Test
  void everyFileIsPrivate() throws IOException {
    runConfigure("a.test").requireSuccess();
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(Files::isRegularFile))
          .hasSize(8)
          .allSatisfy(file ->
              assertThat(Files.getPosixFilePermissions(file))
                  .isEqualTo(PosixFilePermissions.fromString("rw-------")));
    }
  }

  @Test
  void votersSpanTheZones() throws IOException {
    runConfigure("a@x b@x c@x d@y e@y f@y g@z h@z i@z").requireSuccess();

    assertThat(readConfig("n9").initialVoters()).containsExactly("n1", "n4", "n7", "n2", "n5");
  }

  @Test
  void noneOfThreeZonesGetsAMajorityOfTheVoters() throws IOException {
    runConfigure("a@x b@x c@x d@y e@z").requireSuccess();

    assertThat(readConfig("n5").initialVoters()).containsExactly("n1", "n4", "n5");
  }

  @Test
  void appendedHostSharesTheSecretsAndIsNoInitialNode() throws Exception {
    runConfigure("--memory-budget-mib=512 a b c").requireSuccess();
    NodeConfig original = readConfig("n1");
    X509Certificate certificate = readCertificate("n1/cert.pem");

    runConfigure("a b c d").requireSuccess();

    assertThat(readConfig("n1")).isEqualTo(original);
    assertThat(readCertificate("n1/cert.pem")).isEqualTo(certificate);
    NodeConfig added = readConfig("n4");
    assertThat(added.clusterSecret()).isEqualTo(original.clusterSecret());
    assertThat(added.initialNodes()).isEqualTo(original.initialNodes());
    assertThat(added.memoryBudgetMiB()).isEqualTo(512);
  }

  @Test
  void nodeSettingOverridesTheClusterSetting() throws IOException {
    runConfigure("--set=n2.memoryBudgetMiB=256 --memory-budget-mib=512 a b c").requireSuccess();

    assertThat(readConfig("n1").memoryBudgetMiB()).isEqualTo(512);
    assertThat(readConfig("n2").memoryBudgetMiB()).isEqualTo(256);
  }

  @ParameterizedTest
  @CsvSource({
    "--set=n2.partitionCount=8 a b c, must be the same on all nodes",
    "--set=n3.color=blue a b c, invalid setting n3.color=blue",
    "--partitions=8 a b c, partitionCount was fixed at 64",
    "--clock=simulated a b c, simulatedClock was fixed at false",
    "--set=color=blue a b c, invalid setting color=blue",
    "--set=adminToken=x a b c, invalid setting adminToken",
    "--memory-budget-mib=1 a b c, memoryBudgetMiB must be at least",
    "b a c, n1 is already configured",
    "a b c c:8445, two nodes use port 8445 of c",
    "a b c https://d, expected HOST[:PORT][@ZONE]",
    "a b c d:65535, between 1 and 65535"
  })
  void invalidChangeIsRefusedAndWritesNothing(String arguments, String expectedMessage)
      throws IOException {
    runConfigure("a b c").requireSuccess();
    NodeConfig original = readConfig("n1");

    CommandResult result = runConfigure(arguments);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains(expectedMessage).hasLineCount(1);
    assertThat(readConfig("n1")).isEqualTo(original);
  }

  @Test
  void missingDefinitionNeverReplacesTheSecrets() throws IOException {
    runConfigure("a").requireSuccess();
    NodeConfig original = readConfig("n1");
    Files.delete(directory.resolve("definition.json"));

    assertThat(runConfigure("a").errorOutput()).contains("definition.json is missing");
    assertThat(readConfig("n1")).isEqualTo(original);
  }

  private CommandResult runConfigure(String arguments) {
    return runCommand(
        Stream.concat(
                Stream.of("cluster", "configure", "--dir", directory),
                Stream.of(arguments.split(" ", -1)))
            .toArray());
  }

  private NodeConfig readConfig(String nodeId) throws IOException {
    return NodeConfig.read(directory.resolve(nodeId, "node.json"));
  }

  private X509Certificate readCertificate(String relativePath) throws Exception {
    try (InputStream input = Files.newInputStream(directory.resolve(relativePath))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  @Test
  void replacedSecretIsNotOverwritten() throws IOException {
    runConfigure("a.test").requireSuccess();
    Path file = directory.resolve("n1/node.json");
    String edited =
        Files.readString(file).replace(NodeConfig.read(file).clusterSecret(), "s".repeat(40));
    Files.writeString(file, edited);

    assertThat(runConfigure("a.test").errorOutput())
        .contains("clusterSecret or adminToken differs");
    assertThat(file).hasContent(edited);
  }

  @Test
  void clusterIdIsFixed() {
    runConfigure("a.test").requireSuccess();

    assertThat(runConfigure("--set=clusterId=other a.test").errorOutput())
        .contains("clusterId was fixed");
  }

  @Test
  void derivedHistoryIdIsKeptOutsideTheDefinition() throws IOException {
    runConfigure("a.test").requireSuccess();
    Path definition = directory.resolve("definition.json");
    Path configFile = directory.resolve("n1/node.json");
    Files.writeString(definition, Files.readString(definition).replaceFirst("\"historyId\".*", ""));
    runConfigure("a.test").requireSuccess();
    NodeConfig before = NodeConfig.read(configFile);
    for (Path file : List.of(definition, configFile)) {
      Files.writeString(
          file, Files.readString(file).replace(before.clusterSecret(), "s".repeat(40)));
    }

    runConfigure("a.test").requireSuccess();

    assertThat(definition).content().doesNotContain("historyId");
    assertThat(NodeConfig.read(configFile).resolveHistoryId()).isEqualTo(before.resolveHistoryId());
  }
}
