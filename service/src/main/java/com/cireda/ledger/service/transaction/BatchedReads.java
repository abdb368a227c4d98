package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.List;

/**
 * Answers any number of single-row reads in order, and holds a bounded batch or one row at a time.
 */
final class BatchedReads {
  private static final int BATCH_READ_COUNT = 128;
  private static final int BATCH_BYTES = 2 << 20;

  private BatchedReads() {}

  static Iterator<List<Row>> streamRows(Snapshot snapshot, List<? extends Read> reads) {
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(reads, BATCH_READ_COUNT).iterator(),
            batch -> readBatch(snapshot, batch)));
  }

  /** A row that exceeds its share of the batch is read again when the iterator reaches it. */
  private static Iterator<List<Row>> readBatch(Snapshot snapshot, List<? extends Read> batch) {
    int maxValueBytes = BATCH_BYTES / batch.size();
    Iterator<List<Row>> answers =
        snapshot
            .readRows(batch.stream().map(read -> new Read.Truncated(read, maxValueBytes)).toList())
            .iterator();
    return Iterators.transform(
        batch.iterator(),
        read -> {
          List<Row> rows = answers.next();
          return Row.countValueBytes(rows) < maxValueBytes
              ? rows
              : snapshot.cluster().readLargeRows(snapshot.index(), read);
        });
  }
}
