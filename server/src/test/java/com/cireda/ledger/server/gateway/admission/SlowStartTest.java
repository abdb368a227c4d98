package com.cireda.ledger.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  private static final int MAX_WINDOW = 40;

  private final SlowStart slowStart = new SlowStart(MAX_WINDOW, 0);
  private final List<Integer> startedIds = new ArrayList<>();

  private record TestHandshake(int id, boolean isAbandoned, List<Integer> startedIds)
      implements Handshake {
    @Override
    public void start() {
      startedIds.add(id);
    }
  }

  @BeforeEach
  void exhaustBypass() {
    for (int count = 0; count < SlowStart.MAX_BYPASS_BURST; count++) {
      assertThat(slowStart.tryHold(new TestHandshake(-1, false, startedIds), 0)).isFalse();
    }
  }

  @Test
  void startingNodePassesOneHandshakePerInterval() {
    holdHandshakes(100);
    long nowNanos = SlowStart.BYPASS_INTERVAL.toNanos();

    slowStart.updatePhase(false, nowNanos);
    slowStart.releaseHandshakes(0);

    assertThat(startedIds).isEmpty();
    var probe = new TestHandshake(-1, false, startedIds);
    assertThat(slowStart.tryHold(probe, nowNanos)).isFalse();
    assertThat(slowStart.tryHold(probe, nowNanos)).isTrue();
  }

  @Test
  void windowGrowsToItsLimitAndSkipsAbandonedConnections() {
    holdHandshakes(2000);
    slowStart.updatePhase(true, 0);
    slowStart.releaseHandshakes(SlowStart.INITIAL_WINDOW);
    assertThat(startedIds).as("while syncs fill the window").isEmpty();

    var windows = new ArrayList<Integer>();
    for (int round = 0; round < 20; round++) {
      int previousCount = startedIds.size();
      slowStart.releaseHandshakes(0);
      windows.add(startedIds.size() - previousCount);
      IntStream.range(0, windows.getLast()).forEach(_ -> slowStart.finishHandshake());
    }

    assertThat(windows).isSorted().startsWith(SlowStart.INITIAL_WINDOW + 1).endsWith(MAX_WINDOW);
    assertThat(startedIds).startsWith(0, 1998, 2, 1996).allMatch(id -> id % 2 == 0);
  }

  @Test
  void nodeThatStaysUnreadyAnswersEveryoneUntilItIsReady() {
    holdHandshakes(20);
    long durationNanos = SlowStart.DURATION.toNanos();

    slowStart.updatePhase(false, durationNanos);
    slowStart.releaseHandshakes(0);
    assertThat(startedIds).hasSize(10);
    assertThat(slowStart.isActive()).isFalse();

    slowStart.updatePhase(true, 2 * durationNanos);
    assertThat(slowStart.isActive()).isTrue();
    slowStart.updatePhase(true, 3 * durationNanos);
    assertThat(slowStart.isActive()).isFalse();
  }

  /** Those with odd ids are abandoned. */
  private void holdHandshakes(int count) {
    for (int id = 0; id < count; id++) {
      assertThat(slowStart.tryHold(new TestHandshake(id, id % 2 == 1, startedIds), 0)).isTrue();
    }
  }
}
