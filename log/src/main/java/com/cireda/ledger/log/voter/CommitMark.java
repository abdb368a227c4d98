package com.cireda.ledger.log.voter;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * A lower bound of a sole voter's committed index, kept outside its segments. A segment that is
 * missing, shortened or zeroed to its end looks intact, and no other voter would notice. The file
 * is not synced: every value that it has ever had is a valid bound.
 */
final class CommitMark implements AutoCloseable {
  // Unlike a channel, it survives an interrupt of the writing thread.
  private final RandomAccessFile file;
  private long index;

  CommitMark(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    index = file.length() < Long.BYTES ? 0 : file.readLong();
  }

  synchronized long getIndex() {
    return index;
  }

  synchronized void raiseIndex(long committedIndex) {
    if (committedIndex > index) {
      setIndex(committedIndex);
    }
  }

  synchronized void setIndex(long committedIndex) {
    index = committedIndex;
    try {
      file.seek(0);
      file.writeLong(committedIndex);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
