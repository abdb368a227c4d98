package com.cireda.ledger.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteCacheTest {
  @Test
  void aGrowingCacheEvictsNothing() {
    var cache = new ByteCache(16 << 20, 1);
    for (long number = 0; number < 10_000; number++) {
      cache.put(Keys.encode(number), new byte[200]);
      cache.put(Keys.encode(number / 2), Keys.encode(number / 2));
    }

    for (long number = 0; number < 10_000; number++) {
      assertThat(cache.get(Keys.encode(number), false))
          .isEqualTo(number < 5000 ? Keys.encode(number) : new byte[200]);
    }
  }

  @Test
  void returnsTheLastValueOrNothingAcrossEvictionsAndOversizedValues() {
    var random = new Random(1);
    var cache = new ByteCache(256 << 10, 2);
    var expected = new HashMap<String, byte[]>();
    int hitCount = 0;
    int missCount = 0;
    for (int i = 0; i < 100_000; i++) {
      String id = "m-" + random.nextInt(1000);
      if (random.nextBoolean()) {
        byte[] value = new byte[random.nextInt(1000) == 0 ? 100_000 : random.nextInt(300)];
        random.nextBytes(value);
        cache.put(Keys.encode(id), value);
        expected.put(id, value);
      } else {
        byte[] cached = cache.get(Keys.encode(id), random.nextBoolean());
        if (cached == null) {
          missCount++;
        } else {
          hitCount++;
          assertThat(cached).isEqualTo(expected.get(id));
        }
      }
    }
    assertThat(hitCount).isGreaterThan(10_000);
    assertThat(missCount).isGreaterThan(10_000);
  }
}
