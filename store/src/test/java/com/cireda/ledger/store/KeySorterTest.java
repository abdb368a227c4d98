package com.cireda.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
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
      int[] indexes = new int[writes.length];
      var keysByIndex = new HashMap<Integer, byte[]>();
      for (int number = 0, index = 0;
          number < writes.length;
          index += WriteRecords.measureBytes(writes[number++])) {
        indexes[number] = index;
        keysByIndex.put(index, writes[number].key());
      }
      List<Integer> expected =
          IntStream.of(indexes)
              .boxed()
              .sorted(Comparator.comparing(keysByIndex::get, Arrays::compareUnsigned))
              .toList();

      KeySorter.sortByKey(WriteRecords.encodeWrites(List.of(writes)), indexes);

      assertThat(IntStream.of(indexes).boxed().toList()).isEqualTo(expected);
    }
  }
}
