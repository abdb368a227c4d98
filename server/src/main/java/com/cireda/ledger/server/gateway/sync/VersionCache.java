package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.server.gateway.format.AdviceWriter;
import com.cireda.ledger.server.gateway.format.JsonVersions;
import com.cireda.ledger.service.advice.RenderedVersions;
import com.cireda.ledger.service.advice.StandingVersions;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The rendered versions that replies share. A version is immutable, and most of a package's bytes
 * are its evidence and watermarks. The cache is dropped when a replica's digest differs, because
 * that replica may have supplied some of its content.
 */
public final class VersionCache {
  /** At least two generations of one heap region each. */
  private static final long STRIPE_BYTES = 8 << 20;

  /** For the caches of fixed size, connections and the collector's reserve. */
  private static final long RESERVED_HEAP_BYTES = 768 << 20;

  /** A representation that no client uses takes almost no memory. */
  private record Generation(long divergenceCount, JsonVersions json, CompactVersions compact) {
    Generation(long divergenceCount) {
      this(divergenceCount, new JsonVersions(createCache(4)), new CompactVersions(createCache(5)));
    }

    static ByteCache createCache(int heapDivisor) {
      long maxBytes = computeSharedBytes(Runtime.getRuntime().maxMemory()) / heapDivisor;
      return new ByteCache(maxBytes, Math.clamp(maxBytes / STRIPE_BYTES, 1, 32));
    }
  }

  private final LongSupplier divergenceCount;
  private final LongAdder writerCount = new LongAdder();
  private volatile boolean hasJsonClient;
  private volatile Generation current = new Generation(0);

  public VersionCache(LongSupplier divergenceCount) {
    this.divergenceCount = divergenceCount;
  }

  /**
   * Returns the part of {@code heapBytes} that the caches' shares apply to: all of it from 6 GiB.
   */
  static long computeSharedBytes(long heapBytes) {
    return Math.clamp((heapBytes - RESERVED_HEAP_BYTES) / 7 * 8, heapBytes / 8, heapBytes);
  }

  /** Call it before the reply's rows are read, so that they cannot enter a later generation. */
  public AdviceWriter createWriter() {
    writerCount.increment();
    return new AdviceWriter(getGeneration().json());
  }

  /** The same for the compact representation. */
  BundleWriter createBundleWriter(List<Long> heldDigests) {
    writerCount.increment();
    return new BundleWriter(getGeneration().compact(), heldDigests);
  }

  /**
   * Returns false after the last device. The JSON form is loaded only once a sync has asked for it.
   */
  boolean loadNextDevice(StandingVersions source) {
    Generation generation = getGeneration();
    boolean loadsJson = hasJsonClient;
    Predicate<VersionId> lacksCompact = id -> generation.compact().findEntry(id) == null;
    Predicate<VersionId> lacksJson = id -> loadsJson && generation.json().findFragment(id) == null;
    Iterator<RecommendationVersion> versions = source.readNextDevice(lacksCompact.or(lacksJson));
    if (versions == null) {
      return false;
    }
    for (long loadedBytes = 0;
        loadedBytes < RenderedVersions.MAX_HELD_BYTES && versions.hasNext(); ) {
      RecommendationVersion version = versions.next();
      loadedBytes += version.getSerializedSize();
      if (lacksCompact.test(VersionId.of(version))) {
        var _ = generation.compact().addEntry(version);
      }
      if (lacksJson.test(VersionId.of(version))) {
        var _ = generation.json().addVersion(version);
      }
    }
    return true;
  }

  /** Counts the replies that have used this cache. */
  long getWriterCount() {
    return writerCount.sum();
  }

  void recordJsonClient() {
    hasJsonClient = true;
  }

  private Generation getGeneration() {
    long count = divergenceCount.getAsLong();
    Generation generation = current;
    if (generation.divergenceCount() < count) {
      // Concurrent callers may each install one, which loses only cached content.
      generation = new Generation(count);
      current = generation;
    }
    return generation;
  }
}
