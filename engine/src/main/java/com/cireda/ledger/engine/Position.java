package com.cireda.ledger.engine;

/** A log entry's index and its system time in microseconds. Both strictly increase. */
public record Position(long index, long systemTime) {}
