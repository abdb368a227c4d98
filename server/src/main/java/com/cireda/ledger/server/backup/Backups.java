package com.cireda.ledger.server.backup;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.ApplyContext;
import com.cireda.ledger.server.replica.BackupReplay;
import com.cireda.ledger.server.replica.CheckpointSource;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes backups of the whole cluster into this node's {@code backupDir}, one at a time. No replica
 * pauses: checkpoints are copied as they are, and the copies are then replayed to one index.
 */
public final class Backups implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Backups.class);
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration REQUEST_LOCK_TIMEOUT = Duration.ofSeconds(5);

  /** Keeps {@link #deleteIncompleteBackup} from deleting the files of a new backup. */
  private static final Striped<Lock> DIRECTORY_LOCKS = Striped.lazyWeakLock(1 << 16);

  public enum State {
    RUNNING,
    COMPLETE,
    FAILED
  }

  /**
   * A backup's progress.
   *
   * @param systemTime when complete, the backup holds exactly the writes up to this time
   * @param isOutside when complete, whether it shares no file system with this node's data
   */
  public record Status(
      Path directory, State state, long systemTime, boolean isOutside, @Nullable String error) {}

  private final NodeConfig config;
  private final ReplicatedLog log;
  private final LogWriter writer;
  private final StorageEngine engine;
  private final CheckpointSource checkpoints;
  private final ApplyContext context;
  private final Runnable journalStarter;
  private final OutsideCopies outsideCopies;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("backup").daemon().factory());
  private final Lock requestLock = new ReentrantLock(true);
  private volatile @Nullable Status latest;

  /** {@code journalStarter} writes the access changes beside a backup, before that is complete. */
  public Backups(
      NodeConfig config,
      ReplicatedLog log,
      LogWriter writer,
      StorageEngine engine,
      CheckpointSource checkpoints,
      ApplyContext context,
      OutsideCopies outsideCopies,
      Runnable journalStarter) {
    this.outsideCopies = outsideCopies;
    this.journalStarter = journalStarter;
    this.config = config;
    this.log = log;
    this.writer = writer;
    this.engine = engine;
    this.checkpoints = checkpoints;
    this.context = context;
  }

  /** Starts the backup {@code name}, unless it is running or complete. */
  public Status startBackup(String name) {
    return callExclusively(() -> startIfAbsent(name));
  }

  public Optional<Status> findBackup(String name) {
    return callExclusively(() -> readStatus(name));
  }

  /** At most one request reads {@code backupDir}, which would keep its thread while it hangs. */
  private <T> T callExclusively(Supplier<T> request) {
    if (!Uninterruptibles.tryLockUninterruptibly(requestLock, REQUEST_LOCK_TIMEOUT)) {
      throw new LedgerException(
          LedgerException.Code.UNAVAILABLE,
          "backupDir %s has not answered an earlier request for %d s"
              .formatted(config.backupDir(), REQUEST_LOCK_TIMEOUT.toSeconds()));
    }
    try {
      return request.get();
    } finally {
      requestLock.unlock();
    }
  }

  private Status startIfAbsent(String name) {
    Optional<Status> existing = readStatus(name).filter(status -> status.state() != State.FAILED);
    if (existing.isPresent()) {
      return existing.get();
    }
    if (isRunning()) {
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, "another backup is running");
    }
    var status = new Status(getDirectory(name), State.RUNNING, 0, false, null);
    latest = status;
    thread.execute(() -> latest = runBackup(status.directory()));
    return status;
  }

  private Optional<Status> readStatus(String name) {
    Path directory = getDirectory(name);
    Status status = latest;
    if (status != null
        && status.state() != State.COMPLETE
        && status.directory().equals(directory)) {
      return Optional.of(status);
    }
    try {
      return BackupManifest.find(directory)
          .map(manifest -> describeComplete(directory, requireOwnBackup(directory, manifest)));
    } catch (IOException e) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST, e.getMessage() + "; choose another name");
    }
  }

  private BackupManifest requireOwnBackup(Path directory, BackupManifest manifest) {
    HistoryId history = config.resolveHistoryId();
    if (!manifest.belongsTo(history)) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST,
          "%s holds a backup without this cluster's historyId %s; choose another name"
              .formatted(directory, history));
    }
    return manifest;
  }

  /** Whether the log must be kept, as far as its budget allows. */
  public boolean isRunning() {
    Status status = latest;
    return status != null && status.state() == State.RUNNING;
  }

  private Path getDirectory(String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new LedgerException(
          LedgerException.Code.INVALID_REQUEST, "name must match " + NAME_PATTERN);
    }
    return config.backupDir().resolve(name);
  }

  /**
   * Deletes the files of a backup during which this node was killed. It returns at once, because
   * {@code backupDir} may hang.
   */
  public static void deleteIncompleteBackup(NodeConfig config) {
    Path incomplete = getIncompleteDirectory(config);
    Thread.ofPlatform()
        .name("backup-cleanup")
        .daemon()
        .start(() -> {
          Lock lock = DIRECTORY_LOCKS.get(incomplete);
          lock.lock();
          try {
            StoreDirectory.deleteRecursively(incomplete);
          } catch (IOException | UncheckedIOException e) {
            LOG.warn(
                "Cannot delete the incomplete backup in {}: {}", config.backupDir(), e.toString());
          } finally {
            lock.unlock();
          }
        });
  }

  /** No backup's name starts with a dot, and clusters may share {@code backupDir}. */
  private static Path getIncompleteDirectory(NodeConfig config) {
    return config
        .backupDir()
        .resolve(
            ".incomplete-" + config.node().id() + "-" + config.resolveHistoryId().getOriginal());
  }

  private Status runBackup(Path directory) {
    Path incomplete = getIncompleteDirectory(config);
    Lock lock = DIRECTORY_LOCKS.get(incomplete);
    lock.lock();
    try {
      try {
        StoreDirectory.deleteRecursively(incomplete);
        Files.createDirectories(
            incomplete,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        BackupManifest manifest = writeBackup(incomplete);
        publishBackup(incomplete, directory);
        outsideCopies.scanBackups();
        return describeComplete(directory, manifest);
      } finally {
        StoreDirectory.deleteRecursively(incomplete);
      }
    } catch (LogTruncatedException e) {
      return new Status(
          directory,
          State.FAILED,
          0,
          false,
          "the log exceeded twice logRetentionMiB during the backup; raise it or copyMiBPerSecond");
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      LOG.warn("Backup to {} failed", directory, e);
      return new Status(directory, State.FAILED, 0, false, e.toString());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Undoes the rename if its sync or the access journal fails, so that a failed backup does not
   * keep its name. The journal comes last, so that such a backup leaves none.
   */
  private void publishBackup(Path incomplete, Path directory) throws IOException {
    Files.move(incomplete, directory);
    try {
      DurableFiles.syncPath(config.backupDir());
      journalStarter.run();
    } catch (IOException | RuntimeException e) {
      Files.move(directory, incomplete);
      throw e;
    }
  }

  private BackupManifest writeBackup(Path directory)
      throws IOException, InterruptedException, LogTruncatedException {
    var stores = new StoreDirectory(directory, engine);
    checkpoints.copyCheckpoint(Replica.CATALOG_ID, stores);
    long catalogIndex;
    try (Store catalog = stores.openStore(Replica.CATALOG_ID)) {
      catalogIndex = catalog.getState().position().index();
    }
    for (int storeId = 0; storeId < config.partitionCount(); storeId++) {
      requireEntriesAfter(catalogIndex);
      checkpoints.copyCheckpoint(storeId, stores);
    }
    long index = writer.commitBarrier().index();
    LogState state = log.exportState(index);
    BackupReplay.replayThrough(index, stores, log, context.withoutCache());
    var manifest =
        new BackupManifest(
            config.clusterId(),
            config.resolveHistoryId().value(),
            config.partitionCount(),
            state,
            null,
            null,
            BackupFiles.computeChecksums(directory, config.partitionCount()),
            null);
    manifest.write(directory);
    // Read back like the other files, so that an unreadable backup is never moved into place.
    return BackupManifest.read(directory);
  }

  /** Fails a backup as soon as the log lacks the entries that its replay will need. */
  private void requireEntriesAfter(long index) throws LogTruncatedException {
    try {
      var _ = log.readSystemTime(index);
    } catch (IOException _) {
      // The voters may be reachable again before the replay.
    }
  }

  private Status describeComplete(Path directory, BackupManifest manifest) {
    return new Status(
        directory,
        State.COMPLETE,
        manifest.logState().systemTimeMicros(),
        outsideCopies.isOutside(directory),
        null);
  }

  /** Abandons a backup whose {@code backupDir} hangs, which ignores interrupts. */
  @Override
  public void close() {
    thread.shutdownNow();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(thread, CLOSE_TIMEOUT)) {
      LOG.warn("The backup did not end within {}", CLOSE_TIMEOUT);
    }
  }
}
