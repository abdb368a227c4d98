package com.cireda.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeySorterTest {
  @Test
  void equalsAStableComparisonSort() {
    var random = new Random(1);
    byte[] alphabet = {0, -1, 1, -128};
    for (int round = 0; round < 100; round++) {
      var writes = new Write[random.nextInt(2000)];
      int symbolCount = 1 + round % alphabet.length;
      for (int index = 0; index < writes.length; index++) {
        byte[] key = new byte[random.nextInt(14)];
        for (int offset = 0; offset < key.length; offset++) {
          key[offset] = alphabet[random.nextInt(symbolCount)];
        }
        writes[index] = new Write(Write.Operation.PUT, key, key);
      }
      Write[] expected = writes.clone();
      Arrays.sort(expected, (first, second) -> Arrays.compareUnsigned(first.key(), second.key()));

      KeySorter.sortByKey(writes);

      assertThat(writes).isEqualTo(expected);
    }
  }
}
