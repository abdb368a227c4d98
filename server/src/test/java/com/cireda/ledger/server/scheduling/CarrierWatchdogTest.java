package com.cireda.ledger.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.Polling;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CarrierWatchdogTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(10), Duration.ofMinutes(1));
  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private static volatile CountDownLatch initialization;

  private final int carrierCount = SCHEDULER.getParallelism();

  /** A virtual thread keeps its carrier while it runs or awaits a class's initializer. */
  private static final class FirstSlowClass {
    static {
      Uninterruptibles.awaitUninterruptibly(initialization);
    }
  }

  private static final class SecondSlowClass {
    static {
      Uninterruptibles.awaitUninterruptibly(initialization);
    }
  }

  @AfterEach
  void releaseCarriers() {
    initialization.countDown();
    POLLING.waitUntil("the added carriers end", () -> SCHEDULER.getParallelism() == carrierCount);
  }

  @Test
  void threadThatAllCarriersAwaitGetsAnotherCarrier() throws InterruptedException {
    pinCarriers(carrierCount + 1, FirstSlowClass::new);
    Thread.startVirtualThread(initialization::countDown);
    assertThat(initialization.getCount()).isOne();

    try (var _ = new CarrierWatchdog(Duration.ofMillis(50), () -> {})) {
      assertThat(initialization.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void stallThatMoreCarriersDoNotEndIsReported() throws InterruptedException {
    pinCarriers(carrierCount + 300, SecondSlowClass::new);
    var stall = new CountDownLatch(1);

    try (var _ = new CarrierWatchdog(Duration.ofMillis(5), stall::countDown)) {
      assertThat(stall.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  private void pinCarriers(int threadCount, Runnable task) {
    initialization = new CountDownLatch(1);
    var startedCount = new AtomicInteger();
    for (int index = 0; index < threadCount; index++) {
      Thread.startVirtualThread(() -> {
        startedCount.incrementAndGet();
        task.run();
      });
    }
    POLLING.waitUntil("every carrier is pinned", () -> startedCount.get() >= carrierCount);
  }
}
