package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.reviews.ActionReviews;
import com.cireda.ledger.model.ReadNotice;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.ReviewResolution;
import org.jspecify.annotations.Nullable;

/**
 * An action that needs a person's attention: the clinician did act on a real patient.
 *
 * @param updatedAt the system time of its latest cause
 * @param omittedCount earlier undermined actions that have no item of their own
 */
public record ReviewView(
    String reviewId,
    ReviewItem.Cause cause,
    long systemTime,
    long updatedAt,
    ActionView action,
    long omittedCount,
    @Nullable ReviewResolution resolution) {
  public static ReviewView of(ReviewItems row, int index, @Nullable ReviewResolution resolution) {
    return of(row, row.getItems(index), formatId(row, index), resolution);
  }

  public static ReviewView ofUpdate(ReviewItems row, ReviewItem update) {
    return of(row, update, update.getReviewId(), null);
  }

  private static ReviewView of(
      ReviewItems row, ReviewItem item, String reviewId, @Nullable ReviewResolution resolution) {
    var action =
        new ActionView(
            row.getMemberId(),
            item.getDeviceId(),
            "",
            item.getActionTime(),
            item.getAction().getAction(),
            item.getAction().getVerdict());
    return new ReviewView(
        reviewId,
        item.getCause(),
        row.getSystemTime(),
        row.getSystemTime(),
        action,
        item.getOmittedCount(),
        resolution);
  }

  /** Whether the action was applied, and its evidence or identity changed later. */
  public boolean isUndermined() {
    return cause == ReviewItem.Cause.SPLIT || cause == ReviewItem.Cause.RETRACTION;
  }

  public ReviewView withAction(ActionView replacement) {
    return new ReviewView(
        reviewId, cause, systemTime, updatedAt, replacement, omittedCount, resolution);
  }

  /** Applies the latest cause. The id then ends in its {@code time}, and so names what was read. */
  public ReviewView withUpdate(ReviewItem.Cause newCause, long time) {
    String newId = time == systemTime ? reviewId : reviewId + '.' + Long.toHexString(time);
    return new ReviewView(newId, newCause, systemTime, time, action, omittedCount, resolution);
  }

  public static String formatId(ReviewItems row, int index) {
    return ActionReviews.formatReviewId(row, index);
  }

  /** Returns the mark with which the action's clinician confirms reading this as a notice. */
  public ReadNotice toReadNotice() {
    return ReadNotice.newBuilder()
        .setClinicianId(action.clinicianId())
        .setDeviceId(action.deviceId())
        .setSequence(action.action().getSequence())
        .setSystemTime(systemTime)
        .build();
  }
}
