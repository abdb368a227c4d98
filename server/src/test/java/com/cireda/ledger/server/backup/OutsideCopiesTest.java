package com.cireda.ledger.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.LogState;
import com.cireda.ledger.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutsideCopiesTest {
  private final Path root;
  private final NodeConfig config;

  OutsideCopiesTest(@TempDir Path root) throws IOException {
    this.root = root;
    config = BackupsTest.createConfig(Files.createDirectories(root.resolve("data")));
  }

  @Test
  void backupOnTheFileSystemOfTheDataDoesNotCount() throws IOException {
    NodeConfig changed = config.withSetting("backupDir", root.resolve("backups"));
    writeBackup(changed, "daily", config.resolveHistoryId().value(), 10);
    var copies = new OutsideCopies(changed);
    copies.scanBackups();
    assertThat(copies.getBackupTime()).isZero();
  }

  @Test
  void newestIntactBackupOfThisClusterCounts() throws IOException {
    NodeConfig changed = config.withSetting("backupDir", root.resolve("backups"));
    String historyId = config.resolveHistoryId().value();
    writeBackup(changed, "old", historyId, 10);
    Path newest = writeBackup(changed, "new", historyId, 20);
    writeBackup(changed, "foreign", "other", 30);
    writeBackup(changed, ".incomplete", historyId, 40);
    Files.writeString(changed.backupDir().resolve("access-changes"), "");
    OutsideCopies copies = createWithMounts(changed);
    copies.scanBackups();
    assertThat(copies.getBackupTime()).isEqualTo(20);

    Files.writeString(newest.resolve(BackupManifest.FILE_NAME), "damaged");
    copies.scanBackups();
    assertThat(copies.getBackupTime()).isEqualTo(10);

    OutsideCopies besideLog = createWithMounts(changed.withSetting("logDir", changed.backupDir()));
    besideLog.scanBackups();
    assertThat(besideLog.getBackupTime()).isZero();
  }

  @Test
  void archiveCountsInABucketOrOnAnotherFileSystem() {
    assertThat(isArchiveOutside("")).isFalse();
    assertThat(isArchiveOutside(root.resolve("data/archive").toString())).isFalse();
    assertThat(isArchiveOutside(root.resolve("archive").toUri().toString())).isTrue();
    assertThat(isArchiveOutside("s3://bucket/prefix?endpoint=http://127.0.0.1:1")).isTrue();
  }

  private boolean isArchiveOutside(String url) {
    OutsideCopies copies =
        createWithMounts(
            config
                .withSetting("archiveKeyFile", root.resolve("key"))
                .withSetting("archiveUrl", url));
    copies.locateArchive();
    return copies.isArchiveOutside();
  }

  /** Each subdirectory of {@link #root} counts as a file system. */
  private OutsideCopies createWithMounts(NodeConfig changed) {
    return new OutsideCopies(changed, directory -> root.relativize(directory).getName(0));
  }

  private static Path writeBackup(NodeConfig config, String name, String historyId, long systemTime)
      throws IOException {
    Path directory = Files.createDirectories(config.backupDir().resolve(name));
    var state = new LogState(1, systemTime, 0, Map.of());
    new BackupManifest(config.clusterId(), historyId, 8, state, null, null, Map.of(), null)
        .write(directory);
    return directory;
  }
}
