package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.archive.AccessJournals;
import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.ArchiveRestore;
import com.cireda.ledger.server.archive.RestorePlan;
import com.cireda.ledger.server.archive.wire.AccessChange;
import com.cireda.ledger.server.backup.BackupFiles;
import com.cireda.ledger.server.backup.BackupManifest;
import com.cireda.ledger.server.backup.Restore;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Creates a new cluster with the content of a backup or an archive, without starting it.",
      "With hosts it works like 'cluster configure'; without, the cluster is for this machine."
    })
final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  private static final class Source {
    @Option(
        names = "--backup",
        required = true,
        paramLabel = "B",
        description = "Backup directory.")
    private @Nullable Path backup;

    @ArgGroup(exclusive = false)
    private @Nullable ArchiveOptions archive;
  }

  @ArgGroup(multiplicity = "1")
  private Source source = new Source();

  @Option(names = "--dir", required = true, paramLabel = "D", description = "New directory.")
  private Path path;

  @Option(
      names = "--definition",
      paramLabel = "F",
      description =
          "The old cluster's definition.json, whose settings and admin token are kept; with --archive, also the certificate authority beside it.")
  private @Nullable Path oldDefinitionFile;

  @Option(
      names = "--keep-tokens",
      description =
          "Also keeps the tokens and signing keys of --definition, and applies each later"
              + " revocation, change of role and reassignment that is in the archive, or in the"
              + " access-changes file beside the backup. The tokens are held until the restore is confirmed.")
  private boolean keepsTokens;

  @Option(names = "--nodes", paramLabel = "N", description = "Node count on this machine.")
  private int nodeCount = LocalSettings.DEFAULTS.nodeCount();

  @Option(names = "--base-port", paramLabel = "P", description = "First port on this machine.")
  private int basePort = LocalSettings.DEFAULTS.basePort();

  @Mixin private DefinitionOptions definitionOptions;

  @Parameters(paramLabel = "HOST[:PORT][@ZONE]", description = "As for 'cluster configure'.")
  private List<String> hosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (keepsTokens && oldDefinitionFile == null) {
      throw new ParameterException(command.commandLine(), "--keep-tokens requires --definition");
    }
    boolean isNewDirectory = !DurableFiles.exists(path);
    ClusterDirectory directory = ClusterDirectory.create(path);
    long accessChangeTime;
    try (var _ = LocalCluster.lockDirectory(directory)) {
      directory.discardIncompleteRestore();
      deleteEarlierReplays();
      accessChangeTime = restoreOrDelete(directory, isNewDirectory);
    }
    printLine(
        "%nConfirm the restore after the start. Access is as of %s, so %s get 503 until then.%nFirst repeat every later %s, also those of any cluster that was restored since.%nThen call POST /v1/admin/restore/confirmation with the adminToken of %s."
            .formatted(
                Transactions.formatTime(accessChangeTime),
                keepsTokens ? "all tokens but adminToken" : "sign-ins through an identity provider",
                keepsTokens
                    ? "revocation, change of role, reassignment, key rotation and change of clusterSecret"
                    : "revocation of an account or sso: user",
                directory.getConnectionFile()));
    return 0;
  }

  /** Returns what {@link #restoreWithLaterChanges} does. A failure leaves no new file. */
  private long restoreOrDelete(ClusterDirectory directory, boolean isNewDirectory)
      throws IOException, InterruptedException, GeneralSecurityException {
    if (directory.hasDefinition()) {
      throw new IOException(path + " already holds a cluster; restore into a new directory");
    }
    List<Path> earlierFiles = DurableFiles.listFiles(path);
    try {
      return source.archive == null
          ? restoreWithLaterChanges(directory, Objects.requireNonNull(source.backup))
          : restoreArchive(directory, source.archive);
    } catch (IOException | InterruptedException | GeneralSecurityException | RuntimeException e) {
      directory.discardIncompleteRestore();
      for (Path file : isNewDirectory ? List.of(path) : DurableFiles.listFiles(path)) {
        if (!earlierFiles.contains(file)) {
          StoreDirectory.deleteRecursively(file);
        }
      }
      throw e;
    }
  }

  /** Returns the system time through which the new cluster has every access change. */
  private long restoreWithLaterChanges(ClusterDirectory directory, Path backup)
      throws IOException, InterruptedException, GeneralSecurityException {
    AccessJournals.LaterChanges later =
        AccessJournals.findLaterChanges(backup, this::printWarning).orElse(null);
    if (later == null) {
      restoreBackup(directory, backup);
      return BackupManifest.read(backup).logState().systemTimeMicros();
    }
    if (keepsTokens && oldDefinitionFile != null) {
      later.requireCurrentSecret(
          ClusterDirectory.readDefinition(oldDefinitionFile).clusterSecret());
    }
    List<AccessChange> changes = later.listChanges(keepsTokens);
    if (changes.isEmpty()) {
      restoreBackup(directory, backup);
      return later.journal().getSystemTime();
    }
    return restoreReplayed(
        directory,
        replayDirectory -> {
          ArchiveRestore.appendChanges(backup, changes, replayDirectory);
          return later.journal().getSystemTime();
        });
  }

  /** Returns what {@link #restoreWithLaterChanges} does. */
  private long restoreArchive(ClusterDirectory directory, ArchiveOptions options)
      throws IOException, InterruptedException, GeneralSecurityException {
    try (Archive archive = options.openArchive(oldDefinitionFile)) {
      RestorePlan plan = options.readPlan(archive);
      if (keepsTokens && oldDefinitionFile != null) {
        checkDefinition(oldDefinitionFile, plan);
      }
      return restoreReplayed(
          directory,
          replayDirectory -> {
            ArchiveRestore.Result result =
                ArchiveRestore.writeBackup(archive, plan, keepsTokens, replayDirectory);
            result.warnings().forEach(this::printWarning);
            printLine(
                "Replayed the archive into a backup as of "
                    + Transactions.formatTime(plan.systemTime()));
            return result.accessChangeTime();
          });
    }
  }

  private interface BackupWriter {
    /** Returns the system time through which the backup has every access change. */
    long writeBackup(Path directory) throws IOException, InterruptedException;
  }

  /** Restores the temporary backup that {@code writer} creates, and returns its result. */
  private long restoreReplayed(ClusterDirectory directory, BackupWriter writer)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path backup = Files.createTempDirectory(getParentDirectory(), getReplayPrefix());
    try {
      long accessChangeTime = writer.writeBackup(backup);
      restoreBackup(directory, backup);
      return accessChangeTime;
    } finally {
      StoreDirectory.deleteRecursively(backup);
    }
  }

  /** Deletes the unencrypted temporary backups of killed restores. The caller holds the lock. */
  private void deleteEarlierReplays() throws IOException {
    if (Files.isReadable(getParentDirectory())) {
      for (Path file : DurableFiles.listFiles(getParentDirectory())) {
        if (String.valueOf(file.getFileName()).matches(Pattern.quote(getReplayPrefix()) + "\\d+")) {
          StoreDirectory.deleteRecursively(file);
        }
      }
    }
  }

  private Path getParentDirectory() {
    return path.toAbsolutePath().resolve("..").normalize();
  }

  private String getReplayPrefix() {
    return "." + path.toAbsolutePath().normalize().getFileName() + "-replay-";
  }

  private void printLine(String line) {
    command.commandLine().getOut().println(line);
  }

  private void printWarning(String warning) {
    command.commandLine().getErr().println("Warning: " + warning);
  }

  private static void checkDefinition(Path file, RestorePlan plan) throws IOException {
    ClusterDefinition definition = ClusterDirectory.readDefinition(file);
    String historyId =
        definition
            .toNodeConfig(definition.initialNodes().getFirst())
            .resolveHistoryId()
            .getOriginal()
            .value();
    if (!historyId.equals(plan.historyId())) {
      throw new IOException(
          "%s has historyId %s, and the archive has %s; --keep-tokens needs the archived cluster's definition"
              .formatted(file, historyId, plan.historyId()));
    }
    plan.requireCurrentSecret(definition.clusterSecret());
  }

  private void restoreBackup(ClusterDirectory directory, Path backup)
      throws IOException, GeneralSecurityException {
    BackupManifest manifest = BackupFiles.verifyBackup(backup);
    var settings = new LocalSettings(nodeCount, basePort, 0, 0, 0, List.of(), List.of(), List.of());
    List<NodeAddress> nodes = hosts.isEmpty() ? settings.getNodes() : HostList.parseNodes(hosts);
    ClusterDefinition generated = ClusterDefinition.create(nodes, Map.of());
    ClusterDefinition old =
        oldDefinitionFile == null
            ? generated
            : PrivateFiles.readJson(oldDefinitionFile, ClusterDefinition.class);
    ClusterDefinition definition = createDefinition(generated, old, manifest);
    PrivateFiles.writeText(directory.getRestoreMarker(), "");
    directory.createCluster(definition);
    if (source.archive != null && oldDefinitionFile != null) {
      keepAuthority(oldDefinitionFile, directory);
    }
    // No record of access changes can show that it is complete, so every restore starts a hold.
    Credential.Hold hold = keepsTokens ? Credential.Hold.TOKENS : Credential.Hold.SIGN_INS;
    PrintWriter output = command.commandLine().getOut();
    for (NodeAddress node : nodes) {
      directory.writeNodeFiles(definition, node);
      NodeConfig config = NodeConfig.read(directory.getConfigFile(node.id()));
      Restore.restoreNode(backup, config, old.clusterSecret(), hold);

      output.printf("%s  %s  restored%n", node.id(), node.toUrl());
    }
    if (oldDefinitionFile != null) {
      // Without its mapping, a source's next import would use the built-in one.
      copyFiles(oldDefinitionFile.resolveSibling("mappings"), "", directory);
      copyFiles(oldDefinitionFile.resolveSibling("imports"), ".mapping", directory);
    }
    if (hosts.isEmpty()) {
      LocalCluster.writeSettings(directory, settings);
    }
    directory.writeConnectionFile(definition.adminToken(), nodes, Map.of());
    Files.delete(directory.getRestoreMarker());
    DurableFiles.syncPath(directory.root());
    output.println(
        hosts.isEmpty()
            ? "Start it with: cireda cluster start --dir " + path
            : "Copy each node's directory to its host and run: cireda node --config node.json");
    output.println(
        "If the old nodes had an https-cert.pem and https-key.pem, first copy them to each new node's directory, and https-ca.pem to "
            + path
            + (hosts.isEmpty()
                ? ""
                : "; then run cireda cluster configure with that --dir and these hosts"));
    if (!keepsTokens) {
      output.println(
          "Then register each device, source and user again, which returns its new token.");
    }
    output.println(
        "Each source's watermark is held: have it resend what its item names, then resolve that item (see cireda quarantine).");
    output.println("Each subscription is paused until another PUT confirms it.");
  }

  private void keepAuthority(Path definitionFile, ClusterDirectory directory) throws IOException {
    List<Path> files =
        List.of(
            definitionFile.resolveSibling("ca.pem"), definitionFile.resolveSibling("ca-key.pem"));
    if (!files.stream().allMatch(Files::exists)) {
      command
          .commandLine()
          .getOut()
          .println("Give clients the new ca.pem, because one of " + files + " is missing.");
      return;
    }
    for (Path file : files) {
      PrivateFiles.writeText(directory.root().resolve(file.getFileName()), Files.readString(file));
    }
  }

  private static void copyFiles(Path source, String nameSuffix, ClusterDirectory directory)
      throws IOException {
    Path target = directory.root().resolve(source.getFileName());
    for (Path file : DurableFiles.listFiles(source)) {
      if (file.toString().endsWith(nameSuffix)
          && !Files.isDirectory(file)
          && !DurableFiles.exists(target.resolve(file.getFileName()))) {
        DurableFiles.writeAtomically(
            Files.createDirectories(target).resolve(file.getFileName()), Files.readAllBytes(file));
      }
    }
  }

  private ClusterDefinition createDefinition(
      ClusterDefinition generated, ClusterDefinition old, BackupManifest manifest) {
    var overrides = new TreeMap<>(old.overrides());
    String clusterId = "restored-" + UUID.randomUUID();
    overrides.put("clusterId", clusterId);
    overrides.put("restored", "true");
    // The old cluster may use the same hosts, as in a rehearsal.
    overrides.replaceAll((key, value) ->
        key.endsWith("voterRecordFile") && Path.of(value).isAbsolute()
            ? value.replaceFirst("(\\.restored-[0-9a-f-]{36})?$", "." + clusterId)
            : value);
    overrides.put(ClusterDefinition.HISTORY_ID_FIELD, HistoryId.generate().value());
    overrides.put(
        ClusterDefinition.PARTITION_COUNT_FIELD, String.valueOf(manifest.partitionCount()));
    // If archiveUrl stays the same, the new history is refused by that archive, and the status
    // warns.
    overrides.putAll(definitionOptions.toOverrides());
    // The backup lacks later revocations, and all tokens and signing keys derive from this secret.
    String clusterSecret = (keepsTokens ? old : generated).clusterSecret();
    return new ClusterDefinition(
        generated.initialNodes(),
        generated.initialVoters(),
        clusterSecret,
        old.adminToken(),
        overrides);
  }
}
