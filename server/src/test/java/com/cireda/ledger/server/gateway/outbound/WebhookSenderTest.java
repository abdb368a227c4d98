package com.cireda.ledger.server.gateway.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.google.common.reflect.Reflection;
import java.net.http.HttpClient;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class WebhookSenderTest {
  /** The failed write of a leader without a quorum replaces the exception of its interrupt. */
  @Test
  void aSenderStopsAlthoughAFailureHidesItsInterrupt() throws InterruptedException {
    var sender = new AtomicReference<WebhookSender>();
    var callCount = new AtomicInteger();
    Cluster cluster =
        Reflection.newProxy(
            Cluster.class,
            (_, _, _) -> {
              assertThat(callCount.incrementAndGet()).as("attempts of a stopped sender").isOne();
              sender.get().stopDelivery();
              throw new LedgerException(LedgerException.Code.UNAVAILABLE, "no quorum");
            });
    try (HttpClient client = HttpClient.newHttpClient()) {
      sender.set(
          new WebhookSender(
              client, new WebhookBudget(), cluster, "ehr", () -> true, InstantSource.system()));
      sender.get().deliverUntilStopped();
    }

    assertThat(callCount).hasValue(1);
  }
}
