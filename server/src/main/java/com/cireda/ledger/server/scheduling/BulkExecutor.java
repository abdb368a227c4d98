package com.cireda.ledger.server.scheduling;

import java.util.function.Supplier;

/**
 * Runs a computation at the priority of its caller's work. Bulk requests and background tasks have
 * platform threads and get idle priority; any other request computes on its own virtual thread.
 */
public final class BulkExecutor {
  private final IdleExecutor idleExecutor = new IdleExecutor("gateway-idle-");

  public <T> T runTask(Supplier<T> task) {
    return Thread.currentThread().isVirtual() ? task.get() : idleExecutor.runTask(task);
  }
}
