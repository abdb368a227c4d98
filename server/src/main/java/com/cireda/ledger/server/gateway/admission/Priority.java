package com.cireda.ledger.server.gateway.admission;

/** Classes of requests, from the most urgent to the least. */
public enum Priority {
  /** Health, status, signing keys and public files: local answers that need no log entry. */
  STATUS(4, 32),
  /** Merges, splits and revocations, which must take effect before the syncs that wait. */
  IDENTITY(4, 32),
  /** What a clinician needs for a visit. */
  SYNC(32, 8),
  /** Reads and administration. */
  INTERACTIVE(16, 32),
  /** Small batches of observations, members or visits. */
  LIVE_FEED(8, 32),
  /** Large batches of the same. */
  BACKFILL(1, 16);

  /** Any single valid request must fit, as received and decoded, however small the heap is. */
  private static final long MIN_MEMORY_BYTES = 40 << 20;

  private final int slotsPerCore;
  private final int heapDivisor;

  /**
   * The bounds of one priority.
   *
   * @param slotCount a request starts while fewer of its own and higher priorities are running
   * @param memoryBytes for the bodies of requests and replies
   */
  public record Limits(int slotCount, long memoryBytes) {
    /** Returns the slots that higher priorities cannot take, so that no priority starves. */
    int getReservedSlotCount() {
      return Math.max(1, slotCount / 8);
    }
  }

  Priority(int slotsPerCore, int heapDivisor) {
    this.slotsPerCore = slotsPerCore;
    this.heapDivisor = heapDivisor;
  }

  public Limits computeLimits(int coreCount, long heapBytes) {
    return new Limits(
        slotsPerCore * Math.max(2, coreCount), Math.max(MIN_MEMORY_BYTES, heapBytes / heapDivisor));
  }
}
