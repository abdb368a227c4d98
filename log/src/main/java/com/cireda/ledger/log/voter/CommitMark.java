package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A lower bound of the committed index, kept outside the segments, because one that is missing,
 * shortened or zeroed to its end looks intact. A sole voter syncs it before anyone sees an entry,
 * so that it is also an upper bound of what was acknowledged.
 */
final class CommitMark implements AutoCloseable {
  /** What the stored index says about the acknowledged entries of a sole voter. */
  enum Precision {
    EXACT,
    /** Release 0.2.0 did not sync it. */
    LOWER_BOUND,
    MISSING,
    DAMAGED
  }

  private final Path path;
  private final Path unsyncedPath;

  // Unlike a channel, it survives an interrupt of the writing thread.
  private @Nullable RandomAccessFile file;
  private volatile Precision precision;
  private volatile long index;

  CommitMark(Path directory) throws IOException {
    path = directory.resolve("commit-mark");
    unsyncedPath = directory.resolve("committed");
    ChecksummedFile stored = ChecksummedFile.readFile(path);
    if (stored.isVerified()) {
      precision = Precision.EXACT;
      index = ByteBuffer.wrap(stored.getContent()).getLong();
    } else if (stored.getState() == ChecksummedFile.State.MISSING) {
      byte[] unsynced = ChecksummedFile.readFile(unsyncedPath).getContent();
      precision = unsynced.length == Long.BYTES ? Precision.LOWER_BOUND : Precision.MISSING;
      index = unsynced.length == Long.BYTES ? ByteBuffer.wrap(unsynced).getLong() : 0;
    } else {
      precision = Precision.DAMAGED;
    }
  }

  long getIndex() {
    return index;
  }

  Precision getPrecision() {
    return precision;
  }

  /** Overwrites part of one sector, which is atomic and needs no free space. */
  synchronized void raiseIndex(long committedIndex, boolean isSynced) {
    if (committedIndex <= index) {
      return;
    }
    try {
      if (file == null) {
        file = new RandomAccessFile(path.toFile(), isSynced ? "rwd" : "rw");
      }
      file.seek(0);
      file.write(encodeIndex(committedIndex));
      index = committedIndex;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Replaces the file. A session starts with this, and then passes one value of {@code isSynced}.
   */
  synchronized void resetIndex(long committedIndex) throws IOException {
    close();
    DurableFiles.writeAtomically(path, encodeIndex(committedIndex));
    index = committedIndex;
    precision = Precision.EXACT;
    Files.deleteIfExists(unsyncedPath);
  }

  private static byte[] encodeIndex(long committedIndex) {
    return ChecksummedFile.encode(ByteBuffer.allocate(Long.BYTES).putLong(committedIndex).array());
  }

  @Override
  public synchronized void close() throws IOException {
    try (var _ = file) {
      file = null;
    }
  }
}
