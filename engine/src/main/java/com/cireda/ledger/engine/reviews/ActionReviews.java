package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.ResolvedAction;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.ReviewItemsOrBuilder;
import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives an undermined action at most one open review under a member. */
public final class ActionReviews {
  private static final int MAX_UNINDEXED_ROW_COUNT = 16;

  private ActionReviews() {}

  /** Returns the prefix of the action's keys in {@link Table#ACTION_REVIEWS}. */
  public static byte[] encodePrefix(String memberId, ReviewItem item) {
    return encodePrefix(memberId, item.getActionTime(), item.getAction());
  }

  static byte[] encodePrefix(String memberId, long actionTime, DecidedAction action) {
    return Keys.append(Keys.encode(memberId, actionTime), action.getAction().getSequence());
  }

  /** Adds {@code items} to {@code row}, as updates where their action has an open review. */
  static void addItems(
      ReviewItems.Builder row,
      Collection<ReviewItem> items,
      RepeatedCorrections corrections,
      Catalog catalog,
      KeyValueReader reader,
      KeyValueWriter writer) {
    var addedActions = new HashSet<ByteString>();
    Supplier<ListMultimap<ByteString, ReviewItem>> unindexed =
        Suppliers.memoize(() ->
            readUnindexedReviews(
                read -> read.execute(reader),
                /* partition= */ 0,
                row.getMemberId(),
                items.stream().mapToLong(ReviewItem::getActionTime).min().orElseThrow(),
                catalog.getEnvironments().findStartTime(EngineFeature.INDEXED_ACTION_REVIEWS)));
    // Of two causes in one entry, the split counts.
    for (ReviewItem item :
        items.stream()
            .sorted(Comparator.comparing(other -> other.getCause() == ReviewItem.Cause.RETRACTION))
            .toList()) {
      if (!isUndermined(item)) {
        row.addItems(item);
        continue;
      }
      byte[] prefix = encodePrefix(row.getMemberId(), item);
      if (addedActions.add(ByteString.copyFrom(prefix))) {
        List<Row> causes =
            reader.scan(Table.ACTION_REVIEWS, prefix, Keys.append(prefix, Long.MAX_VALUE), 1, true);
        // An item that duplicated another member's review was resolved with it.
        long resolvedAt =
            catalog.getReviewIndex().findLastResolutionTime(item, row.getSystemTime() + 1);
        ReviewItem last = null;
        if (!causes.isEmpty() && ReviewIndex.decodeTime(causes.getFirst().key()) >= resolvedAt) {
          last = Messages.parseFirst(ReviewItem.parser(), causes);
        } else if (resolvedAt < row.getSystemTime()) {
          // The reader lacks this entry's own resolution, and would find that review open.
          last = findOpenReview(unindexed.get().get(ByteString.copyFrom(prefix)), reader);
        }
        if (last != null && corrections.isCovered(item, last)) {
          continue;
        }
        var seriesIds = new TreeSet<Long>();
        var reference = ReviewItem.newBuilder().setCause(item.getCause());
        if (last == null) {
          reference.setReviewId(ActionReviews.formatReviewId(row, row.getItemsCount()));
          row.addItems(item);
        } else {
          // The changed facts show a retraction, but only the cause shows a split.
          reference
              .setReviewId(last.getReviewId())
              .setCause(
                  last.getCause() == ReviewItem.Cause.SPLIT ? last.getCause() : item.getCause());
          row.addUpdates(item.toBuilder().setReviewId(last.getReviewId()));
          seriesIds.addAll(last.getSeriesIdsList());
        }
        for (long seriesId : corrections.listExhaustedSeriesIds(item)) {
          if (seriesIds.add(seriesId)) {
            corrections.putSeriesAction(
                seriesId, item, reference.getReviewId(), row.getSystemTime(), writer);
          }
        }
        writer.put(
            Table.ACTION_REVIEWS,
            Keys.append(prefix, row.getSystemTime()),
            reference.addAllSeriesIds(seriesIds).build().toByteArray());
      }
    }
  }

