package com.cireda.ledger.engine.storage;

import java.util.concurrent.atomic.LongAdder;

/** The hits and misses of one kind of cache in this process. No result depends on them. */
public enum CacheCounter {
  /** Credentials and members' profiles. */
  CATALOG,
  CASELOADS,
  /** A hit is a sync's slice that the apply loop decided without a worker. */
  HEADS,
  /** A miss is an evaluation that loaded a whole chart to replace its snapshot. */
  RULE_INPUTS,
  /** Rendered recommendation versions. */
  VERSIONS,
  /** New and replaced versions, and the facts that explain a withdrawal. */
  RECENT_ROWS,
  /** A hit is a chart that a replica supplied without deriving it. */
  CHARTS,
  /** A hit is a sync's reply that was built without reading a partition. */
  REPLIES;

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder hitCount = new LongAdder();

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder missCount = new LongAdder();

  public void recordLookup(boolean isHit) {
    (isHit ? hitCount : missCount).increment();
  }

  public void recordLookups(int lookupCount, int foundCount) {
    hitCount.add(foundCount);
    missCount.add(lookupCount - foundCount);
  }

  public long getHitCount() {
    return hitCount.sum();
  }

  public long getMissCount() {
    return missCount.sum();
  }
}
