package com.cireda.ledger.log.state;

import com.cireda.ledger.log.format.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;

/** Syncs a directory when its entries have changed. Ratis syncs a new segment but not its name. */
final class DirectorySync {
  /** Changes within one tick of the kernel's clock, at most 10 ms, get the same timestamp. */
  private static final long TIMESTAMP_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Path directory;
  private FileTime seenTime = FileTime.fromMillis(0);
  private long seenNanos;
  private boolean synced;

  DirectorySync(Path directory) {
    this.directory = directory;
  }

  void syncIfChanged() throws IOException {
    FileTime modifiedTime = Files.getLastModifiedTime(directory);
    long nowNanos = System.nanoTime();
    if (!modifiedTime.equals(seenTime)) {
      seenTime = modifiedTime;
      seenNanos = nowNanos;
      synced = false;
    }
    if (!synced) {
      DurableFiles.syncPath(directory);
      synced = nowNanos - seenNanos > TIMESTAMP_RESOLUTION_NANOS;
    }
  }
}
