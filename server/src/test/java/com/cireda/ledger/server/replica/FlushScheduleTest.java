package com.cireda.ledger.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlushScheduleTest {
  @Test
  void storesThatWereLateTogetherFlushApartAgain() {
    var schedule = new FlushSchedule<String>(40);
    List<String> stores = List.of("a", "b", "c", "d");

    assertThat(
            Stream.of(0, 10, 20, 100, 110, 120, 130, 140)
                .map(offset -> String.join("", schedule.takeDueStores(stores, offset))))
        .containsExactly("", "a", "b", "abcd", "c", "d", "a", "b");
  }
}
