package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.ActionSummary;
import com.cireda.ledger.model.ActionSummaryWrite;
import com.cireda.ledger.model.SummarizedTimes;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The rows of {@link Table#ACTION_SUMMARIES}. A member's summaries cover consecutive ranges of its
 * events, from the first. Their keys end in the system time of their own entry, so a read of an
 * earlier time does not see them. The tags and the hash are part of the storage format.
 */
public final class ActionSummaries {
  /** The mean size of a member's events with actions between two requests for a summary. */
  private static final int REQUEST_PERIOD_BYTES = 1 << 20;

  private static final String SUMMARY_TAG = "s";
  private static final String TIMES_TAG = "t";
  private static final String CITATION_TAG = "c";

  /** Bounds the rows of one summary. A collision only costs the read of a summary. */
  private static final int RECORD_HASH_COUNT = 1 << 16;

  private static final ScanLimit SUMMARY_BATCH = new ScanLimit(16, 256 << 10);

  private ActionSummaries() {}

  /** Whether an event with actions, of {@code byteCount} bytes, requests a summary. */
  public static boolean isSampled(byte[] memberKey, long systemTime, int byteCount) {
    return Keys.isSampled(Arrays.hashCode(memberKey), systemTime, byteCount, REQUEST_PERIOD_BYTES);
  }

  public static int hashRecord(RecordKey record) {
    return Keys.getSlot(
        (Keys.formatHolder(record.sourceId(), record.patientId()) + '\0' + record.recordId())
            .hashCode(),
        RECORD_HASH_COUNT);
  }

  /** Plans the read of the member's last summary that was written before {@code beforeTime}. */
  public static Read planLastRead(int partition, String memberId, long beforeTime) {
    return planScan(partition, memberId, beforeTime, ScanLimit.ofRows(1));
  }

  /** Returns the system time of the first event that no summary covers, given that read's rows. */
  public static long parseEndTime(List<Row> last) {
    return last.isEmpty() ? 0 : parseSummary(last.getFirst().value()).getEndTime();
  }

  /** Ignores a summary of a range that another node's entry has covered first. */
  public static void applyWrite(
      ActionSummaryWrite write, KeyValueReader reader, WriteContext context) {
    String memberId = write.getMemberId();
    if (write.getEndsRequest()) {
      context
          .writer()
          .delete(Table.LIST_INDEXES, ListIndex.encodeSummaryRequest(Keys.encode(memberId)));
    }
    if (!write.hasSummary()
        || write.getSummary().getStartTime()
            != parseEndTime(planLastRead(0, memberId, Long.MAX_VALUE).execute(reader))) {
      return;
    }
    long time = context.systemTime();
    putRow(Keys.encode(TIMES_TAG + memberId, time), write.getTimes().toByteArray(), context);
    putRow(
        Keys.encode(SUMMARY_TAG + memberId, time),
        write.getSummary().toBuilder().setSystemTime(time).build().toByteArray(),
        context);
    for (int hash : write.getRecordHashesList()) {
      putRow(Keys.append(Keys.encode(CITATION_TAG + memberId, hash), time), new byte[0], context);
    }
  }

  /** Iterates, newest first, over the summaries that were written before {@code beforeTime}. */
  static Iterable<ActionSummary> scanSummaries(
      KeyValueReader reader, String memberId, long beforeTime) {
    return RowScanner.parseRows(
        ActionSummary.parser(),
        RowScanner.scanRows(
            planScan(0, memberId, beforeTime, SUMMARY_BATCH), read -> read.execute(reader)));
  }

  /**
   * As {@link #scanSummaries}, but may omit those with no version that cites one of {@code
   * records}.
   */
  static Iterable<ActionSummary> scanCitingSummaries(
      KeyValueReader reader, String memberId, long beforeTime, Set<RecordKey> records) {
    var times = new TreeSet<Long>();
    for (int hash : records.stream().mapToInt(ActionSummaries::hashRecord).distinct().toArray()) {
      byte[] prefix = Keys.encode(CITATION_TAG + memberId, hash);
      for (Row row :
          RowScanner.scanRows(
              reader, Table.ACTION_SUMMARIES, prefix, Keys.append(prefix, beforeTime), false)) {
        times.add(
            Keys.decodeNumber(Arrays.copyOfRange(row.key(), prefix.length, row.key().length)));
      }
    }
    return Iterables.transform(
        times.descendingSet(), time -> parseSummary(readRow(reader, SUMMARY_TAG + memberId, time)));
  }

  static SummarizedTimes readTimes(KeyValueReader reader, String memberId, ActionSummary summary) {
    return Messages.parse(
        SummarizedTimes.parser(), readRow(reader, TIMES_TAG + memberId, summary.getSystemTime()));
  }

  private static Read.Scan planScan(
      int partition, String memberId, long beforeTime, ScanLimit limit) {
    byte[] prefix = Keys.encode(SUMMARY_TAG + memberId);
    return new Read.Scan(
        partition, Table.ACTION_SUMMARIES, prefix, Keys.append(prefix, beforeTime), limit, true);
  }

  private static ActionSummary parseSummary(byte[] value) {
    return Messages.parse(ActionSummary.parser(), value);
  }

  private static byte[] readRow(KeyValueReader reader, String id, long systemTime) {
    return Objects.requireNonNull(reader.get(Table.ACTION_SUMMARIES, Keys.encode(id, systemTime)));
  }

  private static void putRow(byte[] key, byte[] value, WriteContext context) {
    context.writer().put(Table.ACTION_SUMMARIES, key, value);
  }
}
