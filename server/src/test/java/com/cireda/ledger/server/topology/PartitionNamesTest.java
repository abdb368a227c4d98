package com.cireda.ledger.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionNamesTest {
  @Test
  void joinsConsecutiveNumbers() {
    assertThat(PartitionNames.formatRanges(IntStream.range(0, 64).boxed().toList()))
        .isEqualTo("partitions 0-63");
    assertThat(PartitionNames.formatRanges(List.of(9, 2, 0, 1, 11, 12)))
        .isEqualTo("partitions 0-2, 9, 11-12");
  }

  @Test
  void countsPartitionsBeyondEightRanges() {
    assertThat(PartitionNames.formatRanges(IntStream.range(0, 32).mapToObj(i -> 2 * i).toList()))
        .isEqualTo("partitions 0, 2, 4, 6, 8, 10, 12, 14 and 24 more");
  }
}
