package com.cireda.ledger.log.node;

import com.cireda.ledger.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Keeps one barrier in flight. Callers that arrive meanwhile share the next one. Lock-free. */
final class BarrierCoalescer {
  private final Supplier<CompletableFuture<Receipt>> submitEmptyEntry;
  private final AtomicBoolean inFlight = new AtomicBoolean();
  private final Queue<CompletableFuture<Receipt>> callers = new ConcurrentLinkedQueue<>();

  BarrierCoalescer(Supplier<CompletableFuture<Receipt>> submitEmptyEntry) {
    this.submitEmptyEntry = submitEmptyEntry;
  }

  CompletableFuture<Receipt> submitBarrier() {
    CompletableFuture<Receipt> caller = new CompletableFuture<>();
    callers.add(caller);
    submitNextIfIdle();
    return caller;
  }

  private void submitNextIfIdle() {
    if (callers.isEmpty() || !inFlight.compareAndSet(false, true)) {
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
              inFlight.set(false);
              submitNextIfIdle();
            });
  }
}