  /**
   * Reads the causes that were committed after the gateway checked a resolution. Apply raises them,
   * so no claim can void the resolution instead.
   */
  public static List<ReviewItems> readUnseenCauses(ResolvedAction resolved, KeyValueReader reader) {
    String memberId = resolved.getMemberId();
    byte[] prefix = resolved.getKeyPrefix().toByteArray();
    var unseen = new ArrayList<ReviewItems>();
    List<Row> causes =
        reader.scan(
            Table.ACTION_REVIEWS,
            Keys.getSuccessor(Keys.append(prefix, resolved.getSeenTime())),
            Keys.getPrefixEnd(prefix),
            Integer.MAX_VALUE,
            false);
    boolean isRepeat = causes.isEmpty();
    for (Row cause : isRepeat ? readRepeatedCause(resolved, reader) : causes) {
      byte[] key = Keys.append(Keys.encode(ReviewIndex.decodeTime(cause.key())), memberId);
      ReviewItems row = ReviewRows.parseRow(Objects.requireNonNull(reader.get(Table.REVIEWS, key)));
      for (ReviewItem item : Iterables.concat(row.getItemsList(), row.getUpdatesList())) {
        if (isUndermined(item) && Arrays.equals(encodePrefix(memberId, item), prefix)) {
          unseen.add(
              ReviewItems.newBuilder()
                  .setMemberId(memberId)
                  .addItems(
                      item.toBuilder()
                          .clearReviewId()
                          .setCause(isRepeat ? ReviewItem.Cause.RETRACTION : item.getCause()))
                  .build());
        }
      }
    }
    return unseen;
  }

  /** Returns the action's last stored cause if one of its series has an unseen correction. */
  private static List<Row> readRepeatedCause(ResolvedAction resolved, KeyValueReader reader) {
    byte[] prefix = resolved.getKeyPrefix().toByteArray();
    List<Row> last = reader.scan(Table.ACTION_REVIEWS, prefix, Keys.getPrefixEnd(prefix), 1, true);
    boolean hasUnseen =
        Messages.parseAll(ReviewItem.parser(), last).stream()
            .flatMap(cause -> cause.getSeriesIdsList().stream())
            .map(seriesId ->
                RepeatedCorrections.planLastRead(
                    0, resolved.getMemberId(), seriesId, resolved.getSeenTime(), Long.MAX_VALUE))
            .flatMap(read -> read.execute(reader).stream())
            .anyMatch(row -> ReviewIndex.decodeTime(row.key()) > resolved.getSeenTime());
    return hasUnseen ? last : List.of();
  }

  private static @Nullable ReviewItem findOpenReview(
      List<ReviewItem> references, KeyValueReader reader) {
    return references.stream()
        .filter(reference ->
            reader.get(Table.REVIEW_RESOLUTIONS, Keys.encode(reference.getReviewId())) == null)
        .findFirst()
        .orElse(null);
  }

  public static boolean isUndermined(ReviewItem item) {
    return item.getCause() == ReviewItem.Cause.SPLIT
        || item.getCause() == ReviewItem.Cause.RETRACTION;
  }

  /**
   * Finds by action the reviews that engine version 2 raised, newest first, through the member's
   * past states.
   */
  public static ListMultimap<ByteString, ReviewItem> readUnindexedReviews(
      Function<Read, List<Row>> reader,
      int partition,
      String memberId,
      long firstActionTime,
      long beforeTime) {
    ListMultimap<ByteString, ReviewItem> references = ArrayListMultimap.create();
    long time = beforeTime;
    for (int rowCount = 0;
        rowCount < MAX_UNINDEXED_ROW_COUNT && time > firstActionTime;
        rowCount++) {
      MemberEvent event =
          FlatEvent.parseFirst(
              reader.apply(
                  new Read.Scan(
                      partition,
                      Table.EVENTS,
                      Keys.encode(memberId),
                      Keys.encode(memberId, time),
                      1,
                      true)));
      time = event == null ? 0 : event.getState().getUnderminedAt();
      if (time <= firstActionTime) {
        break;
      }
      ReviewItems earlier =
          ReviewRows.parseRow(
              reader
                  .apply(
                      new Read.Get(
                          partition, Table.REVIEWS, Keys.append(Keys.encode(time), memberId)))
                  .getFirst()
                  .value());
      for (int index = 0; index < earlier.getItemsCount(); index++) {
        ReviewItem item = earlier.getItems(index);
        references.put(
            ByteString.copyFrom(encodePrefix(memberId, item)),
            ReviewItem.newBuilder()
                .setCause(item.getCause())
                .setReviewId(ActionReviews.formatReviewId(earlier, index))
                .build());
      }
    }
    return references;
  }

  /** Joins the system time in hex, the index within the row, and the member id in base64url. */
  public static String formatReviewId(ReviewItemsOrBuilder row, int index) {
    byte[] memberId = row.getMemberIdBytes().toByteArray();
    return Long.toHexString(row.getSystemTime())
        + '.'
        + index
        + '.'
        + Base64.getUrlEncoder().withoutPadding().encodeToString(memberId);
  }

  /** Cuts the texts of {@code action}, and drops the fields that the API does not define. */
  public static Action abridgeText(Action action) {
    return action.toBuilder()
        .setNote(UnknownRecordTable.truncateText(action.getNote()))
        .setOverrideReason(UnknownRecordTable.truncateText(action.getOverrideReason()))
        .clearExtraFields()
        .build();
  }
}
