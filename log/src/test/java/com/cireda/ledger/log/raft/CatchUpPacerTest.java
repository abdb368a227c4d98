package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpPacerTest {
  private static final int BATCH_ENTRY_COUNT = 16;
  private static final int ENTRY_BYTES = 16 << 10;

  /** The pace alone is 1,536 entries a second. */
  @ParameterizedTest
  @CsvSource({"0,1500,1600", "1,1900,2200", "8,15900,16100"})
  void sendsAtThePaceOrTwiceAsFastAsTheLogGrows(int newEntriesPerMilli, int min, int max) {
    var pacer = new CatchUpPacer(0);
    int sentCount = 0;
    for (int millis = 0; millis < 1000; millis++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(millis);
      long endIndex = 1_000_000L + (long) millis * newEntriesPerMilli;
      while (pacer.isBatchDue(nowNanos, endIndex)) {
        pacer.recordBatch(nowNanos, endIndex, BATCH_ENTRY_COUNT, BATCH_ENTRY_COUNT * ENTRY_BYTES);
        sentCount += BATCH_ENTRY_COUNT;
      }
    }
    assertThat(sentCount).isBetween(min, max);
  }
}
