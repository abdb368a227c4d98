package com.cireda.ledger.benchmarks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import com.cireda.ledger.simulator.cluster.ChildProcesses;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;

/** A primary and two standbys with quorum commit, in a temporary directory. */
final class PostgresCluster {
  static final int NODE_COUNT = 3;

  private static final String USER = "benchmark";
  // PostgreSQL refuses to run as root.
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final String UNPRIVILEGED_USER = "nobody";

  private final Path binDirectory = Path.of(System.getenv("POSTGRES_HOME"), "bin");
  private final String password = UUID.randomUUID().toString();
  private final Path directory;
  private final int basePort;
  private final int firstCpu;
  private final int cpusPerNode;

  /** A {@code cpusPerNode} of 0 disables pinning. */
  PostgresCluster(int basePort, int firstCpu, int cpusPerNode) throws IOException {
    this.firstCpu = firstCpu;
    this.cpusPerNode = cpusPerNode;
    this.basePort = basePort;
    directory = Files.createTempDirectory("cireda-postgres");
  }

  /**
   * Creates and starts the nodes.
   *
   * @param settings values that override {@code postgresql.conf}
   */
  synchronized void startNodes(Map<String, String> settings)
      throws IOException, InterruptedException {
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    if (IS_ROOT) {
      var users = directory.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(directory, users.lookupPrincipalByName(UNPRIVILEGED_USER));
      Files.setOwner(passwordFile, users.lookupPrincipalByName(UNPRIVILEGED_USER));
    }
    runTool(
        List.of(),
        "initdb",
        "--pgdata=" + getDataDirectory(0),
        "--username=" + USER,
        "--auth=scram-sha-256",
        "--pwfile=" + passwordFile,
        "--no-locale",
        "--no-data-checksums");
    StringBuilder configuration = new StringBuilder(readResource("postgresql.conf"));
    settings.forEach((name, value) -> configuration.append("%s = '%s'\n".formatted(name, value)));
    Files.writeString(getDataDirectory(0).resolve("postgresql.conf"), configuration, APPEND);
    startNode(0);
    for (int index = 1; index < NODE_COUNT; index++) {
      runTool(
          List.of(),
          "pg_basebackup",
          "--pgdata=" + getDataDirectory(index),
          "--host=127.0.0.1",
          "--port=" + basePort,
          "--username=" + USER,
          "--checkpoint=fast",
          "--write-recovery-conf",
          "--create-slot",
          "--slot=standby" + index);
      startNode(index);
    }
  }

  /** Connects to the primary ({@code nodeIndex} 0) or a standby. */
  Connection openConnection(int nodeIndex) throws SQLException {
    // A negative prepareThreshold prepares at the first execution and uses the binary protocol.
    // Scripts use the simple protocol, which parses each statement after the previous one has run.
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres?prepareThreshold=-1&preferQueryMode=extendedForPrepared"
            .formatted(basePort + nodeIndex),
        USER,
        password);
  }

  /** Stops the nodes that run and deletes all files. */
  synchronized void destroyNodes() throws IOException, InterruptedException {
    for (int index = 0; index < NODE_COUNT; index++) {
      if (Files.exists(getDataDirectory(index).resolve("postmaster.pid"))) {
        runTool(
            List.of(), "pg_ctl", "stop", "--pgdata=" + getDataDirectory(index), "--mode=immediate");
      }
    }
    PathUtils.deleteDirectory(directory);
  }

  static String readResource(String name) throws IOException {
    try (InputStream input = PostgresCluster.class.getResourceAsStream("/postgres/" + name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private void startNode(int index) throws IOException, InterruptedException {
    int first = firstCpu + index * cpusPerNode;
    String cpus = first + "-" + (first + cpusPerNode - 1);
    Path logFile = directory.resolve(index + ".log");
    try {
      runTool(
          cpusPerNode == 0 ? List.of() : List.of("taskset", "--cpu-list", cpus),
          "pg_ctl",
          "start",
          "--pgdata=" + getDataDirectory(index),
          "--log=" + logFile,
          "--options=-p " + (basePort + index));
    } catch (IOException e) {
      throw new IOException(e.getMessage() + Files.readString(logFile), e);
    }
  }

  private Path getDataDirectory(int index) {
    return directory.resolve("node" + index);
  }

  private void runTool(List<String> prefix, String tool, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(prefix);
    if (IS_ROOT) {
      command.addAll(List.of("runuser", "--user", UNPRIVILEGED_USER, "--"));
    }
    command.add(binDirectory.resolve(tool).toString());
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("PGPASSWORD", password);
    ChildProcesses.runProcess(builder);
  }
}
