package com.cireda.ledger.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.store.AppendRate.Load;
import org.junit.jupiter.api.Test;

class AppendRateTest {
  @Test
  void aBurstLastsWhileItsRateDoes() {
    var rate = new AppendRate(4, 0);

    rate.addAppends(20_000);
    assertThat(rate.classifyLoad(MILLISECONDS.toNanos(1000))).isEqualTo(Load.ORDINARY);
    rate.addAppends(100_000);
    assertThat(rate.classifyLoad(MILLISECONDS.toNanos(2000))).isEqualTo(Load.BURST);
    assertThat(rate.classifyLoad(MILLISECONDS.toNanos(2500))).isEqualTo(Load.BURST);
    assertThat(rate.classifyLoad(MILLISECONDS.toNanos(3000))).isEqualTo(Load.ORDINARY);
  }

  @Test
  void aLoadWithGapsBecomesLongAndEndsAfterAPause() {
    var rate = new AppendRate(4, 0);
    Load load = Load.ORDINARY;
    for (int second = 1; second <= 100; second++) {
      rate.addAppends(second % 10 == 0 ? 0 : 100_000);
      load = rate.classifyLoad(MILLISECONDS.toNanos(1000L * second));
    }

    assertThat(load).isEqualTo(Load.LONG_BULK);
    assertThat(rate.classifyLoad(MILLISECONDS.toNanos(145_000))).isEqualTo(Load.ORDINARY);
  }
}
