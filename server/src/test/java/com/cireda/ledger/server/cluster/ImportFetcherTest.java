package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.chart.MovedFactsRead;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.testing.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ImportFetcherTest {
  private static final List<Read> READS =
      List.of(
          new MovedFactsRead(0, MemberUpdate.Import.newBuilder().setHolder("large").build(), 1, 2));
  private static final List<List<Row>> CHART = List.of(List.of(new Row(Keys.FIRST, new byte[1])));

  private final AtomicInteger transferCount = new AtomicInteger();
  private final ImportFetcher fetcher =
      new ImportFetcher(
          (_, reads) -> {
            assertThat(reads).as("hedged reads").allMatch(ChartRead.class::isInstance);
            return List.of(List.of(new Row(Keys.encode("heapBytes"), Keys.encode(100L << 20))));
          },
          (_, _) -> {
            transferCount.incrementAndGet();
            return CHART;
          });

  @Test
  void largeChartIsTransferredOnceTheEarlierImportIsApplied() throws InterruptedException {
    Thread second = Thread.ofPlatform().unstarted(() -> fetcher.importRows(2, READS, _ -> {}));
    fetcher.importRows(
        1,
        READS,
        rows -> {
          assertThat(rows).isSameAs(CHART);
          second.start();
          new Polling(Duration.ofMillis(5), Duration.ofMinutes(1))
              .waitUntil(
                  "the second import waits or ends",
                  () -> second.getState() == Thread.State.WAITING || !second.isAlive());
          assertThat(transferCount).hasValue(1);
        });
    second.join();
    assertThat(transferCount).hasValue(2);
  }
}
