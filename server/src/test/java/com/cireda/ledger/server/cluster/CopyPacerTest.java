package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyPacerTest {
  private final CopyPacer pacer = new CopyPacer(/* bytesPerSecond= */ 1_000_000_000, 0);

  @Test
  void allSourcesShareTheHighestRate() {
    assertThat(Stream.of("a", "b", "c").map(id -> pacer.reserveTransfer(id, 10, 0, nanos -> nanos)))
        .containsExactly(10L, 20L, 30L);
  }

  @Test
  void onlyCopiesFromOneSourceShareItsReducedRate() {
    assertThat(
            Stream.of("a", "b", "a")
                .map(id -> pacer.reserveTransfer(id, 10, 0, nanos -> 10 * nanos)))
        .containsExactly(100L, 100L, 200L);
  }
}
