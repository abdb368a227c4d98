package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.DeviceNotices;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.partition.FlatState;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.view.ReviewView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds a device's actions that were undermined after {@code afterTime}. The members of a sync say
 * so at once; {@link ReviewIndexer} reports every member a moment later, so a notice can repeat.
 */
final class NoticeReader {
  private static final int MAX_NOTICE_COUNT = 500;

  private final Snapshot snapshot;
  private final String deviceId;
  private final long afterTime;
  private final Set<DeviceNotices.Reference> references;

  NoticeReader(Snapshot snapshot, String deviceId, long afterTime) {
    this.snapshot = snapshot;
    this.deviceId = deviceId;
    this.afterTime = afterTime;
    references =
        new LinkedHashSet<>(
            snapshot
                .catalog()
                .getReviewIndex()
                .listReferences(deviceId, afterTime, snapshot.asOf(), MAX_NOTICE_COUNT));
  }

  static boolean isUndermined(ReviewItem item) {
    return item.getCause() == ReviewItem.Cause.SPLIT
        || item.getCause() == ReviewItem.Cause.RETRACTION;
  }

  void addMember(String memberId, FlatState state) {
    if (state.getUnderminedAt() > Math.max(afterTime, 0)) {
      references.add(
          DeviceNotices.Reference.newBuilder()
              .setMemberId(memberId)
              .setSystemTime(state.getUnderminedAt())
              .build());
    }
  }

  boolean needsReads() {
    return !references.isEmpty();
  }

  /** Returns the device's last action on each undermined version. Without any, reads nothing. */
  List<ReviewView> readNotices() {
    List<Read.Get> reads =
        references.stream()
            .map(reference ->
                StoredReview.planRowRead(
                    snapshot, reference.getMemberId(), reference.getSystemTime()))
            .toList();
    var notices = new ArrayList<ReviewView>();
    for (List<Row> rows : snapshot.readRows(reads)) {
      var lastByVersion = new LinkedHashMap<VersionId, ReviewView>();
      for (ReviewItems row : Messages.parseAll(ReviewItems.parser(), rows)) {
        for (int i = 0; i < row.getItemsCount(); i++) {
          if (isUndermined(row.getItems(i)) && row.getItems(i).getDeviceId().equals(deviceId)) {
            ReviewView view = ReviewView.of(row, i, null);
            lastByVersion.put(view.action().getCitedVersionId(), view);
          }
        }
      }
      notices.addAll(lastByVersion.values());
    }
    notices.sort(Comparator.comparingLong(ReviewView::systemTime));
    return notices.subList(Math.max(0, notices.size() - MAX_NOTICE_COUNT), notices.size());
  }
}
