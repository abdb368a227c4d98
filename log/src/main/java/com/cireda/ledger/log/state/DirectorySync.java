package com.cireda.ledger.log.state;

import com.cireda.ledger.io.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Syncs the directory whenever it has a new open segment. Ratis syncs the file but not its name.
 */
final class DirectorySync implements AutoCloseable {
  private final Path directory;
  private @Nullable SyncedSegment synced;

  /** The open {@code channel} keeps a later file of the same name from reusing {@code fileKey}. */
  private record SyncedSegment(Path file, @Nullable Object fileKey, FileChannel channel) {}

  DirectorySync(Path directory) {
    this.directory = directory;
  }

  synchronized void syncIfChanged() throws IOException {
    if (synced != null
        && synced.fileKey() != null
        && synced.fileKey().equals(readFileKey(synced.file()))) {
      return;
    }
    close();
    DurableFiles.syncPath(directory);
    for (Segment segment : Segment.listSegments(directory).reversed()) {
      if (segment.isOpen()) {
        synced =
            new SyncedSegment(
                segment.file(), readFileKey(segment.file()), FileChannel.open(segment.file()));
        return;
      }
    }
  }

  private static @Nullable Object readFileKey(Path file) throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (synced != null) {
      synced.channel().close();
      synced = null;
    }
  }
}
