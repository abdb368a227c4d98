package com.cireda.ledger.server.replica;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads a tail one entry at a time, so that the reader can stop at an exact index. */
final class TailCursor implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  private final LogTail tail;
  private final ArrayDeque<CommittedEntry> buffered = new ArrayDeque<>();

  TailCursor(LogTail tail) {
    this.tail = tail;
  }

  /** Returns the next entry, or null if none arrives within a few milliseconds. */
  @Nullable CommittedEntry pollEntry() throws InterruptedException, LogTruncatedException {
    if (buffered.isEmpty()) {
      buffered.addAll(tail.poll(POLL_TIMEOUT));
    }
    return buffered.poll();
  }

  @Override
  public void close() {
    tail.close();
  }
}
