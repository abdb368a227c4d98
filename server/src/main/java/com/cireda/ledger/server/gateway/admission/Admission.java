package com.cireda.ledger.server.gateway.admission;

import com.cireda.ledger.server.gateway.admission.Ticket.Phase;
import com.cireda.ledger.server.gateway.problem.Problem;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Decides which requests execute and when. Every refusal happens before the request reaches the
 * log, so 429 and 503 guarantee that nothing was applied. A request occupies a worker only between
 * its upload and its download; see journal/admission.md.
 */
public final class Admission {
  /** Syncs arrive milliseconds apart in a storm; the backfill keeps yielding between them. */
  static final Duration SYNC_ACTIVITY_WINDOW = Duration.ofMillis(100);

  static final Duration MAX_BACKFILL_DEFERRAL = Duration.ofMillis(200);

  static final Duration BACKFILL_DEFERRAL_IN_CONGESTION = Duration.ofSeconds(1);

  /**
   * Ticks run on an event loop, so a longer gap means that connections are waiting for it. Every
   * lane then yields the CPU to the loops, or clients would hedge before admission has seen them.
   */
  static final Duration MAX_TICK_GAP = Duration.ofMillis(100);

  /** Long enough for a batch that was just acknowledged to reach the apply queues. */
  static final Duration MIN_BACKFILL_DEFERRAL = Duration.ofMillis(1);

  /** The cluster's capacity for more log entries. */
  public interface Backpressure {
    /**
     * Returns whether {@code lane} may start a request concurrently with {@code runningBytes} of
     * others.
     */
    boolean allowsStart(Lane lane, long runningBytes);

    /** Returns whether a sync that started now would queue behind entries on this node. */
    default boolean hasApplyBacklog() {
      return false;
    }

    /** Returns whether an entry has reached this node just now. */
    default boolean isLogAdvancing() {
      return true;
    }

    /** Returns whether this node is cut off or behind the others, whatever the cluster's load. */
    default boolean isNodeImpaired() {
      return false;
    }
  }

  /** A lane's occupancy, for metrics. */
  public record Occupancy(int runningCount, int queuedCount, long bytes) {}

  private final Map<Lane, LaneState> lanes = new EnumMap<>(Lane.class);
  private final Function<Lane, Executor> executors;
  private final Backpressure backpressure;
  private final SyncShedder syncShedder;
  private final LongSupplier nanoClock;
  private long syncActiveUntilNanos;
  private long backfillFinishedNanos;
  private long lastTickNanos;

  public Admission(
      Function<Lane, LaneLimits> limits,
      Function<Lane, Executor> executors,
      Backpressure backpressure,
      LongSupplier nanoClock) {
    for (Lane lane : Lane.values()) {
      lanes.put(
          lane,
          new LaneState(
              lane, limits.apply(lane), backpressure::isNodeImpaired, nanoClock.getAsLong()));
    }
    syncShedder = new SyncShedder(getState(Lane.SYNC), backpressure, nanoClock.getAsLong());
    this.executors = executors;
    this.backpressure = backpressure;
    this.nanoClock = nanoClock;
    this.syncActiveUntilNanos = nanoClock.getAsLong();
    this.lastTickNanos = syncActiveUntilNanos;
    this.backfillFinishedNanos = syncActiveUntilNanos - MAX_BACKFILL_DEFERRAL.toNanos();
  }

  /**
   * Admits a request whose body has not been read, or throws a 429 or 503 problem. {@code
   * declaredBytes} is checked but not reserved: a client is charged only for the bytes that it has
   * sent.
   */
  public synchronized Ticket openTicket(
      Lane lane, Object client, long declaredBytes, Ticket.Task task) {
    long now = nanoClock.getAsLong();
    if (lane == Lane.SYNC) {
      syncShedder.checkArrival(task.prefersFailFast(), now);
    }
    return getState(lane).openTicket(client, task, declaredBytes, now);
  }

  /** Reserves memory for a request body, or throws a 503 problem. */
  public synchronized void reserveBytes(Ticket ticket, long byteCount) {
    checkNotReleased(ticket);
    ticket.lane.reserveBytes(ticket, byteCount, nanoClock.getAsLong());
  }

