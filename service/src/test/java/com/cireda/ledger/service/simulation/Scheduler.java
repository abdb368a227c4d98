package com.cireda.ledger.service.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;

/**
 * Interleaves blocking tasks deterministically. Each task has a thread, only one thread runs at a
 * time, and the seed alone decides which task continues after a {@link #suspendCurrentTask}.
 */
final class Scheduler {
  private final Random random;
  private final List<Semaphore> suspendedTasks = new ArrayList<>();
  private final Semaphore schedulerPermit = new Semaphore(0);
  private Semaphore runningTask;
  private Throwable failure;

  Scheduler(Random random) {
    this.random = random;
  }

  void startTask(Runnable task) {
    var permit = new Semaphore(0);
    suspendedTasks.add(permit);
    Thread.startVirtualThread(() -> {
      permit.acquireUninterruptibly();
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        failure = e;
      } finally {
        schedulerPermit.release();
      }
    });
  }

  /** Lets other tasks run. Outside a task it returns at once. */
  void suspendCurrentTask() {
    Semaphore permit = runningTask;
    if (permit != null) {
      suspendedTasks.add(permit);
      schedulerPermit.release();
      permit.acquireUninterruptibly();
    }
  }

  int getTaskCount() {
    return suspendedTasks.size();
  }

  /** Runs one task until it suspends or ends, and rethrows its failure. */
  void resumeRandomTask() {
    runningTask = suspendedTasks.remove(random.nextInt(suspendedTasks.size()));
    runningTask.release();
    schedulerPermit.acquireUninterruptibly();
    runningTask = null;
    if (failure != null) {
      throw new AssertionError(failure.getMessage(), failure);
    }
  }
}
