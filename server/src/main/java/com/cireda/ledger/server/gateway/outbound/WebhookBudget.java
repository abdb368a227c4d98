package com.cireda.ledger.server.gateway.outbound;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.ToLongFunction;

/**
 * Bounds the heap of all webhook senders together. Few of them parse events at a time, and few keep
 * a large rendered batch while they wait for their receivers. Small batches never wait for those.
 */
final class WebhookBudget {
  static final int MAX_SMALL_BATCH_BYTES = 1 << 20;
  static final int MAX_LOAD_COUNT = 2;
  static final int MAX_LARGE_BATCH_COUNT = 4;

  /** Reads and renders a batch. It may be called twice. */
  interface Loader<T> {
    T loadBatch() throws IOException;
  }

  /** Holds {@code batch} until it is closed. */
  record Lease<T>(T batch, Runnable release) implements AutoCloseable {
    @Override
    public void close() {
      release.run();
    }
  }

  private final Semaphore loads = new Semaphore(MAX_LOAD_COUNT, true);
  private final Semaphore largeBatches = new Semaphore(MAX_LARGE_BATCH_COUNT, true);

  /** A large batch for which the sender must wait is dropped meanwhile, and loaded again. */
  @SuppressWarnings({"UnusedVariable", "NullAway"}) // The frame would keep the batch reachable.
  <T> Lease<T> leaseBatch(Loader<T> loader, ToLongFunction<T> byteCounter)
      throws IOException, InterruptedException {
    T batch = runLoader(loader);
    if (byteCounter.applyAsLong(batch) <= MAX_SMALL_BATCH_BYTES) {
      return new Lease<>(batch, () -> {});
    }
    if (largeBatches.hasQueuedThreads() || !largeBatches.tryAcquire()) {
      batch = null;
      largeBatches.acquire();
      try {
        batch = runLoader(loader);
      } catch (IOException | InterruptedException | RuntimeException e) {
        largeBatches.release();
        throw e;
      }
    }
    return new Lease<>(batch, largeBatches::release);
  }

  private <T> T runLoader(Loader<T> loader) throws IOException, InterruptedException {
    loads.acquire();
    try {
      return loader.loadBatch();
    } finally {
      loads.release();
    }
  }
}
