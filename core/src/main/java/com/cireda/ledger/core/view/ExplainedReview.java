package com.cireda.ledger.core.view;

/** A review item with its explanation. */
public record ExplainedReview(ReviewView review, Explanation explanation) implements QueueItem {}
