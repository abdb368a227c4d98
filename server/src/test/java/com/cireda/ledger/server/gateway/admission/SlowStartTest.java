package com.cireda.ledger.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowStartTest {
  private static final int MAX_WINDOW = 40;

  private final SlowStart slowStart = new SlowStart(MAX_WINDOW, 0);
  private final List<Integer> startedIds = new ArrayList<>();
  private final List<Integer> closedIds = new ArrayList<>();

  private final class TestHandshake implements Handshake {
    private final int id;
    private final boolean isAbandoned;

    TestHandshake(int id, boolean isAbandoned) {
      this.id = id;
      this.isAbandoned = isAbandoned;
    }

    @Override
    public boolean isAbandoned() {
      return isAbandoned;
    }

    @Override
    public void start() {
      startedIds.add(id);
    }

    @Override
    public void close() {
      closedIds.add(id);
    }
  }

  @BeforeEach
  void exhaustBypass() {
    for (int count = 0; count < SlowStart.MAX_BYPASS_BURST; count++) {
      assertThat(slowStart.tryHold(new TestHandshake(-1, false), 0)).isFalse();
    }
  }

  @Test
  void startingNodePassesOneHandshakePerInterval() {
    holdHandshakes(100);
    long nowNanos = SlowStart.BYPASS_INTERVAL.toNanos();

    slowStart.updatePhase(false, nowNanos);
    slowStart.releaseHandshakes(0);

    assertThat(startedIds).isEmpty();
    var probe = new TestHandshake(-1, false);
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closesExcessConnectionsOnlyIfOtherNodesServedUntilItWasReady(boolean isReturning) {
    holdHandshakes(100);
    long maxDelayNanos = SlowStart.MAX_RETURNING_DELAY.toNanos();
    slowStart.recordPeerService(isReturning);
    slowStart.shedHandshakes(true, 0, maxDelayNanos + 1);
    assertThat(closedIds).as("before readiness").isEmpty();

    slowStart.updatePhase(true, 0);
    slowStart.recordPeerService(true);
    slowStart.releaseHandshakes(0);
    slowStart.shedHandshakes(true, 0, maxDelayNanos);
    assertThat(closedIds).as("within the delay").isEmpty();
    slowStart.shedHandshakes(false, 0, maxDelayNanos + 1);
    assertThat(closedIds).as("while the other nodes are busy").isEmpty();

    slowStart.shedHandshakes(true, 0, maxDelayNanos + 1);
    assertThat(closedIds.contains(50)).isEqualTo(isReturning);
    assertThat(startedIds).isNotEmpty().noneMatch(closedIds::contains);
  }

  @Test
  void slowSyncsShrinkTheWindowOfAReturningNode() {
    slowStart.recordPeerService(true);
    slowStart.updatePhase(true, 0);
    holdHandshakes(2000);
    while (startedIds.size() < 500) {
      int previousCount = startedIds.size();
      slowStart.releaseHandshakes(0);
      IntStream.range(previousCount, startedIds.size()).forEach(_ -> slowStart.finishHandshake());
    }
    startedIds.clear();
    long slowNanos = SlowStart.MAX_RETURNING_SYNC_WAIT.toNanos() + 1;

    IntStream.range(0, 20).forEach(_ -> slowStart.shedHandshakes(true, slowNanos, 0));
    slowStart.releaseHandshakes(0);

    assertThat(startedIds).hasSize(1);
  }

  @Test
  void returningNodeHoldsNothingWhileConnectionsAreRare() {
    slowStart.recordPeerService(true);
    slowStart.updatePhase(true, 0);

    for (int id = 1; id < 20; id++) {
      long nowNanos = id * SlowStart.BYPASS_INTERVAL.toNanos();
      slowStart.shedHandshakes(true, nowNanos, nowNanos);
      assertThat(slowStart.tryHold(new TestHandshake(id, false), nowNanos)).isFalse();
    }
  }

  /** Those with odd ids are abandoned. */
  private void holdHandshakes(int count) {
    for (int id = 0; id < count; id++) {
      assertThat(slowStart.tryHold(new TestHandshake(id, id % 2 == 1), 0)).isTrue();
    }
  }
}
