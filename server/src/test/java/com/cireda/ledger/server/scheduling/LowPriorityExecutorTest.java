package com.cireda.ledger.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LowPriorityExecutorTest {
  private final AtomicLong nanos = new AtomicLong();
  private final LowPriorityExecutor executor =
      new LowPriorityExecutor(task -> new Thread(task, "low").start(), nanos::get);

  @Test
  void runsTasksOnTheCallerForLongerTheSlowerATaskWas() {
    long toleratedNanos = LowPriorityExecutor.TOLERATED_DURATION.toNanos();
    executor.runTask(() -> nanos.addAndGet(toleratedNanos));
    assertThat(executor.runTask(Thread::currentThread).getName()).isEqualTo("low");

    executor.runTask(() -> nanos.addAndGet(2 * toleratedNanos));
    assertBypassedFor(6 * toleratedNanos);

    executor.runTask(() -> nanos.addAndGet(10 * toleratedNanos));
    assertBypassedFor(240 * toleratedNanos);
  }

  private void assertBypassedFor(long expectedNanos) {
    nanos.addAndGet(expectedNanos - 1);
    assertThat(executor.runTask(Thread::currentThread)).isSameAs(Thread.currentThread());
    nanos.incrementAndGet();
    assertThat(executor.runTask(Thread::currentThread).getName()).isEqualTo("low");
  }

  @Test
  void throwsTheFailureOfTheTask() {
    assertThatIllegalStateException()
        .isThrownBy(() ->
            executor.runTask(() -> {
              throw new IllegalStateException("failed");
            }))
        .withMessage("failed");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void threadsKeepAShareOfABusyCpu() {
    var isContentionLow = new AtomicBoolean(true);
    var threads =
        new LowPriorityExecutor(
            LowPriorityExecutor.selectThreads("low-", isContentionLow::get), nanos::get);
    assertThat(threads.runTask(LowPriorityExecutorTest::readPolicy))
        .as("SCHED_IDLE")
        .isEqualTo("5");

    isContentionLow.set(false);

    assertThat(threads.runTask(LowPriorityExecutorTest::readPolicy))
        .as("the scheduling policy, which must not be SCHED_IDLE")
        .isEqualTo(readPolicy());
  }

  private static String readPolicy() {
    try {
      return Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[40];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
