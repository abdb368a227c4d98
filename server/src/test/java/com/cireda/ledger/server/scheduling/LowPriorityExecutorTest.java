package com.cireda.ledger.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LowPriorityExecutorTest {
  private static final int NICE_FIELD_INDEX = 16;
  private static final int MAX_NICE_VALUE = 19;

  private final LowPriorityExecutor executor = new LowPriorityExecutor("low-");

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTaskHasOneLowPriorityWhicheverThreadStartedIt() {
    int callerValue = readNiceValue();
    int expectedValue = Math.min(callerValue + 7, MAX_NICE_VALUE);

    assertThat(executor.runTask(LowPriorityExecutorTest::readNiceValue)).isEqualTo(expectedValue);
    assertThat(
            executor.runTask(() ->
                new LowPriorityExecutor("nested-").runTask(LowPriorityExecutorTest::readNiceValue)))
        .isEqualTo(expectedValue);
    assertThat(readNiceValue()).isEqualTo(callerValue);
  }

  @Test
  void aVirtualThreadRunsItsTaskItself() {
    assertThat(
            CompletableFuture.supplyAsync(
                    () -> executor.runTask(() -> Thread.currentThread().isVirtual()),
                    Thread::startVirtualThread)
                .join())
        .isTrue();
  }

  @Test
  void theCallerGetsTheExceptionOfItsTask() {
    var failure = new IllegalArgumentException("invalid row");

    assertThatThrownBy(() ->
            executor.runTask(() -> {
              throw failure;
            }))
        .isSameAs(failure);
  }

  private static int readNiceValue() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(
          status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
