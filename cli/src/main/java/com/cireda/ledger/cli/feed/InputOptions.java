package com.cireda.ledger.cli.feed;

import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.load.ReadOptions;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a source's input. */
final class InputOptions {
  @Option(
      names = "--enroll",
      description =
          "Create a member for each unknown patient, with the patient id as its memberId.")
  private boolean enroll;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description = "The input's character encoding (default: UTF-8, or what MSH-18 declares).")
  private @Nullable Charset charset;

  @Option(
      names = "--fhir-base",
      paramLabel = "URL",
      description = "The source's own FHIR server, for absolute references.")
  private @Nullable String fhirBase;

  @Option(
      names = "--mapping",
      paramLabel = "F",
      description =
          "The column mapping of delimited files (default: S/mappings/SOURCE.yaml if it exists, else the built-in one).")
  private @Nullable Path mappingFile;

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description = "How delimited files spell dates that have two readings, such as MM/dd/yyyy.")
  private @Nullable String dateFormat;

  ReadOptions createReadOptions(SourceOptions source, boolean confirmPatient) throws IOException {
    Path sourceMappingFile =
        source.getStateDirectory().resolve("mappings").resolve(source.sourceId + ".yaml");
    Path file =
        mappingFile == null && Files.exists(sourceMappingFile) ? sourceMappingFile : mappingFile;
    return new ReadOptions(
        charset,
        file == null ? Mapping.readBuiltIn() : Mapping.read(file),
        dateFormat,
        fhirBase,
        enroll,
        confirmPatient);
  }
}
