package com.cireda.ledger.feeds.hl7;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The file that a listener locks while it runs. Its name tells a later listener of the same spool
 * whether it stopped cleanly.
 */
final class SessionFile implements AutoCloseable {
  private static final String RUNNING = "running";
  private static final String STOPPED = "stopped";

  /** The file of a listener that has exited without ending its session. */
  record Orphan(Path path) {
    String getSessionId() {
      return MoreFiles.getNameWithoutExtension(path);
    }

    boolean isStoppedCleanly() {
      return MoreFiles.getFileExtension(path).equals(STOPPED);
    }
  }

  private final Path directory;
  private final String sessionId;
  private final FileChannel channel;
  private Path path;

  SessionFile(Path directory, String sessionId) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.sessionId = sessionId;
    // Other listeners ignore this name, so none finds the file before it is locked.
    path = directory.resolve(sessionId);
    channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    var _ = channel.lock();
    setExtension(RUNNING);
  }

  /** States that every received frame is saved, spooled or reported as lost. */
  void markStopped() throws IOException {
    setExtension(STOPPED);
  }

  void delete() throws IOException {
    Files.deleteIfExists(path);
  }

  List<Orphan> listOrphans() throws IOException {
    var orphans = new ArrayList<Orphan>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*.{" + RUNNING + "," + STOPPED + "}")) {
      for (Path file : files) {
        var orphan = new Orphan(file);
        // Closing a second channel of this session's file would release its lock.
        if (!orphan.getSessionId().equals(sessionId) && isUnlocked(file)) {
          orphans.add(orphan);
        }
      }
    }
    return orphans;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void setExtension(String extension) throws IOException {
    path = Files.move(path, directory.resolve(sessionId + "." + extension));
  }

  private static boolean isUnlocked(Path file) throws IOException {
    try (var other = FileChannel.open(file, StandardOpenOption.WRITE)) {
      // Its listener may have renamed the file and exited since it was opened here.
      return other.tryLock() != null && Files.exists(file);
    } catch (OverlappingFileLockException | NoSuchFileException _) {
      return false;
    }
  }
}
