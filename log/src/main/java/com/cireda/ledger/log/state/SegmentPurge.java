package com.cireda.ledger.log.state;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ratis deletes segments on the thread that appends, and freeing one takes 2 ms or more. The kernel
 * frees a file at its last close, so holding it open moves that work to another thread.
 */
final class SegmentPurge {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPurge.class);
  private static final int MAX_OPEN_FILE_COUNT = 256;

  /** Ratis never completes a purge that the end of its session discards. */
  private static final Duration PURGE_TIMEOUT = Duration.ofSeconds(5);

  private SegmentPurge() {}

  /**
   * Starts {@code purge}, which deletes the segments of {@code directory} through {@code index}.
   */
  static void purgeSegments(Path directory, long index, Supplier<CompletableFuture<?>> purge) {
    List<FileChannel> files = openSegments(directory, index);
    CompletableFuture<?> purged = purge.get();
    if (!files.isEmpty()) {
      var _ =
          purged
              .copy()
              .orTimeout(PURGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .whenCompleteAsync(
                  (_, _) -> files.forEach(SegmentPurge::closeFile),
                  Thread.ofPlatform().name("log-purge").daemon()::start);
    }
  }

  private static List<FileChannel> openSegments(Path directory, long index) {
    var files = new ArrayList<FileChannel>();
    try {
      for (Segment segment : Segment.listSegments(directory)) {
        if (segment.lastIndex().orElse(Long.MAX_VALUE) <= index
            && files.size() < MAX_OPEN_FILE_COUNT) {
          files.add(FileChannel.open(segment.file()));
        }
      }
    } catch (IOException e) {
      LOG.debug("The purge through index {} frees the remaining segments itself", index, e);
    }
    return files;
  }

  private static void closeFile(FileChannel file) {
    try {
      file.close();
    } catch (IOException e) {
      LOG.debug("Cannot close a purged segment", e);
    }
  }
}
