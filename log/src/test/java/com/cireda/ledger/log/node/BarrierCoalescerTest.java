package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BarrierCoalescerTest {
  @Test
  void callersThatArriveDuringABarrierShareTheNextOne() {
    List<CompletableFuture<Receipt>> entries = new ArrayList<>();
    BarrierCoalescer barriers =
        new BarrierCoalescer(() -> {
          entries.add(new CompletableFuture<>());
          return entries.getLast();
        });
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
}
