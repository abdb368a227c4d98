package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BarrierCoalescerTest {
  @Test
  void callersThatArriveDuringABarrierShareTheNextOne() {
    List<CompletableFuture<Receipt>> entries = new ArrayList<>();
    BarrierCoalescer barriers =
        new BarrierCoalescer(
            () -> {
              entries.add(new CompletableFuture<>());
              return entries.getLast();
            },
            () -> 0);
    CompletableFuture<Receipt> first = barriers.submitBarrier();
    List<CompletableFuture<Receipt>> later =
        List.of(barriers.submitBarrier(), barriers.submitBarrier());
    entries.get(0).complete(new Receipt(1, 10, true));
    assertThat(first.join().index()).isEqualTo(1);
    assertThat(later).noneMatch(CompletableFuture::isDone);
    entries.get(1).complete(new Receipt(2, 20, true));
    assertThat(later).allMatch(barrier -> barrier.join().index() == 2);
    assertThat(entries).hasSize(2);
  }

  @Test
  void distantLeaderGetsOneFurtherBarrierPerDistanceStep() {
    List<CompletableFuture<Receipt>> entries = new ArrayList<>();
    var barriers =
        new BarrierCoalescer(
            () -> {
              entries.add(new CompletableFuture<>());
              return entries.getLast();
            },
            () -> 2 * NodeMonitor.DISTANCE_STEP_NANOS);

    List<CompletableFuture<Receipt>> callers =
        Stream.generate(barriers::submitBarrier).limit(5).toList();
    assertThat(entries).hasSize(3);
    entries.get(1).complete(new Receipt(2, 20, true));

    assertThat(entries).hasSize(4);
    assertThat(callers)
        .extracting(CompletableFuture::isDone)
        .containsExactly(false, true, false, false, false);
  }
}
