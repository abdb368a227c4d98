package com.cireda.ledger.testing;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits on the calling thread for a state that other threads or processes reach. */
public record Polling(Duration interval, Duration timeout) {
  /** Throws {@link AssertionError} if {@code condition} is still false after the timeout. */
  public void waitUntil(String description, BooleanSupplier condition) {
    waitForValue(description, condition::getAsBoolean, Boolean::booleanValue);
  }

  /** Returns the first value that satisfies {@code condition}; the error names the last one. */
  public <T> T waitForValue(String description, Supplier<T> supplier, Predicate<T> condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    T value = supplier.get();
    for (; !condition.test(value); value = supplier.get()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError(
            "timeout after %s waiting until %s; last value: %s"
                .formatted(timeout, description, value));
      }
      LockSupport.parkNanos(interval.toNanos());
    }
    return value;
  }
}
