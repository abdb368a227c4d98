package com.cireda.ledger.log.state;

import com.cireda.ledger.log.Receipt;

/** The submission ids and receipts of the latest entries, which truncation does not affect. */
public final class RecentSubmissions {
  /** The id of entries that are never retried. */
  public static final long NO_ID = 0;

  /** Covers the submit timeout at 50,000 entries a second. */
  private static final int CAPACITY = 1 << 18;

  private final long[] submissionIds = new long[CAPACITY];
  private final long[] systemTimesMicros = new long[CAPACITY];
  private final boolean[] admitted = new boolean[CAPACITY];
  private long startIndex;
  private long lastIndex;

  /** The result of a search. */
  public sealed interface Search {
    record Found(Receipt receipt) implements Search {}

    record Absent() implements Search {}

    /** Part of the range is no longer retained. */
    record TooOld() implements Search {}
  }

  /** Searches the applied entries after {@code afterIndex}. */
  public synchronized Search findSubmission(long submissionId, long afterIndex) {
    long forgottenIndex = Math.max(startIndex, lastIndex - CAPACITY);
    for (long index = Math.max(afterIndex, forgottenIndex) + 1; index <= lastIndex; index++) {
      int slot = toSlot(index);
      if (submissionIds[slot] == submissionId) {
        return new Search.Found(new Receipt(index, systemTimesMicros[slot], admitted[slot]));
      }
    }
    return afterIndex < forgottenIndex ? new Search.TooOld() : new Search.Absent();
  }

  synchronized void reset(long snapshotIndex) {
    startIndex = snapshotIndex;
    lastIndex = snapshotIndex;
  }

  synchronized void appendOutcome(long submissionId, Outcome outcome) {
    int slot = toSlot(++lastIndex);
    submissionIds[slot] = submissionId;
    systemTimesMicros[slot] = outcome.systemTimeMicros();
    admitted[slot] = outcome.admitted();
  }

  private static int toSlot(long index) {
    return (int) (index & (CAPACITY - 1));
  }
}
