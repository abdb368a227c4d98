package com.cireda.ledger.engine.timeline;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the heap that concurrent loads of large charts take in this process. */
public enum ChartMemory {
  EVALUATIONS,
  /** Separate, so that reads never delay an evaluation. */
  READS,
  /**
   * Copies from a legacy value. A replica also makes them for attempts that their gateway has
   * abandoned.
   */
  LEGACY_COPIES,

  /**
   * The facts that replicas take from other charts, from their transfer until they are committed.
   */
  IMPORTS,

  /** The charts from which replicas select those facts. */
  EXPORTS;

  /** A chart with a lower estimate is loaded without waiting. */
  public static final int SMALL_CHART_HEAP_BYTES = 1 << 20;

  static final int BUDGET_BYTES = 128 << 20;

  private static final int HEAP_BYTES_PER_FACT = 400;

  @SuppressWarnings("ImmutableEnumChecker") // The heap is shared by the whole process.
  private final Semaphore freeBytes = new Semaphore(BUDGET_BYTES, true);

  /** Estimates the heap that serialized facts and their {@link Timeline} take. */
  static long estimateHeapBytes(long factCount, long byteCount) {
    return 2 * byteCount + HEAP_BYTES_PER_FACT * factCount;
  }

  /** Runs {@code task}, which must not call this method, once {@code heapBytes} are free. */
  public <T extends @Nullable Object> T runTask(long heapBytes, Supplier<T> task) {
    if (heapBytes <= SMALL_CHART_HEAP_BYTES) {
      return task.get();
    }
    int permitCount = (int) Math.min(heapBytes, BUDGET_BYTES);
    freeBytes.acquireUninterruptibly(permitCount);
    try {
      return task.get();
    } finally {
      freeBytes.release(permitCount);
    }
  }

  /** As {@link #runTask}, without a result. */
  public void runAction(long heapBytes, Runnable action) {
    runTask(
        heapBytes,
        () -> {
          action.run();
          return true;
        });
  }
}
