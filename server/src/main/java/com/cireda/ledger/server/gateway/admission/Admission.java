package com.cireda.ledger.server.gateway.admission;

import com.cireda.ledger.server.gateway.admission.Ticket.Phase;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests execute and when, by priority and queue delay. Every refusal happens
 * before the request reaches the log, so 429 and 503 guarantee that nothing was applied. A request
 * occupies a slot only between its upload and its download; see journal/admission.md.
 */
public final class Admission {
  /** The delay between calls of {@link #handleTick}. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  /** The shortest {@code Retry-After}: below it, waiting in the queue is the faster way. */
  static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(1);

  /** A shorter wait is a burst or a pause, and says nothing about load. */
  static final Duration TOLERATED_DELAY = Duration.ofMillis(50);

  /** A client whose handshake is held for longer has no other gateway to connect to. */
  private static final Duration CONNECT_HEDGE_DELAY = Duration.ofMillis(150);

  /** A smaller difference between two nodes' waits is not worth another handshake. */
  private static final Duration MAX_WAIT_IMBALANCE = Duration.ofSeconds(2);

  static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);

  /** An upload that takes longer must reserve its declared size, and only growth can then fail. */
  static final Duration FAST_UPLOAD_DURATION = Duration.ofMillis(500);

  /** How long a transfer may stand still, and how long while memory is scarce. */
  static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  static final Duration SCARCE_STALL_TIMEOUT = Duration.ofSeconds(15);

  /** What admission needs to know of the cluster. No method blocks. */
  public interface Backpressure {
    /** Whether a request of {@code priority} may start beside {@code runningBytes} of others. */
    boolean allowsStart(Priority priority, long runningBytes);

    /** Whether this node applies the log later than the others, whatever the cluster's load. */
    default boolean isNodeImpaired() {
      return false;
    }

    default boolean isNodeReady() {
      return true;
    }

    /** Returns the typical {@link #getSyncWait} of the other ready nodes, or null without any. */
    default @Nullable Duration findPeerSyncWait() {
      return null;
    }
  }

  /** The requests of one priority, for metrics. */
  public record Occupancy(int runningCount, int queuedCount, long bytes) {}

  private static final class Level {
    final Priority.Limits limits;
    final TurnQueue queue;
    final MemoryBudget memory;
    final WorkingMemory workingMemory;
    int runningCount;
    long runningBytes;

    Level(Priority.Limits limits, LongSupplier nanoClock) {
      this.limits = limits;
      queue = new TurnQueue(nanoClock);
      memory = new MemoryBudget(limits.memoryBytes());
      workingMemory = new WorkingMemory(limits.memoryBytes());
    }
  }

  private final Map<Priority, Level> levels = new EnumMap<>(Priority.class);
  private final Set<Ticket> transfers = new LinkedHashSet<>();
  private final SequencedSet<Ticket> unansweredSyncs = new LinkedHashSet<>();
  private final SlowStart slowStart;
  private final Backpressure backpressure;
  private final LongSupplier nanoClock;
  private volatile Duration syncWait = Duration.ZERO;

  public Admission(
      Function<Priority, Priority.Limits> limits,
      Backpressure backpressure,
      LongSupplier nanoClock) {
    for (Priority priority : Priority.values()) {
      levels.put(priority, new Level(limits.apply(priority), nanoClock));
    }
    this.backpressure = backpressure;
    this.nanoClock = nanoClock;
    slowStart = new SlowStart(2 * limits.apply(Priority.SYNC).slotCount(), nanoClock.getAsLong());
  }

  /** Whether {@link #tryHoldHandshake} may return true. */
  public boolean isHoldingHandshakes() {
    return slowStart.isActive();
  }

  /** Returns false if the caller may proceed with {@code handshake}, which is then not called. */
  public boolean tryHoldHandshake(Handshake handshake) {
    if (!slowStart.isActive()) {
      return false;
    }
    synchronized (this) {
      boolean isHeld = slowStart.tryHold(handshake, nanoClock.getAsLong());
      slowStart.releaseHandshakes(unansweredSyncs.size());
      return isHeld;
    }
  }

  public synchronized void finishHandshake() {
    slowStart.finishHandshake();
    slowStart.releaseHandshakes(unansweredSyncs.size());
  }

  /**
   * Admits a request whose body has not been read, or throws a 429 or 503 problem. {@code
   * declaredBytes} is checked but not yet reserved.
   */
  public synchronized Ticket openTicket(
      Priority priority, Object client, long declaredBytes, Ticket.Task task) {
    long now = nanoClock.getAsLong();
    Level level = getLevel(priority);
    var ticket =
        new Ticket(
            priority, client, declaredBytes, task, level.workingMemory.createReservation(), now);
    if (level.queue.estimateDelayNanos(client, now) > MAX_QUEUE_DELAY.toNanos()) {
      throw refuseForLoad(ticket, "The request would wait longer than " + MAX_QUEUE_DELAY, now);
    }

    if (!level.memory.isWithinShare(client, declaredBytes)) {
      throw Problem.TOO_MANY_REQUESTS.toException(
          "This client's requests in progress use its share of the node's memory");
    }
    if (!level.memory.tryOpen(ticket)) {
      throw refuseForMemory(ticket, now);
    }
    transfers.add(ticket);
    return ticket;
  }

  /**
   * Reserves memory for a request body of {@code bodyBytes} in all, or throws a 429 or 503 problem.
   */
  public synchronized void reserveBytes(Ticket ticket, long bodyBytes) {
    checkNotReleased(ticket);
    recordProgress(ticket);
    Level level = getLevel(ticket.priority);
    long previousBytes = ticket.chargedBytes;
    if (!level.memory.tryReserve(ticket, bodyBytes)) {
      throw refuseForMemory(ticket, ticket.progressNanos);
    }
    level.runningBytes += ticket.phase == Phase.RUNNING ? ticket.chargedBytes - previousBytes : 0;
  }

  /** Records that bytes of the request or its reply have moved. */
  public synchronized void recordProgress(Ticket ticket) {
    ticket.progressNanos = nanoClock.getAsLong();
  }

  /** Queues a request whose body is complete, or throws a 503 problem if it was aborted. */
  public synchronized void enqueueTicket(Ticket ticket) {
    checkNotReleased(ticket);
    long now = nanoClock.getAsLong();
    transfers.remove(ticket);
    ticket.phase = Phase.QUEUED;
    ticket.arrivalNanos = now;
    getLevel(ticket.priority).queue.addTicket(ticket, now);
    if (ticket.priority == Priority.SYNC) {
      unansweredSyncs.add(ticket);
    }
    dispatchTickets(now);
  }

  /**
   * Frees the slot of a request that has executed. Returns false if its reply does not fit the
   * memory, and must be replaced by a problem.
   */
  public synchronized boolean finishTicket(Ticket ticket, long replyBytes) {
    Level level = getLevel(ticket.priority);
    level.runningCount--;
    level.runningBytes -= ticket.chargedBytes;
    ticket.getReservation().releaseBytes();
    boolean isCharged = level.memory.tryChargeReply(ticket, replyBytes);
    ticket.phase = Phase.DOWNLOADING;
    unansweredSyncs.remove(ticket);
    transfers.add(ticket);
    recordProgress(ticket);
    dispatchTickets(ticket.progressNanos);
    return isCharged;
  }

  /** Frees everything that {@code ticket} holds. Has no effect while its request executes. */
  public synchronized void releaseTicket(Ticket ticket) {
    if (ticket.phase != Phase.RUNNING) {
      Level level = getLevel(ticket.priority);
      ticket.phase = Phase.RELEASED;
      transfers.remove(ticket);
      unansweredSyncs.remove(ticket);
      level.queue.removeTicket(ticket);
      level.memory.releaseTicket(ticket);
    }
  }

  /** Enforces timeouts and starts the requests that backpressure had held. */
  public synchronized void handleTick() {
    long now = nanoClock.getAsLong();
    for (Level level : levels.values()) {
      while (level.queue.hasWaitedLongerThan(QUEUE_TIMEOUT, now)) {
        Ticket oldest = Objects.requireNonNull(level.queue.getOldest());
        revokeTicket(
            oldest, refuseForLoad(oldest, "The request was queued for " + QUEUE_TIMEOUT, now));
      }
    }
    List.copyOf(transfers).forEach(transfer -> checkTransfer(transfer, now));
    slowStart.updatePhase(backpressure.isNodeReady(), now);
    dispatchTickets(now);
    // The median, because a single sync may be slow for its size or its members.
    long medianNanos =
        unansweredSyncs.stream()
            .skip(unansweredSyncs.size() / 2 + 2L)
            .findFirst()
            .map(ticket -> now - ticket.arrivalNanos)
            .orElse(0L);
    long heldNanos = slowStart.getDelayNanos(now) - CONNECT_HEDGE_DELAY.toNanos();
    long turnNanos = getLevel(Priority.SYNC).queue.estimateDelayNanos(new Object(), now);
    long refusedNanos = turnNanos > MAX_QUEUE_DELAY.toNanos() ? turnNanos : 0;
    syncWait = Duration.ofNanos(Math.max(medianNanos, Math.max(heldNanos, refusedNanos)));
  }

  /**
   * Returns for how long most of this node's unanswered syncs have waited, or a refused one would.
   */
  public Duration getSyncWait() {
    return syncWait;
  }

  /** Whether a request would be answered much sooner by another node. */
  public boolean isBehindPeers() {
    if (!backpressure.isNodeImpaired()) {
      return isSlowerThanPeers();
    }
    // In an overload some node always looks impaired, and the others have no room for its clients.
    Duration peerWait = backpressure.findPeerSyncWait();
    return peerWait == null || peerWait.multipliedBy(4).compareTo(MAX_QUEUE_DELAY) < 0;
  }

  /** Whether syncs wait much longer here than on other nodes, as just after a restart. */
  private boolean isSlowerThanPeers() {
    if (syncWait.compareTo(TOLERATED_DELAY) <= 0) {
      return false;
    }
    Duration peerWait = backpressure.findPeerSyncWait();
    // Passing syncs among nodes that are all busy would only add handshakes.
    return peerWait != null
        && peerWait.compareTo(TOLERATED_DELAY) < 0
        && syncWait.compareTo(TOLERATED_DELAY.plus(peerWait.multipliedBy(4))) > 0;
  }

  public synchronized Occupancy getOccupancy(Priority priority) {
    Level level = getLevel(priority);
    return new Occupancy(level.runningCount, level.queue.size(), level.memory.getUsedBytes());
  }

  private void dispatchTickets(long now) {
    int higherCount = 0;
    for (var entry : levels.entrySet()) {
      Level level = entry.getValue();
      int maxCount =
          Math.max(level.limits.slotCount() - higherCount, level.limits.getReservedSlotCount());
      while (level.queue.size() > 0
          && level.runningCount < maxCount
          && !level.memory.isExceeded()
          && backpressure.allowsStart(entry.getKey(), level.runningBytes)) {
        Ticket ticket = level.queue.takeNext(now);
        ticket.phase = Phase.RUNNING;
        level.runningCount++;
        level.runningBytes += ticket.chargedBytes;
        ticket.task.start();
      }
      higherCount += level.runningCount;
    }
    slowStart.releaseHandshakes(unansweredSyncs.size());
  }

  private void checkTransfer(Ticket ticket, long now) {
    MemoryBudget memory = getLevel(ticket.priority).memory;
    Duration timeout = memory.isScarce() ? SCARCE_STALL_TIMEOUT : STALL_TIMEOUT;
    if (now - ticket.progressNanos > timeout.toNanos()) {
      revokeTicket(
          ticket, Problem.REQUEST_TIMEOUT.toException("No byte was transferred for " + timeout));
    } else if (ticket.phase == Phase.UPLOADING
        && now - ticket.arrivalNanos > FAST_UPLOAD_DURATION.toNanos()
        && !memory.tryReserveSlow(ticket)) {
      revokeTicket(ticket, refuseForMemory(ticket, now));
    }
  }

  private ProblemException refuseForMemory(Ticket ticket, long now) {
    return refuseForLoad(
        ticket, "The node's memory for " + ticket.priority + " requests is in use", now);
  }

  /**
   * A refusal still costs a TLS handshake, so it is a 429, which keeps the client from the other
   * nodes too, until its turn. A slow node's queue says nothing about the others, so its refusal is
   * a 503.
   */
  private ProblemException refuseForLoad(Ticket ticket, String detail, long now) {
    if (isBehindPeers()) {
      return Problem.OVERLOADED.toException(detail + ", and the node is behind the cluster");
    }
    TurnQueue queue = getLevel(ticket.priority).queue;
    Duration peerWait = ticket.priority == Priority.SYNC ? backpressure.findPeerSyncWait() : null;
    // Otherwise the clients of an overload accumulate at the slowest node, which drains them alone.
    if (peerWait != null
        && queue.estimateDelayNanos(ticket.client, now)
            > peerWait.plus(MAX_WAIT_IMBALANCE).toNanos()) {
      return Problem.OVERLOADED.toException(detail + ", and other nodes have shorter queues");
    }
    return Problem.QUEUE_FULL
        .toException(detail)
        .withRetryAfter(queue.deferClient(ticket.client, now));
  }

  private void revokeTicket(Ticket ticket, ProblemException problem) {
    releaseTicket(ticket);
    ticket.task.abort(problem);
  }

  private Level getLevel(Priority priority) {
    return Objects.requireNonNull(levels.get(priority));
  }

  private static void checkNotReleased(Ticket ticket) {
    if (ticket.phase == Phase.RELEASED) {
      throw Problem.OVERLOADED.toException("The transfer was aborted");
    }
  }
}
