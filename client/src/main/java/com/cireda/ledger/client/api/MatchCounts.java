package com.cireda.ledger.client.api;

/** The patients of one source. The probable and possible ones are among the unlinked. */
public record MatchCounts(
    String sourceId,
    long unlinkedCount,
    long probableCount,
    long possibleCount,
    long automaticLinkCount) {}
