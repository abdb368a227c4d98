package com.cireda.ledger.server.archive;

import com.cireda.ledger.engine.catalog.Credentials;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.server.archive.wire.AccessChange;
import com.cireda.ledger.server.archive.wire.AccessJournal;
import com.cireda.ledger.server.backup.BackupManifest;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.CatalogReplica;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the access changes in a file beside this node's backups, so that a restore does not undo
 * those after its backup.
 */
public final class AccessJournals {
  private static final Logger LOG = LoggerFactory.getLogger(AccessJournals.class);

  /** No backup's name has an at sign. */
  private static final String FILE_PREFIX = "access-changes@";

  /** Limits the scans of all credentials to a twentieth of a thread. */
  private static final int REST_FACTOR = 20;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration UPDATE_TIMEOUT = Duration.ofMinutes(1);

  /** The newest journal beside a backup, with only the changes after that backup. */
  public record LaterChanges(AccessJournal journal) {
    public List<AccessChange> listChanges(boolean keepsTokens) throws IOException {
      return AccessChanges.selectChanges(journal.getChangesList(), keepsTokens);
    }

    /** Refuses to keep the tokens of a {@code clusterSecret} that the cluster has replaced. */
    public void requireCurrentSecret(String clusterSecret) throws IOException {
      AccessChanges.requireCurrentSecret(journal.getReplacedFingerprintsList(), clusterSecret);
    }
  }

  private final LocalReplicas replicas;
  private final String historyId;
  private final Path file;
  private @Nullable Credentials savedCredentials;
  private long savedChangeCount;
  private List<Long> savedFingerprints = List.of();
  private volatile @Nullable String failure;
  private volatile OptionalLong updateStartNanos = OptionalLong.empty();

  public AccessJournals(NodeConfig config, LocalReplicas replicas) {
    this.replicas = replicas;
    historyId = config.resolveHistoryId().getOriginal().value();
    file = config.backupDir().resolve(FILE_PREFIX + historyId + '@' + config.node().id());
  }

  /**
   * Writes the file, which {@link #updateFile} keeps current from then on. A failure leaves no new
   * file, because it also discards the backup.
   */
  public synchronized void startFile() {
    try {
      if (!replicas.isCatalogServing()) {
        return;
      }
      boolean isNew = !DurableFiles.exists(file);
      try {
        writeFile(replicas.getCatalog());
      } catch (IOException e) {
        if (isNew) {
          Files.deleteIfExists(file);
        }
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Rewrites the file after a change, and then rests. */
  public void updateFile() throws IOException, InterruptedException {
    Duration rest = RETRY_DELAY;
    updateStartNanos = OptionalLong.of(System.nanoTime());
    try {
      rest = Duration.ofNanos(REST_FACTOR * writeChanges());
      failure = null;
    } catch (IOException e) {
      if (failure == null) {
        LOG.warn("Cannot update {}", file, e);
      }
      failure = e.toString();
    } finally {
      updateStartNanos = OptionalLong.empty();
    }
    Thread.sleep(rest);
  }

  /** Returns a warning while the last update has failed, or the current one hangs. */
  public Optional<String> findWarning() {
    boolean isHung =
        updateStartNanos.stream()
            .anyMatch(start -> System.nanoTime() - start > UPDATE_TIMEOUT.toNanos());
    return Optional.ofNullable(isHung ? "backupDir does not respond" : failure)
        .map(cause ->
            "cannot update %s, so a restore would lack the later changes of access: %s"
                .formatted(file, cause));
  }

  /** Returns the duration of its scan in nanoseconds. */
  private synchronized long writeChanges() throws IOException {
    if (!replicas.isCatalogServing()) {
      return 0;
    }
    CatalogReplica replica = replicas.getCatalog();
    Credentials credentials = replica.getCatalog().getCredentials();
    boolean isSaved =
        credentials.equals(savedCredentials)
            && credentials.getChangeCount() == savedChangeCount
            && replica.getTopology().replacedFingerprints().equals(savedFingerprints);
    // In a shared backupDir every node keeps a file, because the cluster can outlive any one.
    return isSaved || listJournals(file.resolveSibling("."), historyId).isEmpty()
        ? 0
        : writeFile(replica);
  }

  @CanIgnoreReturnValue
  private synchronized long writeFile(CatalogReplica replica) throws IOException {
    Credentials credentials = replica.getCatalog().getCredentials();
    long changeCount = credentials.getChangeCount();
    long systemTime = replica.getCatalog().getPosition().systemTime();
    List<Long> replacedFingerprints = replica.getTopology().replacedFingerprints();
    long startNanos = System.nanoTime();
    AccessJournal journal =
        AccessJournal.newBuilder()
            .setHistoryId(historyId)
            .setSystemTime(systemTime)
            .addAllReplacedFingerprints(replacedFingerprints)
            .addAllChanges(AccessChanges.readStoredChanges(replica.getStore(), 0, systemTime))
            .build();
    long scanNanos = System.nanoTime() - startNanos;
    // The file is created for its owner only, because backupDir may be readable by others.
    Path temporary = Files.createTempFile(file.resolveSibling("."), ".", ".tmp");
    try {
      var compressed = new ByteArrayOutputStream();
      try (var output = new GZIPOutputStream(compressed)) {
        journal.writeTo(output);
      }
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
    return scanNanos;
  }

  private static List<Path> listJournals(Path directory, String historyId) throws IOException {
    String prefix = FILE_PREFIX + historyId + '@';
    return DurableFiles.listFiles(directory).stream()
        .filter(candidate -> String.valueOf(candidate.getFileName()).startsWith(prefix))
        .toList();
  }

  /** Passes a warning to {@code warnings} for each file that it cannot read. */
  public static Optional<LaterChanges> findLaterChanges(Path backup, Consumer<String> warnings)
      throws IOException {
    BackupManifest manifest = BackupManifest.read(backup);
    if (manifest.historyId() == null) {
      return Optional.empty();
    }
    String historyId = new HistoryId(manifest.historyId()).getOriginal().value();
    long backupTime = manifest.logState().systemTimeMicros();
    var journals = new ArrayList<AccessJournal>();
    for (Path candidate : listJournals(backup.toRealPath().resolve("..").normalize(), historyId)) {
      try (InputStream input = new GZIPInputStream(Files.newInputStream(candidate))) {
        journals.add(AccessJournal.parseFrom(input));
      } catch (IOException e) {
        warnings.accept(candidate + " cannot be read, and is ignored: " + e);
      }
    }
    return journals.stream()
        .max(Comparator.comparingLong(AccessJournal::getSystemTime))
        .map(journal ->
            new LaterChanges(
                journal.toBuilder()
                    .setSystemTime(Math.max(backupTime, journal.getSystemTime()))
                    .clearChanges()
                    .addAllChanges(
                        Iterables.filter(
                            journal.getChangesList(),
                            change -> change.getSystemTime() > backupTime))
                    .build()));
  }
}
