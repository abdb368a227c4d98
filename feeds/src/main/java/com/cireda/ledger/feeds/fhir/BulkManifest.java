package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.feeds.TextFiles;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of a Bulk Data export whose files were downloaded into its directory.
 *
 * @param baseUrl the server that was asked for the export, or null
 * @param request the URL that started the export, or an empty string
 * @param incompleteReason why {@code transactionTime} must not become the watermark, or null
 */
public record BulkManifest(
    Instant transactionTime,
    @Nullable String baseUrl,
    String request,
    List<Path> outputFiles,
    List<Path> deletionFiles,
    @Nullable String incompleteReason) {
  /** Returns empty if {@code file} is not a manifest. */
  public static Optional<BulkManifest> read(Path file, Charset charset) throws IOException {
    if (!hasTransactionTime(file, charset)) {
      return Optional.empty();
    }
    JsonNode manifest;
    try (BufferedReader text = TextFiles.openText(file, charset)) {
      manifest = FhirReader.MAPPER.readTree(text);
    }
    if (!manifest.path("output").isArray()) {
      throw new IOException("the manifest has no output array");
    }
    String incompleteReason = null;
    // Later versions of the specification rename "error" to "outcome".
    if (!manifest.path("error").isEmpty() || !manifest.path("outcome").isEmpty()) {
      incompleteReason = "the manifest lists error or outcome files";
    } else if (!manifest.path("link").isEmpty()) {
      incompleteReason = "the manifest is one page of several";
    }
    List<Path> outputFiles = locateFiles(file, manifest.path("output"), charset);
    List<Path> uncountedFiles =
        IntStream.range(0, outputFiles.size())
            .filter(index -> !manifest.path("output").path(index).has("count"))
            .mapToObj(outputFiles::get)
            .toList();
    for (Path uncounted : uncountedFiles) {
      if (Files.size(uncounted) == 0) {
        incompleteReason = uncounted.getFileName() + " is empty and has no count";
      }
    }
    try {
      return Optional.of(
          new BulkManifest(
              OffsetDateTime.parse(manifest.path("transactionTime").asText()).toInstant(),
              manifest.has("request")
                  ? manifest
                      .get("request")
                      .asText()
                      .replaceFirst("(/Patient|/Group/[^/]+)?/(\\$|%24)export.*", "")
                  : null,
              manifest.path("request").asText(),
              outputFiles,
              locateFiles(file, manifest.path("deleted"), charset),
              incompleteReason));
    } catch (DateTimeParseException e) {
      throw new IOException(
          "transactionTime '" + e.getParsedString() + "' is not an RFC 3339 time", e);
    }
  }

  private static boolean hasTransactionTime(Path file, Charset charset) throws IOException {
    try (JsonParser parser = FhirReader.MAPPER.createParser(TextFiles.openText(file, charset))) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String field = parser.nextFieldName();
            field != null && !field.equals("entry");
            field = parser.nextFieldName()) {
          if (field.equals("transactionTime")) {
            return true;
          }
          parser.nextToken();
          parser.skipChildren();
        }
      }
      return false;
    } catch (JsonProcessingException _) {
      return false; // FhirReader reports the syntax error with its line.
    }
  }

  private static List<Path> locateFiles(Path manifestFile, JsonNode items, Charset charset)
      throws IOException {
    List<Path> files = new ArrayList<>();
    for (JsonNode item : items) {
      // The query is dropped: it may hold a signature, and is not part of the file's name.
      String name = item.path("url").asText().replaceFirst("\\?.*", "").replaceFirst(".*/", "");
      Path file = manifestFile.resolveSibling(name);
      if (!Files.isRegularFile(file)) {
        throw new IOException("the manifest lists '" + name + "', which is not in its directory");
      }
      if (files.contains(file)) {
        throw new IOException("the manifest lists two URLs that end in '" + name + "'");
      }

      if (item.has("count")) {
        try (BufferedReader text = TextFiles.openText(file, charset)) {
          long lineCount = text.lines().filter(line -> !line.isBlank()).count();
          if (lineCount != item.get("count").asLong()) {
            throw new IOException(
                "%s has %d resources, but the manifest's count is %s"
                    .formatted(name, lineCount, item.get("count")));
          }
        }
      }
      files.add(file);
    }
    return files;
  }
}
