package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.ReviewResolution;
import org.jspecify.annotations.Nullable;

/** A retraction, merge or split did not examine the member's oldest actions. */
public record IncompleteScanReview(
    String reviewId, long systemTime, Member member, @Nullable ReviewResolution resolution)
    implements QueueItem {}
