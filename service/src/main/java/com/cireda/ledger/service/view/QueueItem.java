package com.cireda.ledger.service.view;

/** An item of the review queue. */
public sealed interface QueueItem permits ExplainedReview, AccessReview, IncompleteScanReview {}
