package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.DeviceNotices;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.partition.ActionReviews;
import com.cireda.ledger.core.partition.FlatState;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.view.ReviewView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a device's actions that were undermined after {@code afterTime}. The members of a sync say
 * so at once; {@link ReviewIndexer} reports every member a moment later, so a notice can repeat.
 */
final class NoticeReader {
  private static final int MAX_NOTICE_COUNT = 500;
  private static final int MAX_REFERENCE_COUNT = 50_000;
  private static final Comparator<DeviceNotices.Reference> NEWEST_ROW_FIRST =
      Comparator.comparingLong(DeviceNotices.Reference::getSystemTime)
          .reversed()
          .thenComparing(DeviceNotices.Reference::getMemberId);

  private final Snapshot snapshot;
  private final String deviceId;
  private final long afterTime;
  private final List<DeviceNotices.Reference> references;

  NoticeReader(Snapshot snapshot, String deviceId, long afterTime) {
    this.snapshot = snapshot;
    this.deviceId = deviceId;
    this.afterTime = afterTime;
    references =
        new ArrayList<>(
            snapshot
                .catalog()
                .getReviewIndex()
                .listReferences(deviceId, afterTime, snapshot.asOf(), MAX_REFERENCE_COUNT));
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

  /**
   * Returns the newest notices, oldest first. Those that exceed one reply are indexed again after
   * this sync's system time, where the next sync finds them.
   */
  List<ReviewView> readNotices() {
    references.sort(Comparator.comparingInt(DeviceNotices.Reference::getDeliveredCount));
    // Of several references to one row, this keeps the first.
    var remaining = new TreeSet<>(NEWEST_ROW_FIRST);
    remaining.addAll(references);
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            remaining.stream()
                .map(reference ->
                    StoredReview.planRowRead(
                        snapshot, reference.getMemberId(), reference.getSystemTime()))
                .toList());
    var notices = new ArrayList<ReviewView>();
    while (!remaining.isEmpty() && notices.size() < MAX_NOTICE_COUNT) {
      DeviceNotices.Reference reference = remaining.removeFirst();
      List<ReviewView> ofRow = listNotices(answers.next());
      int endIndex =
          Math.min(ofRow.size(), reference.getDeliveredCount() + MAX_NOTICE_COUNT - notices.size());
      notices.addAll(ofRow.subList(reference.getDeliveredCount(), endIndex));
      if (endIndex < ofRow.size()) {
        remaining.add(reference.toBuilder().setDeliveredCount(endIndex).build());
      }
    }
    if (!remaining.isEmpty()) {
      var proposal = new Proposal();
      proposal
          .editCatalog()
          .getNoticeBatchBuilder()
          .addDevicesBuilder()
          .setDeviceId(deviceId)
          .addAllReferences(remaining);
      var _ = snapshot.cluster().commitUnconditional(proposal);
    }
    notices.sort(Comparator.comparingLong(ReviewView::systemTime));
    return notices;
  }

  /** Returns the device's last action on each undermined version, with its text abridged. */
  private List<ReviewView> listNotices(List<Row> answer) {
    var lastByVersion = new LinkedHashMap<VersionId, ReviewView>();
    for (ReviewItems row : Messages.parseAll(ReviewItems.parser(), answer)) {
      Stream.concat(
              IntStream.range(0, row.getItemsCount())
                  .filter(index -> isOwnNotice(row.getItems(index)))
                  .mapToObj(index -> ReviewView.of(row, index, null)),
              row.getUpdatesList().stream()
                  .filter(this::isOwnNotice)
                  .map(update -> ReviewView.ofUpdate(row, update)))
          .sorted(Comparator.comparingLong(view -> view.action().action().getSequence()))
          .forEach(view ->
              lastByVersion.put(
                  view.action().getCitedVersionId(),
                  view.withAction(view.action().withAbridgedText())));
    }
    return List.copyOf(lastByVersion.values());
  }

  private boolean isOwnNotice(ReviewItem item) {
    return ActionReviews.isUndermined(item) && item.getDeviceId().equals(deviceId);
  }
}
