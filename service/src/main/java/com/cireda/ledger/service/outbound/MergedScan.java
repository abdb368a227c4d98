package com.cireda.ledger.service.outbound;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.primitives.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Merges the rows of all partitions in key order, and reads each once. One entry often fills a long
 * run of one partition, so a scan that restarted everywhere would mostly repeat its seeks. The rows
 * must be small, and each key must be a prefix, a system time and anything.
 */
final class MergedScan {
  private static final int FIRST_ROW_COUNT = 4;
  private static final int MAX_ROW_COUNT = 256;

  /** The rows of {@code table} whose keys start with {@code prefix}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Range(Table table, byte[] prefix) {
    static final Range FEED = new Range(Table.FEED, Keys.FIRST);

    static Range ofWorklist(int list) {
      return new Range(Table.WORKLIST, new byte[] {(byte) list});
    }
  }

  /** The rows of one prefix in one partition. */
  private static final class Run {
    final int partition;
    final Table table;
    final byte[] prefix;
    final Queue<Row> rows = new ArrayDeque<>();
    byte[] nextKey;
    int rowLimit = FIRST_ROW_COUNT / 2;
    boolean hasEnded;

    Run(int partition, Range range, byte[] start) {
      this.partition = partition;
      table = range.table();
      prefix = range.prefix();
      nextKey = Bytes.concat(prefix, start);
    }
  }

  private final Snapshot snapshot;
  private final List<Run> runs = new ArrayList<>();

  /** Has every run with rows. The others have ended, unless {@link #needsRead}. */
  private final Queue<Run> heap =
      new PriorityQueue<>((first, second) ->
          Arrays.compareUnsigned(first.rows.element().key(), second.rows.element().key()));

  private boolean needsRead;

  /**
   * Scans from {@code start} to the time of {@code snapshot}. Neither that nor a returned key has a
   * prefix.
   */
  MergedScan(Snapshot snapshot, List<Range> ranges, byte[] start) {
    this.snapshot = snapshot;
    needsRead = Arrays.compareUnsigned(start, Keys.encode(snapshot.asOf() + 1)) < 0;
    for (int partition = 0; partition < snapshot.catalog().getPartitionCount(); partition++) {
      for (Range range : ranges) {
        runs.add(new Run(partition, range, start));
      }
    }
  }

  static MergedScan ofFeed(Snapshot snapshot, byte[] start) {
    return new MergedScan(snapshot, List.of(Range.FEED), start);
  }

  boolean hasNext() {
    if (needsRead) {
      readRuns();
    }
    return !heap.isEmpty();
  }

  /** Returns fewer than {@code rowCount} rows only at the end. */
  List<Row> takeRows(int rowCount) {
    var taken = new ArrayList<Row>();
    while (taken.size() < rowCount && hasNext()) {
      Run run = heap.remove();
      taken.add(run.rows.remove());
      if (run.rows.isEmpty()) {
        needsRead = !run.hasEnded;
      } else {
        heap.add(run);
      }
    }
    return taken;
  }

  /** Also reads the runs that are half used, which saves their round trips. */
  private void readRuns() {
    needsRead = false;
    List<Run> due =
        runs.stream().filter(run -> !run.hasEnded && run.rows.size() <= run.rowLimit / 2).toList();
    var reads = new ArrayList<Read>();
    for (Run run : due) {
      run.rowLimit = Math.min(2 * run.rowLimit, MAX_ROW_COUNT);
      reads.add(
          new Read.Scan(
              run.partition,
              run.table,
              run.nextKey,
              Keys.append(run.prefix, snapshot.asOf() + 1),
              run.rowLimit,
              false));
    }
    Iterator<List<Row>> answers = snapshot.readRows(reads).iterator();
    for (Run run : due) {
      List<Row> rows = answers.next();
      boolean wasEmpty = run.rows.isEmpty();
      for (Row row : rows) {
        run.rows.add(
            new Row(
                Arrays.copyOfRange(row.key(), run.prefix.length, row.key().length), row.value()));
      }
      run.hasEnded = rows.size() < run.rowLimit;
      if (!rows.isEmpty()) {
        run.nextKey = Keys.getSuccessor(rows.getLast().key());
        if (wasEmpty) {
          heap.add(run);
        }
      }
    }
  }
}
