package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.model.ReviewResolution;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * An action that needs a person's attention: the clinician did act on a real patient.
 *
 * @param omittedCount earlier undermined actions that have no item of their own
 */
public record ReviewView(
    String reviewId,
    ReviewItem.Cause cause,
    long systemTime,
    ActionView action,
    long omittedCount,
    @Nullable ReviewResolution resolution) {
  public static ReviewView of(ReviewItems row, int index, @Nullable ReviewResolution resolution) {
    ReviewItem item = row.getItems(index);
    var action =
        new ActionView(
            row.getMemberId(),
            item.getDeviceId(),
            "",
            item.getActionTime(),
            item.getAction().getAction(),
            item.getAction().getVerdict());
    return new ReviewView(
        formatId(row, index),
        item.getCause(),
        row.getSystemTime(),
        action,
        item.getOmittedCount(),
        resolution);
  }

  /** Joins the system time in hex, the index within the row, and the member id in base64url. */
  public static String formatId(ReviewItems row, int index) {
    byte[] memberId = row.getMemberIdBytes().toByteArray();
    return Long.toHexString(row.getSystemTime())
        + '.'
        + index
        + '.'
        + Base64.getUrlEncoder().withoutPadding().encodeToString(memberId);
  }

  public ReviewView withAction(ActionView replacement) {
    return new ReviewView(reviewId, cause, systemTime, replacement, omittedCount, resolution);
  }
}
