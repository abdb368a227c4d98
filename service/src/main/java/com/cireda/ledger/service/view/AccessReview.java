package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.ReviewResolution;
import org.jspecify.annotations.Nullable;

/**
 * An unscheduled access beyond a device's usual use.
 *
 * @param accessCount the members that the device opened in the 24 hours up to this one
 */
public record AccessReview(
    String reviewId,
    long systemTime,
    Member member,
    String deviceId,
    String clinicianId,
    String reason,
    int accessCount,
    @Nullable ReviewResolution resolution)
    implements QueueItem {}
