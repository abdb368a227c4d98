package com.cireda.ledger.service.view;

/** A review item with its explanation. */
public record ExplainedReview(ReviewView review, Explanation explanation) implements QueueItem {}
