package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** The files that a killed node of an earlier release left, and that release's answers. */
record ReleasedCase(Path directory) {
  /** Has the whole log of each case. */
  static final Path LOG_ARCHIVE = Fixture.ROOT.resolve("cases.zip.zst");

  /** Starts the name of each archive that {@link KilledCaseGenerator} wrote. */
  static final String KILLED_PREFIX = "killed-under-load";

  static final List<String> DATA_DIRECTORY_NAMES = List.of("log", "stores");

  static Path getKilledArchive(String release) {
    return Fixture.ROOT.resolve(KILLED_PREFIX + "-" + release + ".zip.zst");
  }

  static List<ReleasedCase> extractAll(Path archiveFile, Path outputDirectory) throws IOException {
    try (var archive = new ZipInputStream(new ZstdInputStream(Files.newInputStream(archiveFile)))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = outputDirectory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    return listAll(outputDirectory);
  }

  static List<ReleasedCase> listAll(Path parentDirectory) throws IOException {
    try (Stream<Path> cases = Files.list(parentDirectory)) {
      return cases.sorted().map(ReleasedCase::new).toList();
    }
  }

  /** Compresses across files, because every case repeats the bundled drug table. */
  static void archiveAll(Path inputDirectory, Path archiveFile) throws IOException {
    try (var archive =
            new ZipOutputStream(
                new ZstdOutputStream(
                        Files.newOutputStream(archiveFile, StandardOpenOption.CREATE_NEW), 19)
                    .setLong(27));
        Stream<Path> paths = Files.walk(inputDirectory)) {
      archive.setLevel(Deflater.NO_COMPRESSION);
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        archive.putNextEntry(new ZipEntry(inputDirectory.relativize(file).toString()));
        Files.copy(file, archive);
      }
    }
  }

  /** Returns a name that starts with the release. */
  String getName() {
    return directory.getFileName().toString();
  }

  Path getAnswerFile() {
    return directory.resolve("answers.jsonl");
  }

  Path getSettingsFile() {
    return directory.resolve("settings.json");
  }

  /** Configures the fixtures' node, moves the case's data to it, and returns its dataDir. */
  Path configureNode(EmbeddedCluster cluster) throws IOException {
    Path dataDirectory = Files.createDirectories(Fixture.configureNode(cluster, "configure"));
    for (String name : DATA_DIRECTORY_NAMES) {
      if (Files.exists(directory.resolve(name))) {
        Files.move(directory.resolve(name), dataDirectory.resolve(name));
      }
    }
    var config = cluster.readConfig(Fixture.NODE_ID);
    JsonNode settings = Json.MAPPER.readTree(getSettingsFile().toFile());
    for (var setting : settings.properties()) {
      config = config.withSetting(setting.getKey(), setting.getValue().asText());
    }
    Files.writeString(
        cluster.getDirectory().resolve(Fixture.NODE_ID, "node.json"), config.toJson());
    return dataDirectory;
  }
}
