package com.cireda.ledger.server.scheduling;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * A node that has just started needs its code compiled more than anything else. Once it has kept up
 * for a while, compilation would only delay requests and the collector's pauses, so it becomes
 * background work. For one thread.
 */
public final class CompilerPriority {
  /** The delay between calls of {@link #updatePriority}. */
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final int REQUIRED_CHECK_COUNT = 30;

  private final BooleanSupplier hasSpareCapacity;
  private int passedCheckCount;

  public CompilerPriority(BooleanSupplier hasSpareCapacity) {
    this.hasSpareCapacity = hasSpareCapacity;
  }

  public void updatePriority() throws IOException {
    if (passedCheckCount < REQUIRED_CHECK_COUNT
        && hasSpareCapacity.getAsBoolean()
        && ++passedCheckCount == REQUIRED_CHECK_COUNT) {
      JvmThreads.lowerCompilerPriority();
    }
  }
}
