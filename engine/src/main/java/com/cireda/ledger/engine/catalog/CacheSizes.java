package com.cireda.ledger.engine.catalog;

/** The catalog's shares of a heap of {@code heapBytes}. No result depends on them. */
public record CacheSizes(long heapBytes) {
  /**
   * Returns how many members fit without an eviction. A cache evicts half of its bytes at a time,
   * and a member takes about 200.
   */
  public long getMemberCount() {
    return getMemberBytes() / 2 / 200;
  }

  long getMemberBytes() {
    return heapBytes / 12;
  }

  /** A link takes about 43 bytes. */
  long getLinkBytes() {
    return heapBytes / 10;
  }

  long getCaseloadBytes() {
    return heapBytes / 32;
  }

  long getCredentialBytes() {
    return heapBytes / 64;
  }
}
