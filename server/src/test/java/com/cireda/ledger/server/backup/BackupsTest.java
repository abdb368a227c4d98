package com.cireda.ledger.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.ApplyContext;
import com.cireda.ledger.server.replica.CheckpointSource;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.replica.SyncRowSink;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.testing.Polling;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupsTest {
  /** The log is unreachable after the first copy, and truncated after the third. */
  @Test
  @SuppressWarnings("NullAway")
  void aBackupFailsAsSoonAsItsLogIsTruncated(@TempDir Path directory) throws IOException {
    var copyCount = new AtomicInteger();
    ReplicatedLog log =
        Reflection.newProxy(
            ReplicatedLog.class,
            (_, _, _) ->
                switch (copyCount.get()) {
                  case 1 -> throw new IOException("no voter replies");
                  case 2 -> 0L;
                  default -> throw new LogTruncatedException(0, 5);
                });
    NodeConfig config = createConfig(directory);
    try (var engine = new StorageEngine(64 << 20, 1, () -> {}, directory)) {
      var source =
          new CheckpointSource() {
            @Override
            public boolean isAvailable(int storeId) {
              return true;
            }

            @Override
            public void copyCheckpoint(int storeId, StoreDirectory target) throws IOException {
              Path copy = target.newTemporaryPath();
              engine.createStore(copy).close();
              target.installStore(storeId, copy);
              copyCount.incrementAndGet();
            }
          };
      var context =
          new ApplyContext(
              8, RuleBundles::compile, _ -> {}, _ -> {}, SyncRowSink.NONE, (_, _) -> List.of());
      try (var backups =
          new Backups(
              config,
              log,
              new LogWriter(log, null, 0),
              engine,
              source,
              context,
              new OutsideCopies(config),
              () -> {})) {
        var _ = backups.startBackup("daily");
        new Polling(Duration.ofMillis(10), Duration.ofMinutes(1))
            .waitUntil("the backup ends", () -> !backups.isRunning());

        assertThat(copyCount).hasValue(3);
        assertThat(backups.findBackup("daily").orElseThrow().error()).contains("logRetentionMiB");
      }
    }
  }

  /** A FIFO in place of the manifest blocks its reader, as a hung network volume does. */
  @Test
  @SuppressWarnings("NullAway")
  void onlyOneRequestWaitsForAHungDirectory(@TempDir Path directory) throws Exception {
    Path manifest =
        Files.createDirectories(directory.resolve("backups/daily"))
            .resolve(BackupManifest.FILE_NAME);
    assertThat(new ProcessBuilder("mkfifo", manifest.toString()).start().waitFor()).isZero();
    try (var backups =
            new Backups(createConfig(directory), null, null, null, null, null, null, null);
        var threads = Executors.newCachedThreadPool()) {
      var _ = threads.submit(() -> backups.startBackup("daily"));
      // Returns once that request has opened the file, which it then reads until this closes.
      try (var _ = Files.newOutputStream(manifest)) {
        List<Future<?>> requests =
            List.of(
                threads.submit(() -> backups.startBackup("hourly")),
                threads.submit(() -> backups.findBackup("hourly")));

        for (Future<?> request : requests) {
          assertThat(request)
              .failsWithin(Duration.ofMinutes(1))
              .withThrowableOfType(ExecutionException.class)
              .withMessageContaining("backupDir");
        }
      }
    }
  }

  static NodeConfig createConfig(Path directory) throws IOException {
    var address = new NodeAddress("n1", "zone", "127.0.0.1", 1, 2, 3);
    return NodeConfig.withDefaults(
            address,
            directory,
            List.of(address),
            List.of("n1"),
            new TlsFiles(directory, directory, directory),
            "s".repeat(32),
            "a".repeat(32))
        .withSetting("partitionCount", 8)
        .withSetting("backupDir", directory.resolve("backups"));
  }
}
