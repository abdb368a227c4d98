package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.ReviewView;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives an undermined action at most one open review under a member. */
public final class ActionReviews {
  private ActionReviews() {}

  /** Returns the prefix of the action's keys in {@link Table#ACTION_REVIEWS}. */
  public static byte[] encodePrefix(String memberId, ReviewItem item) {
    return Keys.append(
        Keys.encode(memberId, item.getActionTime()), item.getAction().getAction().getSequence());
  }

  /** Adds {@code items} to {@code row}, as updates where their action has an open review. */
  static void addItems(
      ReviewItems.Builder row,
      Collection<ReviewItem> items,
      KeyValueReader reader,
      KeyValueWriter writer) {
    var addedActions = new HashSet<ByteString>();
    for (ReviewItem item : items) {
      if (!isUndermined(item)) {
        row.addItems(item);
        continue;
      }
      byte[] prefix = encodePrefix(row.getMemberId(), item);
      if (addedActions.add(ByteString.copyFrom(prefix))) {
        String reviewId = findOpenReviewId(prefix, reader);
        if (reviewId == null) {
          reviewId = ReviewView.formatId(row, row.getItemsCount());
          row.addItems(item);
        } else {
          row.addUpdates(item.toBuilder().setReviewId(reviewId));
        }
        writer.put(
            Table.ACTION_REVIEWS, Keys.append(prefix, row.getSystemTime()), Keys.encode(reviewId));
      }
    }
  }

  public static boolean isUndermined(ReviewItem item) {
    return item.getCause() == ReviewItem.Cause.SPLIT
        || item.getCause() == ReviewItem.Cause.RETRACTION;
  }

  private static @Nullable String findOpenReviewId(byte[] prefix, KeyValueReader reader) {
    List<Row> last =
        reader.scan(Table.ACTION_REVIEWS, prefix, Keys.append(prefix, Long.MAX_VALUE), 1, true);
    return last.isEmpty() || reader.get(Table.REVIEW_RESOLUTIONS, last.getFirst().value()) != null
        ? null
        : Keys.decodeId(last.getFirst().value());
  }
}
