package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.DeviceNotices;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.service.reviews.StoredReview;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.ReviewIds;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ReviewView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Finds the unread notices of a sync's clinician. The members of the sync report an undermined
 * action at once; {@code ReviewIndexer} reports every member a moment later, so a notice can
 * repeat.
 */
final class NoticeReader {
  private static final int MAX_NOTICE_COUNT = 500;
  private static final int MAX_REFERENCE_COUNT = 50_000;
  private static final Comparator<DeviceNotices.Reference> NEWEST_ROW_FIRST =
      Comparator.comparingLong(DeviceNotices.Reference::getSystemTime)
          .reversed()
          .thenComparing(DeviceNotices.Reference::getMemberId);

  /**
   * Before engine version 4, rows were indexed only by device, and no notice was marked as read.
   */
  private static final long UNMARKED_MAX_AGE_MICROS = TimeUnit.DAYS.toMicros(30);

  private final Snapshot snapshot;
  private final String deviceId;
  private final String clinicianId;
  private final boolean followsClinician;
  private final long afterTime;
  private final long deviceAfterTime;
  private final boolean mayHaveIndexedRows;
  private final List<DeviceNotices.Reference> references = new ArrayList<>();

  NoticeReader(
      Snapshot snapshot, String deviceId, String clinicianId, SyncService.Request request) {
    this.snapshot = snapshot;
    this.deviceId = deviceId;
    this.clinicianId = clinicianId;
    followsClinician = request.inbox().followsClinician();
    // A lost time does not tell where its history forked, which can precede the backup.
    afterTime = snapshot.isLost(request.noticesAfter()) ? 0 : request.noticesAfter();
    ReviewIndex index = snapshot.catalog().getReviewIndex();
    long asOf = snapshot.asOf();
    deviceAfterTime =
        followsClinician ? Math.max(afterTime, asOf - UNMARKED_MAX_AGE_MICROS) : afterTime;
    mayHaveIndexedRows =
        index.getDeviceNotices().mayHaveReferences(deviceId, deviceAfterTime, asOf)
            || (followsClinician
                && index.getClinicianNotices().mayHaveReferences(clinicianId, afterTime, asOf));
  }

  private List<DeviceNotices.Reference> readIndexedRows() {
    ReviewIndex index = snapshot.catalog().getReviewIndex();
    long asOf = snapshot.asOf();
    var indexed =
        new ArrayList<>(
            index
                .getDeviceNotices()
                .listReferences(deviceId, deviceAfterTime, asOf, MAX_REFERENCE_COUNT));
    if (followsClinician) {
      indexed.addAll(
          index
              .getClinicianNotices()
              .listReferences(clinicianId, afterTime, asOf, MAX_REFERENCE_COUNT));
    }
    return indexed;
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
    return mayHaveIndexedRows || !references.isEmpty();
  }

  /**
   * Returns the newest notices, oldest first. Those that exceed one reply are indexed again after
   * this sync's system time, where the next sync finds them.
   */
  List<ReviewView> readNotices() {
    references.addAll(0, readIndexedRows());
    references.sort(Comparator.comparingInt(DeviceNotices.Reference::getDeliveredCount));
    // Of several references to one row, this keeps the first.
    var remaining = new TreeSet<>(NEWEST_ROW_FIRST);
    remaining.addAll(references);
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            remaining.stream()
                .map(reference ->
                    ReviewIds.planRowRead(
                        snapshot, reference.getMemberId(), reference.getSystemTime()))
                .toList());
    var notices = new ArrayList<ReviewView>();
    while (!remaining.isEmpty() && notices.size() < MAX_NOTICE_COUNT) {
      DeviceNotices.Reference reference = remaining.removeFirst();
      List<ReviewView> ofRow = listNotices(answers.next());
      int endIndex = reference.getDeliveredCount();
      for (; endIndex < ofRow.size() && notices.size() < MAX_NOTICE_COUNT; endIndex++) {
        if (!isRead(ofRow.get(endIndex))) {
          notices.add(ofRow.get(endIndex));
        }
      }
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

  /** Returns each device's findings and last action on each version, with its text abridged. */
  private List<ReviewView> listNotices(List<Row> answer) {
    record Subject(
        String deviceId, VersionId versionId, boolean isUndermined, long findingSequence) {}
    var lastBySubject = new LinkedHashMap<Subject, ReviewView>();
    for (ReviewItems row : ReviewRows.parseRows(answer)) {
      StoredReview.streamActionReviews(snapshot, row)
          .filter(this::isOwnNotice)
          .map(view -> view.withAction(view.action().withAbridgedText()))
          .sorted(Comparator.comparingLong(view -> view.action().action().getSequence()))
          .forEach(view ->
              lastBySubject.put(
                  new Subject(
                      view.action().deviceId(),
                      view.action().getCitedVersionId(),
                      view.isUndermined(),
                      view.action().action().hasObservation()
                          ? view.action().action().getSequence()
                          : 0),
                  view));
    }
    return List.copyOf(lastBySubject.values());
  }

  private boolean isOwnNotice(ReviewView view) {
    return view.action().clinicianId().equals(clinicianId)
        && (followsClinician || (view.isUndermined() && view.action().deviceId().equals(deviceId)));
  }

  private boolean isRead(ReviewView view) {
    return snapshot.catalog().getReviewIndex().isRead(view.toReadNotice());
  }
}
