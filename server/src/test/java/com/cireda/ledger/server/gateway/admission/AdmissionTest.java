package com.cireda.ledger.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.problem.ProblemException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final int SLOT_COUNT = 8;
  private static final int MEMORY_BYTES = 64 << 20;
  private static final Duration TICK = Admission.TICK_INTERVAL;

  private final Deque<TestRequest> running = new ArrayDeque<>();
  private long nowNanos;
  private boolean allowsStart = true;
  private Duration peerSyncWait;

  private final Admission admission =
      new Admission(
          _ -> new Priority.Limits(SLOT_COUNT, MEMORY_BYTES),
          new Admission.Backpressure() {
            @Override
            public boolean allowsStart(Priority priority, long runningBytes) {
              return allowsStart;
            }

            @Override
            public Duration findPeerSyncWait() {
              return peerSyncWait;
            }
          },
          () -> nowNanos);

  private final class TestRequest implements Ticket.Task {
    final Object client;
    final int bodyBytes;
    Ticket ticket;
    ProblemException problem;
    int sentBytes;
    int startCount;

    TestRequest(Priority priority, Object client, int bodyBytes) {
      this.client = client;
      this.bodyBytes = bodyBytes;
      try {
        ticket = admission.openTicket(priority, client, bodyBytes, this);
      } catch (ProblemException e) {
        problem = e;
      }
    }

    boolean isUploading() {
      return problem == null && sentBytes < bodyBytes;
    }

    TestRequest sendBytes(int byteCount) {
      if (isUploading()) {
        sentBytes = Math.min(bodyBytes, sentBytes + byteCount);
        try {
          admission.reserveBytes(ticket, sentBytes);
          if (sentBytes == bodyBytes) {
            admission.enqueueTicket(ticket);
          }
        } catch (ProblemException e) {
          problem = e;
          admission.releaseTicket(ticket);
        }
      }
      return this;
    }

    @Override
    public void start() {
      startCount++;
      running.add(this);
    }

    @Override
    public void abort(ProblemException cause) {
      problem = cause;
    }
  }

  /** Devices that honour {@code Retry-After}, with up to a second of jitter. */
  private final class Fleet {
    static final int DEVICE_COUNT = 2700;

    final Random random;
    final long[] dueNanos = new long[DEVICE_COUNT];
    final long[] sendNanos;
    final TestRequest[] attempts = new TestRequest[DEVICE_COUNT];
    long servedCount;
    long refusedCount;
    long maxWaitNanos;

    Fleet(long seed) {
      random = new Random(seed);
      sendNanos = random.longs(DEVICE_COUNT, 0, 1_000_000_000).toArray();
    }

    void runSyncs(int seconds, int syncsPerSecond, boolean repeatsSyncs) {
      long endNanos = nowNanos + seconds * 1_000_000_000L;
      while (nowNanos < endNanos) {
        IntStream.range(0, DEVICE_COUNT).forEach(this::sendIfDue);
        for (int i = 0; i < syncsPerSecond * TICK.toMillis() / 1000 && !running.isEmpty(); i++) {
          int device = (int) finishNext().client;
          maxWaitNanos = Math.max(maxWaitNanos, nowNanos - dueNanos[device]);
          dueNanos[device] = nowNanos;
          sendNanos[device] = repeatsSyncs ? nowNanos : Long.MAX_VALUE;
          attempts[device] = null;
          servedCount++;
        }
        advanceClock(TICK);
      }
    }

    private void sendIfDue(int device) {
      if (attempts[device] == null && sendNanos[device] <= nowNanos) {
        attempts[device] = sendRequest(Priority.SYNC, device);
      }
      if (attempts[device] != null && attempts[device].problem != null) {
        double delaySeconds = attempts[device].problem.getRetryAfterSeconds() + random.nextDouble();
        sendNanos[device] = nowNanos + (long) (1e9 * delaySeconds);
        attempts[device] = null;
        refusedCount++;
      }
    }
  }

  @Test
  void servesClientsRoundRobin() {
    allowsStart = false;
    List.of("a", "a", "a", "b", "b", "c")
        .forEach(client -> sendRequest(Priority.LIVE_FEED, client));

    allowsStart = true;
    advanceClock(TICK);

    assertThat(running)
        .extracting(request -> request.client)
        .containsExactly("a", "b", "c", "a", "b", "a");
  }

  @Test
  void lowerPriorityNeitherDelaysAHigherOneNorStarves() {
    sendRequests(Priority.BACKFILL, 100);
    sendRequests(Priority.SYNC, 100);
    assertThat(admission.getOccupancy(Priority.SYNC).runningCount()).isEqualTo(SLOT_COUNT);

    IntStream.range(0, 50).forEach(_ -> finishNext());

    assertThat(admission.getOccupancy(Priority.SYNC).runningCount()).isEqualTo(SLOT_COUNT);
    assertThat(admission.getOccupancy(Priority.BACKFILL).runningCount()).isEqualTo(1);
    assertThat(sendRequest(Priority.INTERACTIVE, "auditor").startCount).isEqualTo(1);
  }

  @Test
  void refusedClientKeepsItsTurn() {
    sendRequests(Priority.SYNC, SLOT_COUNT + 1);
    advanceClock(Duration.ofMillis(2500));
    ProblemException refusal = sendRequest(Priority.SYNC, "refused").problem;
    assertThat(refusal.getCode()).isEqualTo("queueFull");
    assertThat(refusal.getRetryAfterSeconds()).isEqualTo(2);
    finishNext();
    advanceClock(Duration.ofSeconds(2));
    TestRequest newcomer = sendRequest(Priority.SYNC, "newcomer");

    TestRequest returned = sendRequest(Priority.SYNC, "refused");
    finishNext();

    assertThat(returned.startCount).isEqualTo(1);
    assertThat(newcomer.startCount).isZero();
  }

  @Test
  void returningClientsOldTurnDoesNotLengthenTheWaitOfNewcomers() {
    sendRequests(Priority.SYNC, SLOT_COUNT + 1);
    advanceClock(Duration.ofSeconds(2));
    assertThat(sendRequest(Priority.SYNC, "refused").problem).isNotNull();
    finishNext();
    advanceClock(Duration.ofSeconds(30));

    sendRequest(Priority.SYNC, "refused");
    advanceClock(Duration.ofMillis(200));

    assertThat(sendRequest(Priority.SYNC, "newcomer").problem).isNull();
  }

  /** Every device syncs again at once, so first come, first served takes the same time for each. */
  @ParameterizedTest
  @CsvSource({"100, 3", "400, 1.2", "1000, 1.2"})
  void sustainedOverloadKeepsSlotsBusyAndWaitsEvenWithFewRefusals(
      int syncsPerSecond, double maxRefusalsPerSync) {
    int seconds = 120;
    var fleet = new Fleet(syncsPerSecond);

    fleet.runSyncs(seconds, syncsPerSecond, true);

    assertThat(fleet.servedCount).isGreaterThan(98L * syncsPerSecond * seconds / 100);
    assertThat((double) fleet.refusedCount / fleet.servedCount).isLessThan(maxRefusalsPerSync);
    assertThat(fleet.maxWaitNanos / 1e9).isLessThan(1 + 1.5 * Fleet.DEVICE_COUNT / syncsPerSecond);
  }

  @Test
  void backlogOfASlowPeriodDrainsAtTheFullRate() {
    var fleet = new Fleet(1);
    fleet.runSyncs(5, 1000, true);
    fleet.runSyncs(40, 100, true);
    long previousCount = fleet.servedCount;

    fleet.runSyncs(5, 1000, false);

    assertThat(fleet.servedCount - previousCount).isEqualTo(Fleet.DEVICE_COUNT);
  }

  @Test
  void slowUploadsThatExceedTheMemoryAllFinishBesideFastOnes() {
    int bodyBytes = 75_000;
    int bytesPerTick = (int) (50_000 / 8 * TICK.toMillis() / 1000);
    var uploads = new ArrayList<TestRequest>();
    IntStream.range(0, 2500)
        .forEach(device -> uploads.add(new TestRequest(Priority.SYNC, device, bodyBytes)));

    for (int tick = 1; tick <= Duration.ofSeconds(90).dividedBy(TICK); tick++) {
      uploads.forEach(upload -> upload.sendBytes(bytesPerTick));
      assertThat(new TestRequest(Priority.SYNC, "fast", bodyBytes).sendBytes(bodyBytes).problem)
          .isNull();
      while (!running.isEmpty()) {
        finishNext();
      }
      advanceClock(TICK);
      if (tick % 100 == 0) {
        assertThat(uploads)
            .noneMatch(upload -> upload.problem != null && upload.sentBytes > bodyBytes / 10);
        uploads.replaceAll(upload ->
            upload.problem == null
                ? upload
                : new TestRequest(Priority.SYNC, upload.client, bodyBytes));
      }
    }

    assertThat(uploads).allMatch(upload -> upload.startCount == 1);
  }

  @Test
  void stalledTransferIsAbortedSoonerWhileMemoryIsScarce() {
    TestRequest stalled = new TestRequest(Priority.SYNC, "stalled", 1000).sendBytes(1);
    advanceClock(Admission.SCARCE_STALL_TIMEOUT.plus(TICK));
    assertThat(stalled.problem).isNull();

    TestRequest large = new TestRequest(Priority.SYNC, "large", MEMORY_BYTES / 2);
    for (int step = 0; step < 60; step++) {
      large.sendBytes(1000);
      advanceClock(Duration.ofSeconds(10));
    }

    assertThat(stalled.problem.getStatus()).isEqualTo(408);
    assertThat(large.problem).isNull();
  }

  @Test
  void stalledUploadsLockOutNeitherTheirOwnDeviceNorOthers() {
    for (int index = 0; index < 1000; index++) {
      new TestRequest(Priority.SYNC, index < 8 ? "own" : index, 100_000).sendBytes(1);
    }
    advanceClock(Duration.ofSeconds(1));

    assertThat(admission.getOccupancy(Priority.SYNC).bytes()).isGreaterThan(MEMORY_BYTES / 2);
    assertThat(sendRequest(Priority.SYNC, "own").startCount).isEqualTo(1);
    assertThat(sendRequest(Priority.SYNC, "other").startCount).isEqualTo(1);
  }

  @Test
  void oneClientCannotFillTheMemory() {
    allowsStart = false;
    while (sendRequest(Priority.INTERACTIVE, "greedy").problem == null) {
      assertThat(admission.getOccupancy(Priority.INTERACTIVE).bytes())
          .isLessThan(MEMORY_BYTES * 3L / 5);
    }

    assertThat(sendRequest(Priority.INTERACTIVE, "greedy").problem.getCode())
        .isEqualTo("tooManyRequests");
    assertThat(sendRequest(Priority.INTERACTIVE, "other").problem).isNull();
  }

  @Test
  void onlyANodeThatIsSlowerThanItsPeersSendsClientsElsewhere() {
    sendRequests(Priority.SYNC, 100);
    advanceClock(Duration.ofSeconds(2));
    assertThat(admission.isBehindPeers()).as("without peers").isFalse();

    peerSyncWait = Duration.ofMillis(100);
    assertThat(sendRequest(Priority.SYNC, "a").problem.getStatus()).isEqualTo(429);

    peerSyncWait = Duration.ofMillis(5);
    assertThat(sendRequest(Priority.SYNC, "b").problem.getStatus()).isEqualTo(503);

    while (running.size() > 1) {
      finishNext();
    }
    advanceClock(TICK);
    assertThat(admission.isBehindPeers()).as("with one slow sync").isFalse();
  }

  @Test
  void nodeWithALongerBacklogThanBusyPeersSendsNewcomersElsewhere() {
    sendRequests(Priority.SYNC, 100);
    advanceClock(Duration.ofSeconds(4));

    peerSyncWait = Duration.ofSeconds(3);
    assertThat(sendRequest(Priority.SYNC, "a").problem.getStatus()).isEqualTo(429);

    peerSyncWait = Duration.ofSeconds(1);
    assertThat(sendRequest(Priority.SYNC, "b").problem.getStatus()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomTrafficEndsEachRequestOnceAndReleasesEverything(long seed) {
    var random = new Random(seed);
    var requests = new ArrayList<TestRequest>();
    for (int step = 0; step < 5000; step++) {
      Priority priority = List.of(Priority.values()).get(random.nextInt(Priority.values().length));
      requests.add(new TestRequest(priority, random.nextInt(20), 1 + random.nextInt(4 << 20)));
      requests.get(Math.max(0, step - random.nextInt(20))).sendBytes(random.nextInt(8 << 20));
      allowsStart = random.nextInt(4) > 0;
      if (random.nextInt(3) == 0 && !running.isEmpty()) {
        finishNext();
      }
      advanceClock(Duration.ofMillis(random.nextInt(200)));
      assertThat(admission.getOccupancy(priority).runningCount()).isLessThanOrEqualTo(SLOT_COUNT);
      assertThat(admission.getOccupancy(priority).bytes()).isLessThanOrEqualTo(MEMORY_BYTES);
    }
    advanceClock(Admission.STALL_TIMEOUT.plus(TICK));
    while (!running.isEmpty()) {
      finishNext();
    }

    assertThat(requests)
        .allMatch(request -> request.startCount == (request.problem == null ? 1 : 0));
    assertThat(requests)
        .extracting(request -> request.problem == null ? 200 : request.problem.getStatus())
        .contains(200, 408, 429);
    assertThat(Priority.values())
        .extracting(admission::getOccupancy)
        .containsOnly(new Admission.Occupancy(0, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadsThatOpenTogetherStayWithinTheirClientsShare(boolean isChunked) {
    List<TestRequest> uploads =
        Stream.generate(() -> new TestRequest(Priority.SYNC, "a", isChunked ? 0 : 2 << 20))
            .limit(64)
            .toList();
    advanceClock(Duration.ofSeconds(1));
    uploads.forEach(upload -> growUpload(upload, 2 << 20));
    assertThat(admission.getOccupancy(Priority.SYNC).bytes())
        .isBetween(MEMORY_BYTES / 4L, MEMORY_BYTES / 2L + (2 << 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowChunkedUploadsLeaveAQuarterOfTheMemory(boolean growsLate) {
    List<TestRequest> uploads =
        IntStream.range(0, 64)
            .mapToObj(client -> new TestRequest(Priority.SYNC, client, 0))
            .toList();
    advanceClock(Duration.ofSeconds(growsLate ? 1 : 0));
    uploads.forEach(upload -> growUpload(upload, 2 << 20));
    advanceClock(Duration.ofSeconds(1));
    assertThat(admission.getOccupancy(Priority.SYNC).bytes())
        .isBetween(MEMORY_BYTES / 2L, MEMORY_BYTES / 4L * 3);
  }

  @ParameterizedTest
  @CsvSource({"1, 500000, 0.52", "1, 7000000, 0.6", "400, 7000000, 0.8", "400, 500000, 1.5"})
  void unreadRepliesStayWithinTheMemory(int clientCount, int replyBytes, double maxShare) {
    List<TestRequest> requests =
        IntStream.range(0, 400)
            .mapToObj(index -> new TestRequest(Priority.SYNC, index % clientCount, 0))
            .toList();
    requests.forEach(request -> admission.enqueueTicket(request.ticket));
    while (!running.isEmpty()) {
      Ticket ticket = running.remove().ticket;
      if (!admission.finishTicket(ticket, replyBytes)) {
        admission.releaseTicket(ticket);
      }
    }
    assertThat((double) admission.getOccupancy(Priority.SYNC).bytes() / MEMORY_BYTES)
        .isBetween(0.4, maxShare);
  }

  private void growUpload(TestRequest upload, int byteCount) {
    try {
      admission.reserveBytes(upload.ticket, byteCount);
    } catch (ProblemException _) {
      admission.releaseTicket(upload.ticket);
    }
  }

  private TestRequest sendRequest(Priority priority, Object client) {
    return new TestRequest(priority, client, 1).sendBytes(1);
  }

  private void sendRequests(Priority priority, int clientCount) {
    IntStream.range(0, clientCount).forEach(client -> sendRequest(priority, client));
  }

  private TestRequest finishNext() {
    TestRequest request = running.remove();
    admission.finishTicket(request.ticket, 0);
    admission.releaseTicket(request.ticket);
    return request;
  }

  private void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
    admission.handleTick();
  }
}
