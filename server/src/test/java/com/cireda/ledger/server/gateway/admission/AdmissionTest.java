package com.cireda.ledger.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.cireda.ledger.server.gateway.problem.ProblemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final LaneLimits LIMITS = new LaneLimits(2, 1, 8, 8, 1000, Duration.ofSeconds(5));

  private final List<FakeRequest> started = new ArrayList<>();
  private long nowNanos;
  private boolean hasCredits = true;
  private boolean hasApplyBacklog;
  private boolean isNodeImpaired;
  private boolean isLogAdvancing = true;
  private boolean prefersFailFast;
  private final Admission admission =
      new Admission(
          _ -> LIMITS,
          _ -> Runnable::run,
          new Admission.Backpressure() {
            @Override
            public boolean allowsStart(Lane lane, long runningBytes) {
              return hasCredits || lane != Lane.BACKFILL;
            }

            @Override
            public boolean hasApplyBacklog() {
              return hasApplyBacklog;
            }

            @Override
            public boolean isLogAdvancing() {
              return isLogAdvancing;
            }

            @Override
            public boolean isNodeImpaired() {
              return isNodeImpaired;
            }
          },
          () -> nowNanos);

  private final class FakeRequest implements Ticket.Task {
    final String client;
    final Ticket ticket;
    ProblemException abortCause;

    FakeRequest(Lane lane, String client, long declaredBytes) {
      this.client = client;
      this.ticket = admission.openTicket(lane, client, declaredBytes, this);
    }

    @Override
    public void run() {
      started.add(this);
    }

    @Override
    public boolean prefersFailFast() {
      return prefersFailFast;
    }

    @Override
    public void abort(ProblemException problem) {
      abortCause = problem;
    }

    void complete() {
      admission.finishTicket(ticket, 0);
      admission.releaseTicket(ticket);
    }
  }

  @Test
  void servesClientsRoundRobin() {
    Stream.of("busy", "busy", "busy", "busy", "busy", "light")
        .forEach(client -> submitRequest(Lane.LIVE_FEED, client));
    for (int index = 0; index < started.size(); index++) {
      started.get(index).complete();
    }
    assertThat(started)
        .extracting(request -> request.client)
        .containsExactly("busy", "busy", "busy", "light", "busy", "busy");
  }

  @Test
  void fullQueueOfAnImpairedNodeDoesNotKeepClientsFromOtherNodes() {
    hasCredits = false;
    IntStream.range(0, 8).forEach(index -> submitRequest(Lane.BACKFILL, "client-" + index));
    assertRefused(429, () -> submitRequest(Lane.BACKFILL, "late"));

    isNodeImpaired = true;
    assertRefused(503, () -> submitRequest(Lane.BACKFILL, "late"));
  }

  @Test
  void busyNodeSendsOnlyFailFastSyncsElsewhereAndOnlyWhileTheLogAdvances() {
    prefersFailFast = true;
    submitRequest(Lane.SYNC, "first");
    submitRequest(Lane.SYNC, "second");
    assertRefused(503, () -> submitRequest(Lane.SYNC, "third"));

    isLogAdvancing = false;
    submitRequest(Lane.SYNC, "during-election");
    isLogAdvancing = true;
    prefersFailFast = false;
    submitRequest(Lane.SYNC, "retry");
    assertThat(admission.getOccupancy(Lane.SYNC).queuedCount()).isEqualTo(2);
  }

  @Test
  void burstAfterAnElectionIsQueuedAndNotSentElsewhere() {
    for (int index = 0; index < 10 * SyncShedder.SYNCS_PER_CONCURRENCY_STEP; index++) {
      submitRequest(Lane.SYNC, "warm-up");
      started.getLast().complete();
    }
    prefersFailFast = true;
    isLogAdvancing = false;
    advanceClock(SyncShedder.MIN_LOG_STALL.multipliedBy(2));
    isLogAdvancing = true;
    IntStream.range(0, 4).forEach(index -> submitRequest(Lane.SYNC, "device-" + index));
    assertThat(admission.getOccupancy(Lane.SYNC).queuedCount()).isEqualTo(2);

    nowNanos += SyncShedder.BURST_DURATION.toNanos();
    assertRefused(503, () -> submitRequest(Lane.SYNC, "late"));
  }

  @Test
  void overloadKeepsTheSyncQueueShortUntilTheRefusalsEnd() {
    IntStream.range(0, 10).forEach(index -> submitRequest(Lane.SYNC, "device-" + index));
    assertRefused(429, () -> submitRequest(Lane.SYNC, "late"));
    started.getFirst().complete();
    advanceClock(SyncShedder.MAX_QUEUE_DELAY_IN_OVERLOAD);
    assertRefused(429, () -> submitRequest(Lane.SYNC, "late"));

    advanceClock(LaneState.OVERLOAD_DURATION);
    submitRequest(Lane.SYNC, "late");
    assertThat(admission.getOccupancy(Lane.SYNC).queuedCount()).isEqualTo(8);
  }

  @Test
  void syncsYieldWhileTheEventLoopIsLate() {
    nowNanos += 2 * Admission.MAX_TICK_GAP.toNanos();
    submitRequest(Lane.SYNC, "first");
    submitRequest(Lane.SYNC, "second");
    assertThat(started).hasSize(1);

    admission.handleTick();
    assertThat(started).hasSize(2);
  }

  @Test
  void oneClientCannotFillTheQueue() {
    hasCredits = false;
    IntStream.range(0, 4).forEach(_ -> submitRequest(Lane.BACKFILL, "busy"));
    assertRefused(429, () -> submitRequest(Lane.BACKFILL, "busy"));

    IntStream.range(0, 4).forEach(index -> submitRequest(Lane.BACKFILL, "light-" + index));
    assertRefused(429, () -> submitRequest(Lane.BACKFILL, "late"));
  }

  @Test
  void oneClientCannotFillTheMemoryBudget() {
    admission.reserveBytes(new FakeRequest(Lane.BACKFILL, "busy", 400).ticket, 400);
    assertRefused(429, () -> new FakeRequest(Lane.BACKFILL, "busy", 400));

    admission.reserveBytes(new FakeRequest(Lane.BACKFILL, "light", 400).ticket, 400);
    assertRefused(503, () -> new FakeRequest(Lane.BACKFILL, "late", 400));
  }

  @Test
  void fullBackfillLaneDoesNotDelaySyncs() {
    IntStream.range(0, 10).forEach(index -> submitRequest(Lane.BACKFILL, "source-" + index));
    assertRefused(429, () -> submitRequest(Lane.BACKFILL, "late"));
    assertThat(started).hasSize(2);

    FakeRequest sync = submitRequest(Lane.SYNC, "device");
    assertThat(started).endsWith(sync);
  }

  @Test
  void backfillYieldsWhileSyncsArriveWithoutStarving() {
    submitRequest(Lane.SYNC, "device").complete();
    submitRequest(Lane.BACKFILL, "source");
    submitRequest(Lane.BACKFILL, "source");
    assertThat(admission.getOccupancy(Lane.BACKFILL).runningCount()).isEqualTo(1);

    advanceClock(Admission.SYNC_ACTIVITY_WINDOW);
    assertThat(admission.getOccupancy(Lane.BACKFILL).runningCount()).isEqualTo(2);
  }

  @Test
  void backfillWaitsForApplyWhileSyncsArriveWithoutStarving() {
    hasApplyBacklog = true;
    submitRequest(Lane.SYNC, "device").complete();
    submitRequest(Lane.BACKFILL, "source").complete();
    submitRequest(Lane.BACKFILL, "source");
    for (int i = 0; i < 4; i++) {
      assertThat(admission.getOccupancy(Lane.BACKFILL).runningCount()).isZero();
      submitRequest(Lane.SYNC, "device").complete();
      advanceClock(Admission.MAX_BACKFILL_DEFERRAL.dividedBy(4));
    }
    assertThat(admission.getOccupancy(Lane.BACKFILL).runningCount()).isEqualTo(1);
  }

  @Test
  void laneYieldsToHigherLaneThatHasQueuedRequests() {
    IntStream.range(0, 3).forEach(index -> submitRequest(Lane.IDENTITY, "steward-" + index));
    submitRequest(Lane.LIVE_FEED, "source");
    submitRequest(Lane.LIVE_FEED, "source");
    assertThat(admission.getOccupancy(Lane.LIVE_FEED).runningCount()).isEqualTo(1);

    started.getFirst().complete();
    assertThat(admission.getOccupancy(Lane.LIVE_FEED).runningCount()).isEqualTo(2);
  }

  @Test
  void backfillWaitsForCredits() {
    hasCredits = false;
    FakeRequest batch = submitRequest(Lane.BACKFILL, "source");
    advanceClock(Duration.ofSeconds(1));
    assertThat(started).isEmpty();

    hasCredits = true;
    admission.handleTick();
    assertThat(started).containsExactly(batch);
    assertThat(batch.abortCause).isNull();
  }

  @Test
  void requestRefusedAfterQueueTimeoutNeverRuns() {
    hasCredits = false;
    FakeRequest batch = submitRequest(Lane.BACKFILL, "source");
    advanceClock(LIMITS.queueTimeout());
    hasCredits = true;
    admission.handleTick();

    assertThat(batch.abortCause.getStatus()).isEqualTo(429);
    assertThat(started).isEmpty();
  }

  @Test
  void declaredLengthReservesNothing() {
    IntStream.range(0, 100).forEach(index -> new FakeRequest(Lane.SYNC, "stalled-" + index, 1000));
    assertThat(admission.getOccupancy(Lane.SYNC)).isEqualTo(new Admission.Occupancy(0, 0, 0));
    FakeRequest sync = submitRequest(Lane.SYNC, "device");
    assertThat(started).containsExactly(sync);
  }

  @Test
  void slowUploadIsAbortedOnlyWhenItsMemoryIsNeeded() {
    FakeRequest slow = new FakeRequest(Lane.SYNC, "slow", 1000);
    admission.reserveBytes(slow.ticket, 900);
    advanceClock(LaneState.SLOW_TRANSFER_AGE);
    admission.reserveBytes(new FakeRequest(Lane.SYNC, "small", 100).ticket, 100);
    assertThat(slow.abortCause).isNull();

    admission.reserveBytes(new FakeRequest(Lane.SYNC, "large", 500).ticket, 500);
    assertThat(slow.abortCause).isNotNull();
    assertRefused(503, () -> admission.enqueueTicket(slow.ticket));
  }

  @Test
  void stalledConnectionsDoNotLockOutTheirOwnDevice() {
    List<FakeRequest> stalled =
        Stream.generate(() -> new FakeRequest(Lane.SYNC, "device", 10)).limit(8).toList();
    assertRefused(429, () -> submitRequest(Lane.SYNC, "device"));

    advanceClock(LaneState.SLOW_TRANSFER_AGE);
    FakeRequest sync = submitRequest(Lane.SYNC, "device");
    assertThat(started).containsExactly(sync);
    assertThat(stalled)
        .filteredOn(request -> request.abortCause != null)
        .containsExactly(stalled.getFirst());
  }

  @Test
  void stalledDownloadHoldsNoWorkerAndTimesOut() {
    FakeRequest stalled = submitRequest(Lane.SYNC, "device");
    admission.finishTicket(stalled.ticket, 700);
    assertThat(admission.getOccupancy(Lane.SYNC)).isEqualTo(new Admission.Occupancy(0, 0, 700));

    advanceClock(LaneState.TRANSFER_TIMEOUT);
    assertThat(stalled.abortCause).isNotNull();
    assertThat(admission.getOccupancy(Lane.SYNC).bytes()).isZero();
  }

  @Test
  void randomTrafficStaysWithinLimitsAndEndsEachRequestOnce() {
    Random random = new Random(1);
    List<FakeRequest> enqueued = new ArrayList<>();
    int completedCount = 0;
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(5) < 2 && completedCount < started.size()) {
        started.get(completedCount++).complete();
      } else {
        trySubmit(random).ifPresent(enqueued::add);
      }
      hasCredits = random.nextBoolean();
      advanceClock(Duration.ofMillis(random.nextInt(100)));
      for (Lane lane : Lane.values()) {
        Admission.Occupancy occupancy = admission.getOccupancy(lane);
        assertThat(occupancy.runningCount()).isBetween(0, LIMITS.maxRunning());
        assertThat(occupancy.queuedCount()).isBetween(0, LIMITS.maxQueued());
        assertThat(occupancy.bytes()).isBetween(0L, LIMITS.maxBytes());
      }
    }
    advanceClock(LaneState.TRANSFER_TIMEOUT);
    List.copyOf(started.subList(completedCount, started.size())).forEach(FakeRequest::complete);

    Set<FakeRequest> executed = Set.copyOf(started);
    assertThat(started).hasSameSizeAs(executed);
    assertThat(enqueued)
        .allMatch(request -> executed.contains(request) == (request.abortCause == null))
        .anyMatch(request -> request.abortCause != null);
    assertThat(Stream.of(Lane.values()).map(admission::getOccupancy))
        .containsOnly(new Admission.Occupancy(0, 0, 0));
  }

  private Optional<FakeRequest> trySubmit(Random random) {
    int byteCount = random.nextInt(200);
    try {
      Lane lane = List.of(Lane.values()).get(random.nextInt(Lane.values().length));
      FakeRequest request = new FakeRequest(lane, "client-" + random.nextInt(5), byteCount);
      admission.reserveBytes(request.ticket, byteCount);
      if (random.nextInt(10) == 0) {
        return Optional.empty(); // The upload stalls.
      }
      admission.enqueueTicket(request.ticket);
      return Optional.of(request);
    } catch (ProblemException refusal) {
      return Optional.empty();
    }
  }

  private FakeRequest submitRequest(Lane lane, String client) {
    FakeRequest request = new FakeRequest(lane, client, 0);
    admission.enqueueTicket(request.ticket);
    return request;
  }

  /** Moves the clock just past {@code duration}. */
  private void advanceClock(Duration duration) {
    nowNanos += duration.toNanos() + 1;
    admission.handleTick();
  }

  private static void assertRefused(int expectedStatus, Runnable action) {
    assertThat(catchThrowableOfType(ProblemException.class, action::run).getStatus())
        .isEqualTo(expectedStatus);
  }
}
