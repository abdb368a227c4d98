package com.cireda.ledger.log.node;

import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the barriers in flight. Callers that arrive at the limit share the next one. Lock-free.
 */
final class BarrierCoalescer {
  private final Supplier<CompletableFuture<Receipt>> submitEmptyEntry;
  private final LongSupplier commitDistanceNanos;
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private final Queue<CompletableFuture<Receipt>> callers = new ConcurrentLinkedQueue<>();

  BarrierCoalescer(
      Supplier<CompletableFuture<Receipt>> submitEmptyEntry, LongSupplier commitDistanceNanos) {
    this.commitDistanceNanos = commitDistanceNanos;
    this.submitEmptyEntry = submitEmptyEntry;
  }

  CompletableFuture<Receipt> submitBarrier() {
    CompletableFuture<Receipt> caller = new CompletableFuture<>();
    callers.add(caller);
    submitNextIfIdle();
    return caller;
  }

  private void submitNextIfIdle() {
    // Between sites, waiting for the barrier in flight would add half a commit to each read.
    long limit = 1 + commitDistanceNanos.getAsLong() / NodeMonitor.DISTANCE_STEP_NANOS;
    if (callers.isEmpty()
        || inFlightCount.getAndUpdate(count -> count < limit ? count + 1 : count) >= limit) {
      return;
    }
    List<CompletableFuture<Receipt>> served = new ArrayList<>();
    for (var caller = callers.poll(); caller != null; caller = callers.poll()) {
      served.add(caller);
    }
    var _ =
        submitEmptyEntry
            .get()
            .whenComplete((receipt, failure) -> {
              for (CompletableFuture<Receipt> caller : served) {
                if (failure == null) {
                  caller.complete(receipt);
                } else {
                  caller.completeExceptionally(failure);
                }
              }
              inFlightCount.decrementAndGet();
              submitNextIfIdle();
            });
  }
}
