package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class BackupFaultTest {
  @TempDir static Path backups;
  private static FactWriter writer;

  @TempDir Path directory;

  @BeforeAll
  static void takeBackup(@TempDir Path clusterDirectory) throws IOException {
    try (var cluster = new EmbeddedCluster(clusterDirectory)) {
      startNode(cluster);
      writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      writer.writeBatch();
      runCommand("cluster", "backup", "--dir", clusterDirectory, "daily").requireSuccess();
    }
  }

  @Test
  void anyDamageIsRefusedBeforeAnythingIsCreated() throws IOException {
    Path backup = copyBackup();
    var random = new Random(Long.getLong("faults.seed", 1));
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file :
          files
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .sorted()
              .toList()) {
        byte[] content = Files.readAllBytes(file);
        for (FileFault fault : FileFault.DAMAGES) {
          fault.damageFile(file, random);
          assertRefused(backup, file + " is damaged");
          Files.write(file, content);
        }
      }
    }
  }

  @Test
  void backupWithoutChecksumsIsRefusedIfAStoreEndsEarly() throws IOException {
    Path backup = copyBackup();
    var manifest = (ObjectNode) Json.MAPPER.readTree(backup.resolve("backup.json").toFile());
    Files.writeString(
        backup.resolve("backup.json"),
        manifest.remove(List.of("checksum", "fileChecksums")).toString());
    Path store = backup.resolve("partition-0");
    Path file = store.resolve(Files.readString(store.resolve("CURRENT")).strip());
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 20));

    assertRefused(backup, "is not the backup's entry");
  }

  @Test
  void anotherClustersBackupIsNotReportedAsOwn() throws IOException {
    try (var cluster = new EmbeddedCluster(directory)) {
      startNode(cluster);

      assertThat(runCommand("cluster", "backup", "--dir", directory, "daily").errorOutput())
          .contains("choose another name");
    }
  }

  @Test
  void restoredDataIsUsedOnlyOnce(@TempDir Path copy) throws IOException {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(
          1, "restore", "--backup", backups.resolve("daily"), "--memory-budget-mib=64");
      Path data = cluster.readConfig("n1").dataDir();
      Fixture.copyTree(data, copy.resolve("data"));
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
      cluster.stopNode("n1");

      assertThat(copy.resolve("data/stores"))
          .as("what a second copy would overwrite")
          .doesNotExist();

      StoreDirectory.deleteRecursively(data.resolve("log"));
      cluster.startNodes("n1");
      cluster.waitForStatus(
          "n1",
          status ->
              status.path("waitingFor").toString().contains("every copy of the log was lost"));
    }
  }

  @Test
  void killedRestoreCanBeRepeated() throws Exception {
    Path target = directory.resolve("restored");
    List<String> arguments =
        List.of(
            "cluster",
            "restore",
            "--backup=" + backups.resolve("daily"),
            "--dir=" + target,
            "--nodes=24");
    Process process = JavaProcesses.createBuilder(List.of("-Xmx384m"), arguments).start();
    EmbeddedCluster.POLLING.waitUntil("n1 has data", () -> Files.exists(target.resolve("n1/data")));
    assertThat(process.destroyForcibly().waitFor())
        .as("the killed restore's exit status")
        .isNotZero();

    runCommand(arguments.toArray()).requireSuccess();

    assertThat(target.resolve("n1/data/restored/backup.json")).exists();
    assertThat(runCommand(arguments.toArray()).errorOutput()).contains("already holds a cluster");
  }

  @Test
  void aRestoreDeletesTheTemporaryBackupOfAKilledOne() throws IOException {
    Path own = Files.createDirectories(directory.resolve(".restored-replay-17/catalog"));
    Path other = Files.createDirectory(directory.resolve(".restored-replay-1-replay-17"));

    runCommand(
            "cluster",
            "restore",
            "--backup",
            backups.resolve("daily"),
            "--dir",
            directory.resolve("restored"),
            "--nodes=1")
        .requireSuccess();

    assertThat(own.getParent()).doesNotExist();
    assertThat(other).exists();
  }

  private static void startNode(EmbeddedCluster cluster) throws IOException {
    cluster.configureCluster(
        1, "configure", "--partitions=1", "--memory-budget-mib=64", "--set=backupDir=" + backups);
    cluster.startNodes("n1");
    cluster.waitUntilHealthy();
  }

  private Path copyBackup() throws IOException {
    Fixture.copyTree(backups.resolve("daily"), directory.resolve("backup"));
    return directory.resolve("backup");
  }

  private void assertRefused(Path backup, String reason) {
    Path target = directory.resolve("restored");
    CommandResult result =
        runCommand("cluster", "restore", "--backup", backup, "--dir", target, "--nodes=1");
    assertThat(result.errorOutput()).contains(reason);
    assertThat(result.exitCode()).isOne();
    assertThat(target).doesNotExist();
  }
}
