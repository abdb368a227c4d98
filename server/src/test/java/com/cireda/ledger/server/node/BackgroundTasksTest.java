package com.cireda.ledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundTasksTest {
  @Test
  void taskRunsAgainAfterAnError() throws InterruptedException {
    var runs = new CountDownLatch(2);
    try (var tasks = new BackgroundTasks()) {
      tasks.schedulePeriodicTask(
          "failing",
          Duration.ofMillis(1),
          () -> {
            runs.countDown();
            if (runs.getCount() > 0) {
              throw new OutOfMemoryError("unable to create native thread");
            }
          });
      assertThat(runs.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
