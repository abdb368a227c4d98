package com.cireda.ledger.server.gateway.admission;

import com.cireda.ledger.service.transaction.LedgerException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that one priority's running requests take for parsed bodies, stored rows and
 * rendering. A request learns its size only as it reads, so one that outgrows the shared bytes
 * takes one of a few permits instead, under which only its own limits apply. It therefore never
 * waits for another waiting request. Thread-safe.
 */
public final class WorkingMemory {
  /** The heap of one serialized byte once it is parsed, rendered as JSON and copied. */
  private static final int EXPANSION_FACTOR = 16;

  /** Larger requests leave half of the shared bytes to these. */
  private static final int MAX_SMALL_HEAP_BYTES = 4 << 20;

  private static final int SHARED_BYTES_PER_PERMIT = 128 << 20;
  private static final ScopedValue<Reservation> CURRENT = ScopedValue.newInstance();

  private record Waiter(
      Reservation reservation, long byteCount, CompletableFuture<Boolean> isGranted) {}

  private final long maxSharedBytes;
  private final List<Waiter> waiters = new ArrayList<>();
  private long usedBytes;
  private long freePermitCount;

  WorkingMemory(long maxSharedBytes) {
    this.maxSharedBytes = maxSharedBytes;
    freePermitCount = Math.max(1, maxSharedBytes / SHARED_BYTES_PER_PERMIT);
  }

  /**
   * Returns the reservation of the request that this thread serves, or null for background work.
   */
  public static @Nullable Reservation findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The memory of one request, from its start until its reply is rendered. */
  public final class Reservation {
    private long heapBytes;
    private boolean hasPermit;

    private Reservation() {}

    /** Runs {@code task} with this as the current reservation. */
    public void runTask(Runnable task) {
      ScopedValue.where(CURRENT, this).run(task);
    }

    /** Adds {@code byteCount} serialized bytes, or returns false if that would have to wait. */
    public boolean tryReserve(long byteCount) {
      synchronized (WorkingMemory.this) {
        long addedBytes = hasPermit ? 0 : byteCount * EXPANSION_FACTOR;
        boolean isSmall = heapBytes + addedBytes <= MAX_SMALL_HEAP_BYTES;
        if (addedBytes == 0
            || usedBytes + addedBytes <= (isSmall ? maxSharedBytes : maxSharedBytes / 2)) {
          heapBytes += addedBytes;
          usedBytes += addedBytes;
          return true;
        }
        if (freePermitCount > 0) {
          freePermitCount--;
          hasPermit = true;
        }
        return hasPermit;
      }
    }

    /** Blocks until {@link #tryReserve} succeeds, or throws {@code UNAVAILABLE} on a timeout. */
    public void reserveBytes(long byteCount) {
      var waiter = new Waiter(this, byteCount, new CompletableFuture<>());
      synchronized (WorkingMemory.this) {
        if (tryReserve(byteCount)) {
          return;
        }
        waiters.add(waiter);
      }
      waiter
          .isGranted()
          .completeOnTimeout(false, Admission.QUEUE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
          .join();
      synchronized (WorkingMemory.this) {
        if (waiters.remove(waiter)) {
          throw new LedgerException(
              LedgerException.Code.UNAVAILABLE, "the node's memory for large requests is in use");
        }
      }
    }

    public void releaseBytes() {
      synchronized (WorkingMemory.this) {
        usedBytes -= heapBytes;
        freePermitCount += hasPermit ? 1 : 0;
        heapBytes = 0;
        hasPermit = false;
        for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
          Waiter waiter = iterator.next();
          if (waiter.reservation().tryReserve(waiter.byteCount())) {
            iterator.remove();
            waiter.isGranted().complete(true);
          }
        }
      }
    }
  }
}
