package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.client.api.Json.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.AtomicFiles;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Atomic, durable writes of files that only their owner may read. */
final class PrivateFiles {
  private PrivateFiles() {}

  static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  static void writeText(Path file, String content) throws IOException {
    AtomicFiles.writeFile(file, content.getBytes(UTF_8));
  }

  static void writeJson(Path file, Object value) throws IOException {
    writeText(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  static <T> T readJson(Path file, Class<T> type) throws IOException {
    try {
      return MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (JsonProcessingException e) {
      throw new IOException("invalid file " + file + ": " + e.getOriginalMessage(), e);
    }
  }
}
