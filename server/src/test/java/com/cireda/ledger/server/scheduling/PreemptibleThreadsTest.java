package com.cireda.ledger.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PreemptibleThreadsTest {
  private static final int NICE_FIELD_INDEX = 16;
  private static final int MAX_NICE_VALUE = 19;

  @Test
  @EnabledOnOs(OS.LINUX)
  void aThreadHasOneLowPriorityWhicheverThreadStartedIt() {
    int callerValue = readNiceValue();
    int expectedValue = Math.min(callerValue + 7, MAX_NICE_VALUE);

    assertThat(runAtLowPriority(PreemptibleThreadsTest::readNiceValue)).isEqualTo(expectedValue);
    assertThat(runAtLowPriority(() -> runAtLowPriority(PreemptibleThreadsTest::readNiceValue)))
        .isEqualTo(expectedValue);
    assertThat(readNiceValue()).isEqualTo(callerValue);
  }

  private static int runAtLowPriority(Supplier<Integer> task) {
    ThreadFactory factory = PreemptibleThreads.createLowPriorityFactory("low-");
    return CompletableFuture.supplyAsync(task, command -> factory.newThread(command).start())
        .join();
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
