package com.cireda.ledger.log;

/**
 * The outcome of an entry that a quorum of voters has synced to disk.
 *
 * @param systemTimeMicros microseconds since the epoch, strictly increasing with {@code index}
 * @param admitted false if a condition failed or a claim conflicted, which makes the entry void
 */
public record Receipt(long index, long systemTimeMicros, boolean admitted) {}
