package com.cireda.ledger.log;

import java.time.Duration;
import java.util.List;

/**
 * A cursor over committed entries, for one thread. It delivers every index once and in order, with
 * no gaps, so entries without slices report progress. It buffers a bounded number of bytes.
 */
public interface LogTail extends AutoCloseable {
  /**
   * Returns the next entries as soon as there is one, or an empty list after {@code timeout}. An
   * unreachable voter is not an error: the tail continues from another.
   *
   * @throws LogTruncatedException if no voter retains the next index
   * @throws LogForkedException if the log has lost the entry before the next index
   */
  List<CommittedEntry> poll(Duration timeout) throws InterruptedException, LogTruncatedException;

  @Override
  void close();
}
