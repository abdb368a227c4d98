package com.cireda.ledger.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.admission.WorkingMemory.Reservation;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkingMemoryTest {
  private static final int LARGE_BYTES = 8 << 20;

  private final WorkingMemory memory = new WorkingMemory(64 << 20);

  @Test
  void largeRequestsRunInTurnWhileSmallOnesContinue() throws Exception {
    Reservation first = memory.createReservation();
    Reservation second = memory.createReservation();
    assertThat(first.tryReserve(LARGE_BYTES)).isTrue();
    assertThat(second.tryReserve(LARGE_BYTES)).isFalse();
    assertThat(first.tryReserve(LARGE_BYTES)).as("the permit's holder never waits").isTrue();
    assertThat(memory.createReservation().tryReserve(50_000)).isTrue();

    var waiting = CompletableFuture.runAsync(() -> second.reserveBytes(LARGE_BYTES));
    first.releaseBytes();
    waiting.get();
    assertThat(first.tryReserve(LARGE_BYTES)).isFalse();
  }

  @Test
  void mediumRequestsLeaveHalfToSmallOnes() {
    assertThat(countReservations(1 << 20))
        .as("two in the shared bytes and one with the permit")
        .isEqualTo(3);
    assertThat(countReservations(64 << 10)).isEqualTo(32);
  }

  private long countReservations(int byteCount) {
    return Stream.generate(memory::createReservation)
        .limit(1000)
        .filter(reservation -> reservation.tryReserve(byteCount))
        .count();
  }
}
