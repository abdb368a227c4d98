package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The recently read histories of a {@link VersionedTable}. Thread-safe. */
final class HistoryCache<V> {
  private static final int STRIPE_COUNT = 16;
  private static final byte[] OUTDATED = new byte[0];

  private final VersionedTable<V> stored;
  private final ByteCache histories;
  private volatile long invalidationCount;

  HistoryCache(VersionedTable<V> stored, long maxBytes) {
    this.stored = stored;
    histories = new ByteCache(maxBytes, STRIPE_COUNT);
  }

  @Nullable V get(byte[] key, long asOf) {
    return get(key, asOf, stored.decoder());
  }

  @Nullable V get(byte[] key, long asOf, Function<ByteString, V> decoder) {
    byte[] history = findHistory(key);
    return history == null
        ? null
        : new VersionedTable<>(stored.reader(), stored.table(), decoder)
            .decodeValue(key, history, asOf);
  }

  boolean containsAll(List<byte[]> keys) {
    histories.prefetchKeys(keys);
    for (byte[] key : keys) {
      byte[] history = histories.get(key, true);
      if (history == null || history.length == 0) {
        return false;
      }
    }
    return true;
  }

  void prefetchKeys(Collection<byte[]> keys) {
    histories.prefetchKeys(keys);
  }

  VersionedTable.Versions<V> getVersions(byte[] key) {
    return stored.decodeVersions(Objects.requireNonNullElse(findHistory(key), new byte[0]));
  }

  /** Called after the commit of a change of {@code key}, and before its position is published. */
  void invalidateKey(byte[] key) {
    synchronized (this) {
      invalidationCount = invalidationCount + 1;
    }
    if (histories.get(key, false) != null) {
      histories.put(key, OUTDATED);
    }
  }

  private byte @Nullable [] findHistory(byte[] key) {
    byte[] history = histories.get(key, true);
    boolean isHit = history != null && history.length > 0;
    CacheCounter.CATALOG.recordLookup(isHit);
    if (isHit) {
      return history;
    }
    long countBeforeRead = invalidationCount;
    history = stored.reader().get(stored.table(), key);
    synchronized (this) {
      if (history != null && invalidationCount == countBeforeRead) {
        histories.put(key, history);
      }
    }
    return history;
  }
}
