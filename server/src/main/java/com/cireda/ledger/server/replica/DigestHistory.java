package com.cireda.ledger.server.replica;

import com.cireda.ledger.server.transport.wire.ServedDigest;
import com.cireda.ledger.store.StoreState;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Recent digests of one store, by commit index. Busy replicas are never at the same index at the
 * same moment, so each keeps the last digest of every interval of system time, which is the same
 * commit on all of them.
 */
public final class DigestHistory {
  private static final long INTERVAL_MICROS = 100_000;
  private static final int RETAINED_COUNT = 128;

  /** A ring of commit indexes in ascending order, each followed by its digest. */
  private final long[] intervalEnds = new long[2 * RETAINED_COUNT];

  private long intervalCount;
  private volatile StoreState latest;
  private volatile ServedDigest served = ServedDigest.getDefaultInstance();

  public DigestHistory(StoreState initial) {
    latest = initial;
  }

  /** Called before the replay, with the digest that the store had when it last served. */
  void setServedDigest(ServedDigest digest) {
    served = digest;
  }

  public ServedDigest getServedDigest() {
    return served;
  }

  ServedDigest describeLatest() {
    StoreState state = latest;
    return ServedDigest.newBuilder()
        .setCommitIndex(state.commitIndex())
        .setSystemTime(state.position().systemTime())
        .setDigest(state.digest())
        .build();
  }

  /** Called by the applying thread after each commit. */
  public void recordDigest(StoreState state) {
    // After a vouch for a shorter log, the index can belong to another entry.
    if (state.commitIndex() == served.getCommitIndex()
        && state.position().systemTime() == served.getSystemTime()) {
      served = served.toBuilder().setContradicted(state.digest() != served.getDigest()).build();
    }
    if (getInterval(state) != getInterval(latest)) {
      synchronized (this) {
        int offset = getOffset(intervalCount++);
        intervalEnds[offset] = latest.commitIndex();
        intervalEnds[offset + 1] = latest.digest();
      }
    }
    latest = state;
  }

  /** Returns the current digest and that at the end of the previous interval. */
  public synchronized Map<Long, Long> getLatest() {
    var digests = new TreeMap<Long, Long>();
    if (intervalCount > 0) {
      int offset = getOffset(intervalCount - 1);
      digests.put(intervalEnds[offset], intervalEnds[offset + 1]);
    }
    StoreState state = latest;
    digests.put(state.commitIndex(), state.digest());
    return digests;
  }

  public long getCommitIndex() {
    return latest.commitIndex();
  }

  /** Returns null unless {@code commitIndex} is the latest commit or ends a retained interval. */
  public synchronized @Nullable Long findDigest(long commitIndex) {
    StoreState state = latest;
    if (state.commitIndex() == commitIndex) {
      return state.digest();
    }
    long oldest = Math.max(0, intervalCount - RETAINED_COUNT);
    for (long interval = intervalCount - 1; interval >= oldest; interval--) {
      int offset = getOffset(interval);
      if (intervalEnds[offset] <= commitIndex) {
        return intervalEnds[offset] == commitIndex ? Long.valueOf(intervalEnds[offset + 1]) : null;
      }
    }
    return null;
  }

  private static int getOffset(long interval) {
    return 2 * (int) (interval % RETAINED_COUNT);
  }

  private static long getInterval(StoreState state) {
    return state.position().systemTime() / INTERVAL_MICROS;
  }
}
