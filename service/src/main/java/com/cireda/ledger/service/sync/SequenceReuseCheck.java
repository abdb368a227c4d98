package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.service.devices.SavedActions;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ActionView;
import java.util.Optional;

/**
 * A client that states no {@code lastVerdictTime} detects the actions that a restore lost by the
 * device's cursor alone. Once another installation has used their sequences it no longer can, and
 * the ledger cannot tell the two apart. That opens one review per device and restore.
 */
record SequenceReuseCheck(
    String deviceId, SyncService.Request request, LostIntervals.Interval lost) {
  /**
   * Returns a check if the request may come from an installation that predates the last restore.
   */
  static Optional<SequenceReuseCheck> findCheck(
      Snapshot snapshot, String deviceId, SyncService.Request request) {
    if (request.lastVerdictTime() != 0) {
      return Optional.empty();
    }
    return snapshot
        .catalog()
        .getLostIntervals()
        .findLastInterval(snapshot.asOf())
        .map(lost -> new SequenceReuseCheck(deviceId, request, lost))
        .filter(check -> check.mayPredateRestore(snapshot) && !check.hasReview(snapshot));
  }

  /** Reviews the first action after the restore, if a sync before {@code synced} saved it. */
  void raiseReview(Cluster cluster, Snapshot synced) {
    long backupCursor = new SavedActions(synced.rewindTo(lost.backupTime()), deviceId).readCursor();
    if (!request.actions().isEmpty()
        && request.actions().getFirst().getSequence() <= backupCursor + 1) {
      return;
    }
    ActionView first =
        new SavedActions(synced.rewindTo(synced.asOf() - 1), deviceId)
            .findFirstAfter(backupCursor, lost.restoreTime());
    if (first != null) {
      var _ =
          new Transactions(cluster, getRequestId())
              .commitPlan(
                  Principal.ROOT,
                  snapshot -> planReview(snapshot, ReviewItem.Cause.SEQUENCE_REUSE, first));
    }
  }

  /** Plans the review of an action that is already saved. */
  static Proposal planReview(Snapshot snapshot, ReviewItem.Cause cause, ActionView action) {
    var proposal = new Proposal();
    proposal
        .editSlice(snapshot.catalog().getPartition(action.eventMemberId()))
        .getAccessReviewBuilder()
        .setMemberId(action.eventMemberId())
        .addItemsBuilder()
        .setCause(cause)
        .setDeviceId(action.deviceId())
        .setActionTime(action.systemTime())
        .setAction(
            DecidedAction.newBuilder().setAction(action.action()).setVerdict(action.verdict()));
    return proposal;
  }

  private boolean mayPredateRestore(Snapshot snapshot) {
    return request.noticesAfter() == Long.MAX_VALUE
        ? !snapshot.getAssignments(deviceId).getClinicianId(lost.backupTime()).isEmpty()
        : request.noticesAfter() < lost.restoreTime();
  }

  private boolean hasReview(Snapshot snapshot) {
    return snapshot
        .catalog()
        .getAppliedRequests()
        .findSystemTime(getRequestId(), snapshot.asOf())
        .isPresent();
  }

  private String getRequestId() {
    return "sequence-reuse/" + lost.restoreTime() + "/" + deviceId;
  }
}
