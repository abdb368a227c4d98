package com.cireda.ledger.engine.storage;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.protobuf.Parser;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Iterates over a key range of any size, and holds one batch of its rows at a time. */
public final class RowScanner extends AbstractIterator<Row> {
  private final Function<Read, List<Row>> executor;
  private Read.@Nullable Scan nextScan;
  private Iterator<Row> batch = Collections.emptyIterator();

  private RowScanner(Read.Scan scan, Function<Read, List<Row>> executor) {
    this.executor = executor;
    nextScan = scan;
  }

  /** Repeats {@code scan}, whose limit is the batch size, until the end of its range. */
  public static Iterable<Row> scanRows(Read.Scan scan, Function<Read, List<Row>> executor) {
    return () -> new RowScanner(scan, executor);
  }

  public static Iterable<Row> scanRows(
      KeyValueReader reader, Table table, byte[] from, byte[] to, boolean reverse) {
    return scanRows(
        new Read.Scan(0, table, from, to, ScanLimit.BATCH, reverse), read -> read.execute(reader));
  }

  public static <T> Iterable<T> parseRows(Parser<T> parser, Iterable<Row> rows) {
    return Iterables.transform(rows, row -> Messages.parse(parser, row.value()));
  }

  @Override
  protected @Nullable Row computeNext() {
    if (!batch.hasNext() && nextScan != null) {
      List<Row> rows = executor.apply(nextScan);
      batch = rows.iterator();
      nextScan =
          nextScan.limit().isReachedBy(rows) ? resumeAfter(nextScan, rows.getLast().key()) : null;
    }
    return batch.hasNext() ? batch.next() : endOfData();
  }

  private static Read.Scan resumeAfter(Read.Scan scan, byte[] key) {
    return new Read.Scan(
        scan.partition(),
        scan.table(),
        scan.reverse() ? scan.from() : Keys.getSuccessor(key),
        scan.reverse() ? key : scan.to(),
        scan.limit(),
        scan.reverse());
  }
}
