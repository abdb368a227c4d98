package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The data directory of a one-node cluster that a release wrote, and the answers it returned. */
record Fixture(Path directory) {
  static final Path ROOT = Path.of("src/test/fixtures");
  static final String NODE_ID = "n1";
  static final int PARTITION_COUNT = 2;

  /** Tokens and signing keys derive from it, so it must be the same in every run. */
  private static final String CLUSTER_SECRET = "public-secret-of-the-compatibility-fixtures";

  /**
   * A request and the part of its reply that never changes.
   *
   * @param token null for the admin token
   * @param body null for a GET
   * @param pointer the JSON pointer of {@code expected} in the reply
   */
  record Answer(String path, String token, JsonNode body, String pointer, JsonNode expected) {
    JsonNode fetchActual(Transport transport, ClusterFile cluster) {
      String bearer = token == null ? cluster.adminToken() : token;
      Request request =
          body == null ? Request.get(path, bearer) : Request.of("POST", path, bearer, body);
      Reply reply = transport.execute(request);
      while (reply.status() == 202) {
        reply = transport.execute(request);
      }
      return reply.parseBody(JsonNode.class).requiredAt(pointer);
    }
  }

  static List<Fixture> listAll() throws IOException {
    try (Stream<Path> directories = Files.list(ROOT)) {
      return directories.sorted().map(Fixture::new).toList();
    }
  }

  /** Configures the fixtures' node with new certificates and ports, and returns its dataDir. */
  static Path configureNode(EmbeddedCluster cluster) throws IOException {
    cluster.configureCluster(
        1,
        "configure",
        "--clock=simulated",
        "--partitions=" + PARTITION_COUNT,
        "--memory-budget-mib=64");
    Files.writeString(
        cluster.getDirectory().resolve(NODE_ID, "node.json"),
        cluster.readConfig(NODE_ID).withSetting("clusterSecret", CLUSTER_SECRET).toJson());
    return cluster.readConfig(NODE_ID).dataDir();
  }

  void writeFixture(Path dataDirectory, List<Answer> answers) throws IOException {
    Files.createDirectories(directory);
    try (FileSystem archive = FileSystems.newFileSystem(getArchiveFile(), Map.of("create", true))) {
      for (String name : List.of("log", "stores")) {
        copyTree(dataDirectory.resolve(name), archive.getPath(name));
      }
    }
    List<String> lines =
        answers.stream().map(answer -> Json.MAPPER.valueToTree(answer).toString()).toList();
    Files.write(getAnswersFile(), lines);
  }

  void extractData(Path dataDirectory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getArchiveFile())) {
      copyTree(archive.getPath("/"), dataDirectory);
    }
  }

  List<Answer> readAnswers() throws IOException {
    return Json.MAPPER
        .readerFor(Answer.class)
        .<Answer>readValues(getAnswersFile().toFile())
        .readAll();
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path).toString()));
      }
    }
  }

  private Path getArchiveFile() {
    return directory.resolve("data.zip");
  }

  private Path getAnswersFile() {
    return directory.resolve("answers.jsonl");
  }
}
