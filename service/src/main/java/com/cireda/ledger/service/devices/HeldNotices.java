package com.cireda.ledger.service.devices;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.reviews.ReviewRows;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.ReadNotice;
import com.cireda.ledger.service.reviews.StoredReview;
import com.cireda.ledger.service.transaction.ReviewIds;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.Streams;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the members of the notices that a device may hold. A notice follows its clinician to every
 * device until it is read, and then stays on those that have it.
 */
record HeldNotices(Snapshot snapshot, Assignments assignments) {
  /** From a clinician's first assignment to the device until their last possible sync. */
  private record Period(long startTime, long endTime) {}

  Set<String> listMemberIds(long lastSyncTime) {
    var memberIds = new TreeSet<String>();
    collectPeriods(lastSyncTime)
        .forEach((clinicianId, period) ->
            streamNotices(clinicianId, period.endTime())
                .filter(notice -> !wasReadBefore(notice.toReadNotice(), period.startTime()))
                .forEach(notice -> memberIds.add(notice.action().getMemberId())));
    return memberIds;
  }

  private Map<String, Period> collectPeriods(long lastSyncTime) {
    var periods = new LinkedHashMap<String, Period>();
    long endTime = lastSyncTime;
    for (Assignments.Assignment assignment : assignments.history().reversed()) {
      if (assignment.systemTime() <= lastSyncTime) {
        periods.merge(
            assignment.credential().getClinicianId(),
            new Period(assignment.systemTime(), endTime),
            (later, earlier) -> new Period(earlier.startTime(), later.endTime()));
        endTime = assignment.systemTime();
      }
    }
    return periods;
  }

  private Stream<ReviewView> streamNotices(String clinicianId, long endTime) {
    Iterator<List<Row>> answers =
        snapshot.streamRows(
            getIndex()
                .getClinicianNotices()
                .listReferences(clinicianId, 0, snapshot.asOf(), Integer.MAX_VALUE)
                .stream()
                .filter(reference -> reference.getSystemTime() <= endTime)
                .map(reference ->
                    ReviewIds.planRowRead(
                        snapshot, reference.getMemberId(), reference.getSystemTime()))
                .toList());
    return Streams.stream(answers)
        .flatMap(answer -> ReviewRows.parseRows(answer).stream())
        .flatMap(row -> StoredReview.streamActionReviews(snapshot, row))
        .filter(notice -> notice.action().clinicianId().equals(clinicianId));
  }

  /** A mark without a time precedes the upgrade that began to record them. */
  private boolean wasReadBefore(ReadNotice notice, long systemTime) {
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.NOTICE_READ_TIMES);
    return getIndex().isRead(notice)
        && getIndex().findReadTime(notice).orElse(upgradeTime) < systemTime;
  }

  private ReviewIndex getIndex() {
    return snapshot.catalog().getReviewIndex();
  }
}
