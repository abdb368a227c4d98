package com.cireda.ledger.server.replica;

import com.cireda.ledger.store.StoreState;
import java.util.Map;
import java.util.TreeMap;

/**
 * Recent digests of one store, by commit index. Busy replicas are never at the same index at the
 * same moment, so each keeps the last digest of every interval of system time, which is the same
 * commit on all of them.
 */
public final class DigestHistory {
  private static final long INTERVAL_MICROS = 1_000_000;
  private static final int RETAINED_COUNT = 64;

  private final TreeMap<Long, Long> intervalEnds = new TreeMap<>();
  private volatile StoreState latest;

  DigestHistory(StoreState initial) {
    latest = initial;
  }

  /** Called by the applying thread after each commit. */
  void recordDigest(StoreState state) {
    if (getInterval(state) != getInterval(latest)) {
      synchronized (this) {
        intervalEnds.put(latest.commitIndex(), latest.digest());
        if (intervalEnds.size() > RETAINED_COUNT) {
          intervalEnds.pollFirstEntry();
        }
      }
    }
    latest = state;
  }

  /** Returns the current digest and that at the end of the previous interval. */
  public synchronized Map<Long, Long> getLatest() {
    return addCurrent(intervalEnds.isEmpty() ? Map.of() : Map.ofEntries(intervalEnds.lastEntry()));
  }

  public synchronized Map<Long, Long> getAll() {
    return addCurrent(intervalEnds);
  }

  private Map<Long, Long> addCurrent(Map<Long, Long> digests) {
    StoreState state = latest;
    var all = new TreeMap<>(digests);
    all.put(state.commitIndex(), state.digest());
    return all;
  }

  private static long getInterval(StoreState state) {
    return state.position().systemTime() / INTERVAL_MICROS;
  }
}
