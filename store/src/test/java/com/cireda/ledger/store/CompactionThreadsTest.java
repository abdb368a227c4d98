package com.cireda.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CompactionThreadsTest {
  /** A thread inherits the priority of the task that starts it. */
  @Test
  @Timeout(60)
  void noMergeThreadHasAPriorityThatCanStarve() throws InterruptedException {
    var lowered = new CountDownLatch(4);
    var taskCount = new AtomicInteger();
    var background =
        new BackgroundRunner() {
          @Override
          public <T> T runTask(Supplier<T> task) {
            taskCount.incrementAndGet();
            return task.get();
          }

          @Override
          public void lowerThreadPriority() {
            lowered.countDown();
          }
        };
    try (var _ = new CompactionThreads(2, background)) {
      assertThat(taskCount).hasValue(0);
      lowered.await();
    }
  }
}
