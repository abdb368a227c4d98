package com.cireda.ledger.store;

import java.util.function.Supplier;

/** Runs computations that can wait, at a lower priority than their caller's. */
@FunctionalInterface
public interface BackgroundRunner {
  /** Returns the result of {@code task}, or throws what it threw. */
  <T> T runTask(Supplier<T> task);

  /**
   * Lets requests preempt the calling thread and those that it starts, but leaves them a share of
   * the CPU.
   */
  default void lowerThreadPriority() {}
}