  /** Queues a request whose body is complete, or throws a 429 or 503 problem. */
  public synchronized void enqueueTicket(Ticket ticket) {
    checkNotReleased(ticket);
    ticket.lane.checkQueueSpace(ticket.client, nanoClock.getAsLong());
    ticket.lane.setPhase(ticket, Phase.QUEUED, nanoClock.getAsLong());
    dispatchTickets();
  }

  /**
   * Frees the worker slot of a request that has executed. Its reply is counted even beyond the
   * budget, since the request may have committed; later requests are refused instead.
   */
  public synchronized void finishTicket(Ticket ticket, long replyBytes) {
    ticket.lane.setPhase(ticket, Phase.DOWNLOADING, nanoClock.getAsLong());
    ticket.lane.addBytes(ticket, replyBytes - ticket.bytes);
    if (ticket.lane.lane == Lane.BACKFILL) {
      backfillFinishedNanos = nanoClock.getAsLong();
    }
    dispatchTickets();
  }

  /** Frees everything that {@code ticket} holds. Has no effect while its request executes. */
  public synchronized void releaseTicket(Ticket ticket) {
    if (ticket.phase != Phase.RUNNING) {
      ticket.lane.setPhase(ticket, Phase.RELEASED, nanoClock.getAsLong());
    }
  }

  /** Enforces timeouts and starts the requests that were waiting for credits. */
  public synchronized void handleTick() {
    long now = nanoClock.getAsLong();
    lastTickNanos = now;
    syncShedder.handleTick(now);
    lanes.values().forEach(lane -> lane.expireTickets(now));
    dispatchTickets();
  }

  public synchronized Occupancy getOccupancy(Lane lane) {
    LaneState state = getState(lane);
    return new Occupancy(state.getRunningCount(), state.queue.size(), state.totalBytes);
  }

  private void dispatchTickets() {
    long now = nanoClock.getAsLong();
    boolean isHigherLaneWaiting = now - lastTickNanos > MAX_TICK_GAP.toNanos();
    for (LaneState state : lanes.values()) {
      boolean isYielding =
          isHigherLaneWaiting || (state.lane == Lane.BACKFILL && now - syncActiveUntilNanos < 0);
      int maxRunning =
          isYielding ? state.limits.maxRunningWhenYielding() : state.limits.maxRunning();
      while (state.queue.size() > 0
          && state.getRunningCount() < maxRunning
          && !(state.lane == Lane.BACKFILL && isYielding && defersBackfill(now))
          && backpressure.allowsStart(state.lane, state.runningBytes)) {
        Ticket ticket = state.queue.removeNext();
        state.setPhase(ticket, Phase.RUNNING, now);
        if (state.lane == Lane.SYNC) {
          syncActiveUntilNanos = now + SYNC_ACTIVITY_WINDOW.toNanos();
        }
        executors.apply(state.lane).execute(ticket.task::run);
      }
      // STATUS needs no token, so its queue must not be able to slow the other lanes.
      isHigherLaneWaiting |= state.lane != Lane.STATUS && state.queue.size() > 0;
    }
  }

  /**
   * A batch is acknowledged before it is applied, so without this the backfill keeps the apply
   * queues full and each sync waits behind them. The deferral is bounded, so it never starves.
   */
  private boolean defersBackfill(long now) {
    long idleNanos = now - backfillFinishedNanos;
    if (syncShedder.isCongested(now)) {
      return idleNanos < BACKFILL_DEFERRAL_IN_CONGESTION.toNanos();
    }
    return idleNanos < MIN_BACKFILL_DEFERRAL.toNanos()
        || (idleNanos < MAX_BACKFILL_DEFERRAL.toNanos() && backpressure.hasApplyBacklog());
  }

  private LaneState getState(Lane lane) {
    return Objects.requireNonNull(lanes.get(lane));
  }

  private static void checkNotReleased(Ticket ticket) {
    if (ticket.phase == Phase.RELEASED) {
      throw Problem.OVERLOADED.toException("The transfer was aborted");
    }
  }
}
