package com.cireda.ledger.store;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CompactionThreadsTest {
  @Test
  @Timeout(60)
  void everyMergeThreadLowersItsPriority() throws InterruptedException {
    var lowered = new CountDownLatch(4);
    try (var _ = new CompactionThreads(2, lowered::countDown)) {
      lowered.await();
    }
  }
}
