package com.cireda.ledger.server.backup;

import com.cireda.ledger.server.config.ArchiveUrls;
import com.cireda.ledger.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Finds the copies that would survive the loss of this node's disks: the backups and the archive
 * that share no file system with its stores or its log.
 */
public final class OutsideCopies {
  /** Returns equal values for two directories if they are on one file system. */
  interface FileSystems {
    Object readId(Path directory) throws IOException;
  }

  private final NodeConfig config;
  private final FileSystems fileSystems;
  private volatile long backupTime;
  private volatile boolean isArchiveOutside;

  public OutsideCopies(NodeConfig config) {
    this(config, directory -> Files.getAttribute(directory, "unix:dev"));
  }

  OutsideCopies(NodeConfig config, FileSystems fileSystems) {
    this.config = config;
    this.fileSystems = fileSystems;
  }

  /** Returns the system time of the newest such backup at the last scan, or 0. */
  public long getBackupTime() {
    return backupTime;
  }

  public boolean isArchiveOutside() {
    return isArchiveOutside;
  }

  /** Blocks while the archive's directory hangs. */
  public void locateArchive() {
    String url = config.archiveUrl();
    isArchiveOutside =
        url != null
            && !url.isEmpty()
            && ArchiveUrls.findDirectory(url).map(this::isOutside).orElse(true);
  }

  /** Blocks while {@code backupDir} hangs. */
  public synchronized void scanBackups() {
    long newestTime = 0;
    if (isOutside(config.backupDir())) {
      try (DirectoryStream<Path> backups = Files.newDirectoryStream(config.backupDir(), "[!.]*")) {
        for (Path backup : backups) {
          newestTime = Math.max(newestTime, findSystemTime(backup).orElse(0L));
        }
      } catch (IOException _) {
        // An unreadable backupDir restores nothing.
      }
    }
    backupTime = newestTime;
  }

  /** A missing or unreadable {@code directory} is not outside. */
  boolean isOutside(Path directory) {
    try {
      Object id = fileSystems.readId(directory);
      Path logDir = config.logDir();
      return !id.equals(fileSystems.readId(config.dataDir()))
          && (logDir == null || !id.equals(fileSystems.readId(logDir)));
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns nothing for a damaged backup, another cluster's, or any other file. */
  private Optional<Long> findSystemTime(Path backup) {
    try {
      return BackupManifest.find(backup)
          .filter(manifest -> manifest.belongsTo(config.resolveHistoryId()))
          .map(manifest -> manifest.logState().systemTimeMicros());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
