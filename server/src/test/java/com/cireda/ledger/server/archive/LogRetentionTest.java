package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
  private long nowSeconds;
  private final LogRetention retention =
      new LogRetention(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @Test
  void aBudgetThatArchivedEntriesFillDiscardsOnlyThose() {
    nowSeconds = 600;
    assertThat(retention.limitTruncationIndex(1000, 900, 10, true)).isEqualTo(899);
    // The size does not reflect that truncation yet.
    nowSeconds++;
    assertThat(retention.limitTruncationIndex(1000, 900, 900, true)).isEqualTo(899);
    nowSeconds += 600;
    assertThat(retention.limitTruncationIndex(1000, 900, 900, false)).isEqualTo(899);
  }

  @Test
  void unarchivedEntriesBeyondTheBudgetAreDiscarded() {
    assertThat(retention.limitTruncationIndex(1000, 900, 900, false)).isEqualTo(899);
    nowSeconds = 4;
    assertThat(retention.limitTruncationIndex(1000, 900, 900, true)).isEqualTo(1000);
  }

  @Test
  void aRestartWaitsAMinuteForTheArchivesHead() {
    nowSeconds = 59;
    assertThat(retention.limitTruncationIndex(1000, 0, 10, true)).isZero();
    nowSeconds = 61;
    assertThat(retention.limitTruncationIndex(1000, 0, 10, true)).isEqualTo(1000);
  }
}
