package com.cireda.ledger.server.archive;

import com.cireda.ledger.core.catalog.Credentials;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.server.archive.wire.AccessJournal;
import com.cireda.ledger.server.backup.BackupManifest;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.CatalogReplica;
import com.google.common.collect.Iterables;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the access changes in a file beside this node's backups, so that a restore with the old
 * tokens does not undo those after its backup. For one thread.
 */
public final class AccessJournals {
  /** No backup's name has an at sign. */
  private static final String FILE_PREFIX = "access-changes@";

  /** Limits the scans of all credentials to a twentieth of a thread. */
  private static final int REST_FACTOR = 20;

  private final String historyId;
  private final Path file;
  private @Nullable Credentials savedCredentials;
  private long savedChangeCount;
  private List<Long> savedFingerprints = List.of();

  public AccessJournals(NodeConfig config) {
    historyId = config.resolveHistoryId().getOriginal().value();
    file = config.backupDir().resolve(FILE_PREFIX + historyId + '@' + config.node().id());
  }

  /** Starts the file if {@code hasNewBackup}, and rewrites it after a change. */
  public void updateFile(CatalogReplica replica, boolean hasNewBackup)
      throws IOException, InterruptedException {
    Credentials credentials = replica.getCatalog().getCredentials();
    long changeCount = credentials.getChangeCount();
    long systemTime = replica.getCatalog().getPosition().systemTime();
    List<Long> replacedFingerprints = replica.getTopology().replacedFingerprints();
    if ((credentials.equals(savedCredentials)
            && changeCount == savedChangeCount
            && replacedFingerprints.equals(savedFingerprints))
        || !(hasNewBackup || Files.exists(file))) {
      return;
    }
    long startNanos = System.nanoTime();
    AccessJournal journal =
        AccessJournal.newBuilder()
            .setHistoryId(historyId)
            .setSystemTime(systemTime)
            .addAllReplacedFingerprints(replacedFingerprints)
            .addAllChanges(AccessChanges.readStoredChanges(replica.getStore(), 0, systemTime))
            .build();
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      journal.writeTo(output);
    }
    long scanNanos = System.nanoTime() - startNanos;
    // The file is created for its owner only, because backupDir may be readable by others.
    Path temporary = Files.createTempFile(file.resolveSibling("."), ".", ".tmp");
    try {
      Files.write(
          temporary, compressed.toByteArray(), StandardOpenOption.SYNC, StandardOpenOption.WRITE);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    DurableFiles.syncPath(file.resolveSibling("."));
    savedCredentials = credentials;
    savedChangeCount = changeCount;
    savedFingerprints = replacedFingerprints;
    TimeUnit.NANOSECONDS.sleep(REST_FACTOR * scanNanos);
  }

  /** Returns the newest journal beside {@code backup}, with only the changes after that backup. */
  public static Optional<AccessJournal> findLaterChanges(Path backup) throws IOException {
    BackupManifest manifest = BackupManifest.read(backup);
    if (manifest.historyId() == null) {
      return Optional.empty();
    }
    String prefix = FILE_PREFIX + new HistoryId(manifest.historyId()).getOriginal().value() + '@';
    long backupTime = manifest.logState().systemTimeMicros();
    var journals = new ArrayList<AccessJournal>();
    for (Path candidate : DurableFiles.listFiles(backup.toRealPath().resolve("..").normalize())) {
      if (String.valueOf(candidate.getFileName()).startsWith(prefix)) {
        journals.add(readJournal(candidate));
      }
    }
    return journals.stream()
        .max(Comparator.comparingLong(AccessJournal::getSystemTime))
        .map(journal ->
            journal.toBuilder()
                .setSystemTime(Math.max(backupTime, journal.getSystemTime()))
                .clearChanges()
                .addAllChanges(
                    Iterables.filter(
                        journal.getChangesList(), change -> change.getSystemTime() > backupTime))
                .build());
  }

  /** Refuses to keep the tokens of a {@code clusterSecret} that {@code journal} has as replaced. */
  public static void requireCurrentSecret(AccessJournal journal, String clusterSecret)
      throws IOException {
    AccessChanges.requireCurrentSecret(journal.getReplacedFingerprintsList(), clusterSecret);
  }

  private static AccessJournal readJournal(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      return AccessJournal.parseFrom(input);
    } catch (IOException e) {
      throw new IOException(
          file + " cannot be read, so --keep-tokens may revive revoked tokens: " + e.getMessage(),
          e);
    }
  }
}
