package com.cireda.ledger.server.scheduling;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Runs computations on threads of {@linkplain PreemptibleThreads#lowerPriority low priority}, for a
 * caller that must keep its own. Threads exist only while they are in use, so nothing needs
 * closing.
 */
public final class LowPriorityExecutor {
  private final Executor threads;

  public LowPriorityExecutor(String threadNamePrefix) {
    threads =
        Executors.newCachedThreadPool(
            PreemptibleThreads.createLowPriorityFactory(threadNamePrefix));
  }

  /**
   * Returns the result of {@code task}, or throws what it threw. A virtual thread runs it itself,
   * because a thread of low priority must not wake one.
   */
  public <T> T runTask(Supplier<T> task) {
    return Thread.currentThread().isVirtual()
        ? task.get()
        : PreemptibleThreads.joinTask(CompletableFuture.supplyAsync(task, threads));
  }
}
