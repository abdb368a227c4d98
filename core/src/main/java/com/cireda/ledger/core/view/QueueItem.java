package com.cireda.ledger.core.view;

/** An item of the review queue. */
public sealed interface QueueItem permits ExplainedReview, AccessReview, IncompleteScanReview {}
