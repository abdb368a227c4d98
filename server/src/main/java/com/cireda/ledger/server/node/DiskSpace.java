package com.cireda.ledger.server.node;

import com.cireda.ledger.io.rpc.Futures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for free space, so that a node which starts on a full disk needs no second start. */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Repeats the warning every minute, because the disk may have had no space for the first. */
  private static final int POLLS_PER_WARNING = 120;

  private DiskSpace() {}

  /** Returns once the file system that holds or will hold {@code directory} has the space. */
  static void awaitUsableBytes(Path directory, long minBytes) throws IOException {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    var fileStore = Files.getFileStore(existing);
    for (int pollCount = 0; fileStore.getUsableSpace() < minBytes; pollCount++) {
      if (pollCount % POLLS_PER_WARNING == 0) {
        LOG.warn("The node starts once {} has {} MiB of free space", directory, minBytes >> 20);
      }
      awaitNextPoll(directory);
    }
  }

  /** Java reports ENOSPC only by its message. */
  static boolean isFullDiskFailure(Throwable failure) {
    return Futures.describeFailure(failure).contains("No space left on device");
  }

  static void awaitNextPoll(Path directory) throws InterruptedIOException {
    try {
      Thread.sleep(POLL_INTERVAL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for space in " + directory);
    }
  }
}
