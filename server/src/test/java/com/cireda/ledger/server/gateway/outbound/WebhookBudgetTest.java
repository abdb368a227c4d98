package com.cireda.ledger.server.gateway.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WebhookBudgetTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(5), Duration.ofMinutes(1));
  private static final int SENDER_COUNT = 32;
  private static final long LARGE_BYTES = 5 << 20;

  private final WebhookBudget budget = new WebhookBudget();
  private final CompletableFuture<Boolean> mayLoad = new CompletableFuture<>();
  private final CompletableFuture<Boolean> hasReply = new CompletableFuture<>();
  private final AtomicInteger loadCount = new AtomicInteger();
  private final AtomicInteger leaseCount = new AtomicInteger();

  @Test
  void fewSendersParseOrKeepALargeBatchAndSmallOnesPass() throws Exception {
    List<Thread> senders =
        IntStream.range(0, SENDER_COUNT)
            .mapToObj(_ -> Thread.startVirtualThread(this::sendBatch))
            .toList();
    POLLING.waitUntil("every sender waits", () -> areWaiting(senders));
    assertThat(loadCount).hasValue(WebhookBudget.MAX_LOAD_COUNT);

    mayLoad.complete(true);
    POLLING.waitUntil(
        "every sender has loaded", () -> loadCount.get() >= SENDER_COUNT && areWaiting(senders));
    assertThat(leaseCount).hasValueBetween(1, WebhookBudget.MAX_LARGE_BATCH_COUNT);
    budget.leaseBatch(() -> 1L, Long::longValue).close();

    hasReply.complete(true);
    POLLING.waitUntil("every batch is sent", () -> leaseCount.get() == SENDER_COUNT);
  }

  private static boolean areWaiting(List<Thread> threads) {
    return threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING);
  }

  private long loadBatch() {
    loadCount.incrementAndGet();
    mayLoad.join();
    return LARGE_BYTES;
  }

  private void sendBatch() {
    try (var _ = budget.leaseBatch(this::loadBatch, Long::longValue)) {
      leaseCount.incrementAndGet();
      hasReply.join();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
