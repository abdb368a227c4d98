package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.core.storage.ByteCache;
import java.util.function.LongSupplier;

/**
 * The rendered versions that replies share. A version is immutable, and most of a package's bytes
 * are its evidence and watermarks. The cache is dropped when a replica's digest differs, because
 * that replica may have supplied some of its content.
 */
public final class VersionCache {
  private static final int STRIPE_COUNT = 64;

  private record Generation(long divergenceCount, ByteCache fragments) {
    Generation(long divergenceCount) {
      this(divergenceCount, new ByteCache(Runtime.getRuntime().maxMemory() / 4, STRIPE_COUNT));
    }
  }

  private final LongSupplier divergenceCount;
  private volatile Generation current = new Generation(0);

  public VersionCache(LongSupplier divergenceCount) {
    this.divergenceCount = divergenceCount;
  }

  /** Call it before the reply's rows are read, so that they cannot enter a later generation. */
  public AdviceWriter createWriter() {
    long count = divergenceCount.getAsLong();
    Generation generation = current;
    if (generation.divergenceCount() < count) {
      // Concurrent callers may each install one, which loses only cached content.
      generation = new Generation(count);
      current = generation;
    }
    return new AdviceWriter(generation.fragments());
  }
}
