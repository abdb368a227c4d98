package com.cireda.ledger.service.paging;

import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a member's events that have actions. {@link ListIndex#ACTIONS_BY_MEMBER} has at least the
 * first event of each run of consecutive ones.
 */
record ActionRuns(Snapshot snapshot, String memberId) {
  /** Covers the uploads of a connected visit. A longer run takes a further round trip. */
  private static final ScanLimit FIRST_SCAN_LIMIT = new ScanLimit(8, 16 << 10);

  /** Iterates oldest first over the stored rows in {@code range}. */
  Iterator<Row> iterateEvents(TimeRange range, ReadAhead readAhead) {
    long untilTime = Math.min(range.until(), snapshot.asOf());
    if (range.since() > untilTime) {
      return Collections.emptyIterator();
    }
    Iterator<Row> indexRows =
        Pager.ofAllPartitions(
                snapshot, Table.LIST_INDEXES, ListIndex.ACTIONS_BY_MEMBER.encodePrefix(memberId))
            .restrictTo(memberId)
            .iterateRows(new TimeRange(range.since() + 1, untilTime, false));
    // The range can start within a run.
    PeekingIterator<Long> startTimes =
        Iterators.peekingIterator(
            Iterators.concat(
                Iterators.singletonIterator(range.since()),
                Iterators.transform(indexRows, row -> ReviewIndex.decodeTime(row.key()))));
    Iterator<TimeRange> runs =
        Iterators.transform(
            startTimes,
            startTime ->
                new TimeRange(
                    startTime, startTimes.hasNext() ? startTimes.peek() - 1 : untilTime, false));
    return Iterators.concat(Iterators.transform(readAhead.partitionItems(runs), this::readRuns));
  }

  private Iterator<Row> readRuns(List<TimeRange> runs) {
    Iterator<List<Row>> answers = snapshot.streamRows(Lists.transform(runs, this::planFirstScan));
    return Iterators.concat(
        Iterators.transform(runs.iterator(), run -> continueRun(run, answers.next())));
  }

  private Read planFirstScan(TimeRange run) {
    return new Read.Scan(
        snapshot.catalog().getPartition(memberId),
        Table.EVENTS,
        Keys.encode(memberId, run.since()),
        Keys.encode(memberId, run.until() + 1),
        FIRST_SCAN_LIMIT,
        false);
  }

  private Iterator<Row> continueRun(TimeRange run, List<Row> firstRows) {
    Iterator<Row> rows =
        !FIRST_SCAN_LIMIT.isReachedBy(firstRows)
            ? firstRows.iterator()
            : Iterators.concat(
                firstRows.iterator(),
                Pager.ofEvents(snapshot, memberId)
                    .iterateRows(
                        new TimeRange(
                            ReviewIndex.decodeTime(firstRows.getLast().key()) + 1,
                            run.until(),
                            false)));
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Row computeNext() {
        Row row = Iterators.getNext(rows, null);
        return row != null && FlatEvent.of(row.value()).hasVerdicts() ? row : endOfData();
      }
    };
  }
}
