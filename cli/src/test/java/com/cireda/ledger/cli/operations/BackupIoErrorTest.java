package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails the reads, writes or syncs of one kind of file during a backup and during its restore. Each
 * command must succeed, or leave nothing behind and succeed when repeated without the fault.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class BackupIoErrorTest {
  private static final List<String> FILE_REGEXES =
      List.of(
          "backup.json",
          "[0-9]+.sst",
          "[0-9]+.log",
          "MANIFEST-[0-9]+",
          "CURRENT",
          "OPTIONS-[0-9]+",
          "IDENTITY",
          "LOG",
          "opened",
          "tables");

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  static Stream<Arguments> drawRounds() {
    var rounds = new ArrayList<Arguments>();
    for (FileFault fault : FileFault.values()) {
      if (!FileFault.DAMAGES.contains(fault)) {
        FILE_REGEXES.forEach(regex -> rounds.add(Arguments.of(regex, fault)));
      }
    }
    Collections.shuffle(rounds, new Random(Long.getLong("faults.seed", 1)));
    return rounds.stream()
        .skip(Integer.getInteger("faults.firstRound", 0))
        .limit(Integer.getInteger("faults.roundCount", 1));
  }

  @ParameterizedTest
  @MethodSource("drawRounds")
  void restoredClusterHasEveryAcknowledgedFact(String fileRegex, FileFault fault) throws Exception {
    checkBackupAndRestore(
        "(backups|target)/(.*/)?%s(.pending|.dbtmp)?".formatted(fileRegex), fault);
  }

  @Test
  void backupWhoseRenameIsNotSyncedIsDiscarded() throws Exception {
    checkBackupAndRestore("backups", FileFault.FAIL_SYNCS);
  }

  private void checkBackupAndRestore(String relativePathRegex, FileFault fault) throws Exception {
    Path backup = directory.resolve("backups/daily");
    Path target = directory.resolve("target");
    Path trigger = Files.createFile(directory.resolve("trigger"));
    String pathRegex = "/%s/%s$".formatted(directory.getFileName(), relativePathRegex);
    Map<String, String> environment =
        FaultInjector.compileLibrary(directory).createEnvironment(fault, pathRegex, trigger);
    try (var cluster = new EmbeddedCluster(directory.resolve("cluster"));
        var restored = new EmbeddedCluster(target)) {
      cluster.configureCluster(
          1,
          "configure",
          "--partitions=1",
          "--memory-budget-mib=64",
          "--set=backupDir=" + backup.getParent());
      startProcess(environment, "node", "--config", cluster.getDirectory().resolve("n1/node.json"));
      cluster.waitForStatus("n1", status -> status.path("ready").asBoolean());
      var writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      Instant asOf = writer.writeBatch();

      Object[] backupArguments = {"cluster", "backup", "--dir", cluster.getDirectory(), "daily"};
      CommandResult backupResult = runCommand(backupArguments);
      if (backupResult.exitCode() != 0) {
        assertThat(backupResult.errorOutput()).contains("Input/output error");
        assertThat(backup.getParent()).isEmptyDirectory();
        Files.delete(trigger);
        runCommand(backupArguments).requireSuccess();
        Files.createFile(trigger);
      }

      Object[] restoreArguments =
          restored.createCommand(1, "restore", "--backup", backup, "--memory-budget-mib=64");
      int restoreExitCode = startProcess(environment, restoreArguments).waitFor();
      if (restoreExitCode != 0) {
        assertThat(directory.resolve("cluster.log")).content(UTF_8).contains("Input/output error");
        assertThat(target).doesNotExist();
        runCommand(restoreArguments).requireSuccess();
      }
      System.out.printf(
          "%s on %s: the backup exited with %d, the restore with %d%n",
          fault, relativePathRegex, backupResult.exitCode(), restoreExitCode);

      restored.openTransport();
      restored.startNodes("n1");
      writer.assertFacts(restored, "n1", asOf);
      // Before the cluster releases its ports.
      killProcesses();
    }
  }

  @Test
  void backupWithAnUnreadableManifestIsDiscarded() throws Exception {
    restoredClusterHasEveryAcknowledgedFact("backup.json", FileFault.FAIL_READS);
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  /** The output goes to a {@code .log} file that is named after the first argument. */
  private Process startProcess(Map<String, String> environment, Object... arguments)
      throws IOException {
    var builder =
        JavaProcesses.createBuilder(
            List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"),
            Stream.of(arguments).map(Object::toString).toList());
    builder.environment().putAll(environment);
    processes.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(arguments[0] + ".log").toFile())
            .start());
    return processes.getLast();
  }
}
