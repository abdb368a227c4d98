package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.operations.Fixture.AnswerFile;
import com.cireda.ledger.cli.operations.Fixture.Part;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.StoreDirectory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the fixture of a new release; docs/development.md has the command. */
class FixtureGenerator {
  @TempDir Path directory;

  @Test
  void writeFixture() throws Exception {
    Path outputDirectory =
        Fixture.ROOT.resolve(Objects.requireNonNull(System.getProperty("release"), "-Drelease"));
    assertThat(outputDirectory).doesNotExist();
    var fixture = new Fixture(Files.createDirectory(directory.resolve("fixture")));
    try (var cluster = new EmbeddedCluster(directory.resolve("cluster"));
        var peers = new FixturePeers()) {
      Path dataDirectory = Fixture.configureNode(cluster, "configure");
      NodeConfig config = cluster.readConfig(Fixture.NODE_ID);
      Fixture.writeConfig(cluster, addExternalServices(config, peers));
      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitUntilHealthy();
      ClusterFile clusterFile = ClusterFile.read(cluster.getDirectory());
      var client = new FixtureClient(cluster.getTransport(), clusterFile);
      var workload = new FixtureWorkload(client, new FixtureNode(cluster), peers);
      workload.writeHistory();
      fixture.writeAnswers(AnswerFile.HISTORY, client.drainAnswers());
      workload.markMembersPending();
      cluster.stopNode(Fixture.NODE_ID);
      fixture.archivePart(Part.STORES, dataDirectory.resolve("stores"));
      fixture.archivePart(Part.LOG, dataDirectory.resolve("log"));

      Fixture.writeConfig(cluster, config);
      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitUntilHealthy();
      EmbeddedCluster.POLLING.waitUntil(
          "the log is truncated", () -> hasSnapshot(dataDirectory.resolve("log")));
      workload.writeFollowUp();
      fixture.writeAnswers(AnswerFile.FOLLOW_UP_WRITES, client.drainAnswersWithoutTimes());
      workload.readFollowUp();
      fixture.writeAnswers(AnswerFile.FOLLOW_UP_READS, client.drainAnswersWithoutTimes());
      cluster.stopNode(Fixture.NODE_ID);
      fixture.archivePart(Part.LATER_LOG, dataDirectory.resolve("log"));

      StoreDirectory.deleteRecursively(dataDirectory);
      fixture.extractData(Part.LOG, dataDirectory);
      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitUntilHealthy();
      fixture.archivePart(Part.BACKUP, takeBackup(cluster, clusterFile.adminToken()));
      cluster.stopNode(Fixture.NODE_ID);

      checkCoverage(fixture, config);
    }
    Fixture.copyTree(fixture.directory(), outputDirectory);
  }

  /** Only the history is written with an identity provider and an archive. */
  private NodeConfig addExternalServices(NodeConfig config, FixturePeers peers) throws IOException {
    Path keyFile = directory.resolve("archive.key");
    runCommand("cluster", "archive", "create-key", keyFile).requireSuccess();
    return config
        .withSetting("oidcFile", peers.writeOidcFile(directory.resolve("oidc.json")))
        .withSetting("archiveKeyFile", keyFile)
        .withSetting("archiveUrl", Files.createDirectory(directory.resolve("archive")).toString());
  }

  private static Path takeBackup(EmbeddedCluster cluster, String adminToken) throws IOException {
    String path = "/v1/admin/backups/fixture";
    cluster.getTransport().execute(Request.of("PUT", path, adminToken, new byte[0]));
    return Path.of(
        cluster
            .waitForReply(
                Fixture.NODE_ID, path, backup -> backup.path("state").asText().equals("complete"))
            .required("directory")
            .asText());
  }

  /** The snapshot of a log that was never truncated is empty. */
  private static boolean hasSnapshot(Path logDirectory) {
    return Stream.of(logDirectory.resolve("raft").toFile().listFiles())
        .flatMap(group -> Stream.of(new File(group, "sm").listFiles()))
        .anyMatch(file -> file.getName().matches("snapshot\\.\\d+_\\d+") && file.length() > 0);
  }

  private void checkCoverage(Fixture fixture, NodeConfig config) throws Exception {
    Path copy = directory.resolve("copy");
    fixture.extractData(Part.LOG, copy);
    var coverage = new FixtureCoverage();
    long appliedIndex = coverage.scanStores(copy.resolve("stores"));
    coverage.scanLog(copy.resolve("log"), config, appliedIndex);
    assertThat(coverage.listMissing()).as("what FixtureWorkload has not written").isEmpty();
  }
}
