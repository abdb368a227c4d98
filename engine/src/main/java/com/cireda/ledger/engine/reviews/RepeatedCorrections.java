package com.cireda.ledger.engine.reviews;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.AppliedAction;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the cost of a correction independent of the actions that its predecessors undermined, for
 * one member and one entry, from engine version 5.
 *
 * <p>A <i>series</i> is the corrections of one record that change its value, or that withdraw one
 * rule's recommendation. Each of them undermines every earlier action that cites the record, and
 * has one row in {@link Table#CORRECTION_SERIES}. An action stores only the first {@link
 * #MAX_STORED_CAUSE_COUNT} of them. The last of those names the series, from which readers take the
 * later causes of its open review, and adds the action to {@link Table#SERIES_ACTIONS}, from which
 * they take its notices and events. The newest action of a series stores every cause, so that each
 * correction has a key in the feed.
 */
public final class RepeatedCorrections {
  private static final int MAX_STORED_CAUSE_COUNT = 3;
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** The series id of the rows that record the member's resolutions. */
  private static final long RESOLUTIONS_ID = 0;

  /** A row of {@link Table#SERIES_ACTIONS}. */
  private record SeriesAction(ByteString key, long systemTime, ReviewItem item) {
    static final Comparator<SeriesAction> ORDER =
        Comparator.comparing(SeriesAction::key, KEY_ORDER)
            .thenComparingLong(SeriesAction::systemTime);

    static SeriesAction of(String memberId, Row row) {
      ReviewItem item = Messages.parse(ReviewItem.parser(), row.value());
      return new SeriesAction(
          encodeActionKey(memberId, item), ReviewIndex.decodeTime(row.key()), item);
    }
  }

  private final KeyValueReader reader;
  private final String memberId;

  /** For each series that the entry continues, the times of its last rows, newest first. */
  private final Map<Long, List<Long>> earlierTimesBySeries = new HashMap<>();

  private final SortedSet<Long> writtenSeriesIds = new TreeSet<>();
  private final SetMultimap<ByteString, Long> seriesIdsByAction = LinkedHashMultimap.create();
  private final Set<ByteString> newestActionKeys = new HashSet<>();

  RepeatedCorrections(KeyValueReader reader, String memberId) {
    this.reader = reader;
    this.memberId = memberId;
  }

  /** Plans a read of the last row of a series in {@code [fromTime, toTime)}. */
  public static Read planLastRead(
      int partition, String memberId, long seriesId, long fromTime, long toTime) {
    return planRead(partition, memberId, seriesId, fromTime, toTime, 1);
  }

  /**
   * Iterates over the updates that {@code row} gives through its series, oldest action first: one
   * for each action that has no stored cause in the row. Holds one batch of each series at a time.
   */
  public static Iterator<ReviewItem> iterateDerivedUpdates(
      ReviewItems row, int partition, Function<Read, List<Row>> executor) {
    if (row.getSeriesIdsCount() == 0) {
      return Collections.emptyIterator();
    }
    String memberId = row.getMemberId();
    Set<ByteString> storedActionKeys =
        Stream.concat(row.getItemsList().stream(), row.getUpdatesList().stream())
            .filter(ActionReviews::isUndermined)
            .map(item -> encodeActionKey(memberId, item))
            .collect(Collectors.toSet());
    List<Iterator<SeriesAction>> series =
        row.getSeriesIdsList().stream()
            .map(seriesId -> planActionRead(partition, memberId, seriesId, row.getSystemTime()))
            .map(scan ->
                FluentIterable.from(RowScanner.scanRows(scan, executor))
                    .transform(stored -> SeriesAction.of(memberId, stored))
                    .filter(action ->
                        action.systemTime() < row.getSystemTime()
                            && !storedActionKeys.contains(action.key()))
                    .iterator())
            .toList();
    PeekingIterator<SeriesAction> actions =
        Iterators.peekingIterator(Iterators.mergeSorted(series, SeriesAction.ORDER));
    return new AbstractIterator<>() {
      @Override
      protected @Nullable ReviewItem computeNext() {
        while (actions.hasNext()) {
          SeriesAction action = actions.next();
          // An action's last row has the id of its open review.
          if (!actions.hasNext() || !actions.peek().key().equals(action.key())) {
            return action.item();
          }
        }
        return endOfData();
      }
    };
  }

  /** Makes the member's next corrections examine every action, of which one has no open review. */
  public static void recordResolution(String memberId, long systemTime, KeyValueWriter writer) {
    putRow(memberId, RESOLUTIONS_ID, systemTime, writer);
  }

  /**
   * Continues the series of the replaced records. Returns the time before which every action that
   * they undermine has an open review that names them.
   */
  long addCorrections(Map<RecordKey, Boolean> isEquivalentByRecord, List<String> withdrawnRuleIds) {
    isEquivalentByRecord.forEach((record, isEquivalent) -> {
      if (!isEquivalent) {
        continueSeries(computeSeriesId(record, ""));
      }
      withdrawnRuleIds.forEach(ruleId -> continueSeries(computeSeriesId(record, ruleId)));
    });
    long resolvedAt = getTime(readLastTimes(RESOLUTIONS_ID), 0);
    return earlierTimesBySeries.values().stream()
        .mapToLong(times ->
            getTime(times, 0) <= resolvedAt ? 0 : getTime(times, MAX_STORED_CAUSE_COUNT - 1))
        .min()
        .orElse(0);
  }

  /** Notes which of the entry's series undermine {@code action}. */
  void addAction(AppliedAction action) {
    var actionKey =
        ByteString.copyFrom(
            ActionReviews.encodePrefix(memberId, action.getActionTime(), action.getAction()));
    for (RecordKey record : Lists.transform(action.getSupportingList(), RecordKey::of)) {
      for (String ruleId : List.of("", action.getRuleId())) {
        long seriesId = computeSeriesId(record, ruleId);
        if (earlierTimesBySeries.containsKey(seriesId)) {
          seriesIdsByAction.put(actionKey, seriesId);
          writtenSeriesIds.add(seriesId);
        }
      }
    }
  }

  /** Lists the entry's series that can have actions in {@link Table#SERIES_ACTIONS}. */
  List<Long> listRepeatedSeriesIds() {
    return writtenSeriesIds.stream()
        .filter(seriesId ->
            earlierTimesBySeries.getOrDefault(seriesId, List.of()).size() == MAX_STORED_CAUSE_COUNT)
        .toList();
  }

  /**
   * Returns an item for the newest action of each series that would otherwise cover it, and makes
   * it store this cause. Follows every {@link #addAction}.
   */
  List<ReviewItem> selectNewestItems() {
    var items = new ArrayList<ReviewItem>();
    for (long seriesId : listRepeatedSeriesIds()) {
      byte[] prefix = Keys.encode(memberId, seriesId);
      for (ReviewItem item :
          Messages.parseAll(
              ReviewItem.parser(),
              reader.scan(Table.SERIES_ACTIONS, prefix, Keys.getPrefixEnd(prefix), 1, true))) {
        ByteString actionKey = encodeActionKey(memberId, item);
        if (seriesIdsByAction.entries().stream()
            .filter(entry -> entry.getValue() == seriesId)
            .allMatch(entry -> KEY_ORDER.compare(entry.getKey(), actionKey) <= 0)) {
          newestActionKeys.add(actionKey);
          items.add(item.toBuilder().clearReviewId().build());
        }
      }
    }
    return items;
  }

  /**
   * Makes the later corrections of the series give a notice and an event for the action of {@code
   * item}.
   */
  void putSeriesAction(
      long seriesId, ReviewItem item, String reviewId, long systemTime, KeyValueWriter writer) {
    byte[] key = Keys.append(Keys.encode(memberId, seriesId), item.getActionTime());
    writer.put(
        Table.SERIES_ACTIONS,
        Keys.append(Keys.append(key, item.getAction().getAction().getSequence()), systemTime),
        item.toBuilder()
            .setCause(ReviewItem.Cause.RETRACTION)
            .setReviewId(reviewId)
            .clearOmittedCount()
            .build()
            .toByteArray());
  }

  /** Whether the open review with {@code lastCause} shows {@code item} through its series. */
  boolean isCovered(ReviewItem item, ReviewItem lastCause) {
    Set<Long> seriesIds = getSeriesIds(item);
    return item.getCause() == ReviewItem.Cause.RETRACTION
        && item.getOmittedCount() == 0
        && !seriesIds.isEmpty()
        && !newestActionKeys.contains(encodeActionKey(memberId, item))
        && lastCause.getSeriesIdsList().containsAll(seriesIds);
  }

  /** Lists the series of which the action of {@code item} stores no cause after this one. */
  List<Long> listExhaustedSeriesIds(ReviewItem item) {
    return getSeriesIds(item).stream()
        .filter(seriesId ->
            item.getActionTime()
                < getTime(
                    earlierTimesBySeries.getOrDefault(seriesId, List.of()),
                    MAX_STORED_CAUSE_COUNT - 2))
        .toList();
  }

  boolean isEmpty() {
    return writtenSeriesIds.isEmpty();
  }

  void writeRows(long systemTime, KeyValueWriter writer) {
    writtenSeriesIds.forEach(seriesId -> putRow(memberId, seriesId, systemTime, writer));
  }

  private Set<Long> getSeriesIds(ReviewItem item) {
    return seriesIdsByAction.get(encodeActionKey(memberId, item));
  }

  private static ByteString encodeActionKey(String memberId, ReviewItem item) {
    return ByteString.copyFrom(ActionReviews.encodePrefix(memberId, item));
  }

  private void continueSeries(long seriesId) {
    if (!earlierTimesBySeries.computeIfAbsent(seriesId, this::readLastTimes).isEmpty()) {
      writtenSeriesIds.add(seriesId);
    }
  }

  private List<Long> readLastTimes(long seriesId) {
    List<Row> rows =
        planRead(0, memberId, seriesId, 0, Long.MAX_VALUE, MAX_STORED_CAUSE_COUNT).execute(reader);
    return rows.stream().map(row -> ReviewIndex.decodeTime(row.key())).toList();
  }

  private static long getTime(List<Long> times, int index) {
    return index < times.size() ? times.get(index) : 0;
  }

  private static Read planRead(
      int partition, String memberId, long seriesId, long fromTime, long toTime, int rowCount) {
    byte[] prefix = Keys.encode(memberId, seriesId);
    return new Read.Scan(
        partition,
        Table.CORRECTION_SERIES,
        Keys.append(prefix, fromTime),
        Keys.append(prefix, toTime),
        rowCount,
        true);
  }

  private static Read.Scan planActionRead(
      int partition, String memberId, long seriesId, long beforeActionTime) {
    byte[] prefix = Keys.encode(memberId, seriesId);
    return new Read.Scan(
        partition,
        Table.SERIES_ACTIONS,
        prefix,
        Keys.append(prefix, beforeActionTime),
        ScanLimit.BATCH,
        false);
  }

  private static void putRow(
      String memberId, long seriesId, long systemTime, KeyValueWriter writer) {
    byte[] key = Keys.append(Keys.encode(memberId, seriesId), systemTime);
    writer.put(Table.CORRECTION_SERIES, key, new byte[0]);
  }

  /** {@code ruleId} is empty for changes of the value. The id is odd. Part of the format. */
  private static long computeSeriesId(RecordKey record, String ruleId) {
    String name =
        String.join("\0", record.sourceId(), record.patientId(), record.recordId(), ruleId);
    return Hashing.sha256().hashString(name, UTF_8).asLong() | 1;
  }
}
