package com.cireda.ledger.cli.operations;

import com.cireda.ledger.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The files of a one-node cluster that a release wrote, and the answers that it returned. */
record Fixture(Path directory) {
  static final Path ROOT = Path.of("src/test/fixtures");
  static final String NODE_ID = "n1";
  static final int PARTITION_COUNT = 2;

  /** Tokens and signing keys derive from it, so it must be the same in every run. */
  private static final String CLUSTER_SECRET = "public-secret-of-the-compatibility-fixtures";

  /** A node refuses data of another history. Only a restore starts a new one. */
  private static final String HISTORY_ID = "00000000-0000-4000-8000-000000000001";

  /** A directory in the archive. */
  enum Part {
    /** The stores after the history and a graceful stop. */
    STORES,
    /** The log at that stop, from its first entry. */
    LOG,
    /** A backup of those stores. */
    BACKUP,
    /** The log after the follow-up: a snapshot, and then entries that {@link #STORES} lack. */
    LATER_LOG;

    private String getDirectoryName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A file of answers, which are requested in order. */
  enum AnswerFile {
    /** Reads as of times in the history, and resent uploads. */
    HISTORY,
    /** Writes whose effect depends on stored state that no read shows. */
    FOLLOW_UP_WRITES,
    /** Reads of that effect. Like the writes, they are recorded without system times. */
    FOLLOW_UP_READS;

    private String getFileName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-') + ".jsonl";
    }
  }

  static List<Fixture> listAll() throws IOException {
    try (Stream<Path> directories = Files.list(ROOT)) {
      return directories.filter(Files::isDirectory).sorted().map(Fixture::new).toList();
    }
  }

  /**
   * Runs {@code cluster COMMAND} for the fixtures' node, with new certificates and ports, and
   * returns its dataDir.
   */
  static Path configureNode(EmbeddedCluster cluster, Object... command) throws IOException {
    var arguments = new ArrayList<>(List.of(command));
    arguments.addAll(
        List.of("--clock=simulated", "--partitions=" + PARTITION_COUNT, "--memory-budget-mib=64"));
    cluster.configureCluster(1, arguments.toArray());
    var config = cluster.readConfig(NODE_ID).withSetting("clusterSecret", CLUSTER_SECRET);
    if (!command[0].equals("restore")) {
      config = config.withSetting("historyId", HISTORY_ID);
    }
    writeConfig(cluster, config);
    return cluster.readConfig(NODE_ID).dataDir();
  }

  static void writeConfig(EmbeddedCluster cluster, NodeConfig config) throws IOException {
    Files.writeString(cluster.getDirectory().resolve(NODE_ID, "node.json"), config.toJson());
  }

  void archivePart(Part part, Path source) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getArchiveFile(), Map.of("create", true))) {
      copyTree(source, archive.getPath(part.getDirectoryName()));
    }
  }

  /** Fills a data directory with the stores and the part {@code log}. */
  void extractData(Part log, Path dataDirectory) throws IOException {
    extractPart(Part.STORES, dataDirectory.resolve("stores"));
    extractPart(log, dataDirectory.resolve("log"));
  }

  void extractPart(Part part, Path target) throws IOException {
    Files.createDirectories(target.getParent());
    try (FileSystem archive = FileSystems.newFileSystem(getArchiveFile())) {
      copyTree(archive.getPath(part.getDirectoryName()), target);
    }
  }

  void writeAnswers(AnswerFile file, List<FixtureAnswer> answers) throws IOException {
    FixtureAnswer.writeAll(directory.resolve(file.getFileName()), answers);
  }

  List<FixtureAnswer> readAnswers(AnswerFile file) throws IOException {
    return FixtureAnswer.readAll(directory.resolve(file.getFileName()));
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path).toString()));
      }
    }
  }

  private Path getArchiveFile() {
    return directory.resolve("data.zip");
  }
}
