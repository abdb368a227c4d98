package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.ArchiveKeys;
import com.cireda.ledger.server.archive.RestorePlan;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "archive", description = "Prepares and checks a continuous archive.")
final class ArchiveCommand {
  @Spec private CommandSpec command;

  @Command(name = "create-key", description = "Writes a new key for archiveKeyFile.")
  void createKey(@Parameters(paramLabel = "F", description = "New file.") Path keyFile)
      throws IOException, GeneralSecurityException {
    if (DurableFiles.exists(keyFile)) {
      throw new IOException(keyFile + " exists; an archive cannot be read without its key");
    }
    PrivateFiles.writeText(keyFile.toAbsolutePath(), ArchiveKeys.generateKey());
    command
        .commandLine()
        .getOut()
        .println("Copy it to every node, and keep a copy outside the cluster.");
  }

  @Command(
      name = "verify",
      sortOptions = false,
      description = "Reads and checks every object that a restore needs, and changes nothing.")
  void verifyArchive(
      @Mixin ArchiveOptions options,
      @Option(
              names = "--definition",
              paramLabel = "F",
              description = "The cluster's definition.json.")
          @Nullable Path definitionFile)
      throws IOException, InterruptedException {
    try (Archive archive = options.openArchive(definitionFile)) {
      RestorePlan.Download download = options.readPlan(archive).verifyFiles(archive);
      download
          .warnings()
          .forEach(warning -> command.commandLine().getErr().println("Warning: " + warning));
      RestorePlan plan = download.plan();
      command
          .commandLine()
          .getOut()
          .printf(
              "%d bytes of stores from %s and %d log segments  as of %s%n",
              download.byteCount(),
              Transactions.formatTime(plan.checkpoint().getSystemTime()),
              plan.segmentNames().size(),
              Transactions.formatTime(plan.systemTime()));
    }
  }
}
