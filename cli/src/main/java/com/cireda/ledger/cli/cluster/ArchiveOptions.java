package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.RestorePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects an archive and a time in it. */
final class ArchiveOptions {
  @Option(
      names = "--archive",
      required = true,
      paramLabel = "URL",
      description = "The cluster's archiveUrl.")
  private String url;

  @Option(
      names = "--key",
      paramLabel = "F",
      description = "The archive's key file (default: the archiveKeyFile of --definition).")
  private @Nullable Path keyFile;

  @Option(
      names = "--until",
      paramLabel = "T",
      description = "RFC 3339 system time (default: the latest that the archive can restore).")
  private @Nullable Instant until;

  Archive openArchive(@Nullable Path definitionFile) throws IOException {
    Path file = keyFile;
    if (file == null && definitionFile != null) {
      ClusterDefinition definition = PrivateFiles.readJson(definitionFile, ClusterDefinition.class);
      file = definition.toNodeConfig(definition.initialNodes().getFirst()).archiveKeyFile();
    }
    if (file == null) {
      throw new IllegalArgumentException(
          "--archive requires --key, or a --definition with archiveKeyFile");
    }
    return new Archive(url, file);
  }

  RestorePlan readPlan(Archive archive) throws IOException {
    return RestorePlan.read(
        archive,
        until == null
            ? OptionalLong.empty()
            : OptionalLong.of(
                TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, until))));
  }
}
