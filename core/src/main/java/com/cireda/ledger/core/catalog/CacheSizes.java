package com.cireda.ledger.core.catalog;

/** The catalog's shares of the heap. No result depends on them. */
public final class CacheSizes {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  static final long MEMBER_BYTES = HEAP_BYTES / 12;
  static final long CASELOAD_BYTES = HEAP_BYTES / 32;
  static final long CREDENTIAL_BYTES = HEAP_BYTES / 64;

  /**
   * The members that fit without an eviction. A cache evicts half of its bytes at a time, and a
   * member takes about 200.
   */
  public static final long MEMBER_COUNT = MEMBER_BYTES / 2 / 200;

  private CacheSizes() {}
}
