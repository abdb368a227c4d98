package com.cireda.ledger.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendRateTest {
  @Test
  void aBulkLoadLastsWhileItsRateDoes() {
    var rate = new AppendRate(4, 0);

    rate.addAppends(20_000);
    assertThat(rate.detectBulkLoad(MILLISECONDS.toNanos(1000))).isFalse();
    rate.addAppends(100_000);
    assertThat(rate.detectBulkLoad(MILLISECONDS.toNanos(2000))).isTrue();
    assertThat(rate.detectBulkLoad(MILLISECONDS.toNanos(2500))).isTrue();
    assertThat(rate.detectBulkLoad(MILLISECONDS.toNanos(3000))).isFalse();
  }
}
