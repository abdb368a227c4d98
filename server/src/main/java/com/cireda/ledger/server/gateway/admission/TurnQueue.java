package com.cireda.ledger.server.gateway.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves clients in the order of their turns. A turn is the time since which a client has waited,
 * across refusals; a client that is served and has further tickets gets a new one. Not thread-safe.
 */
final class TurnQueue {
  /** How long after its {@code Retry-After} a client keeps its turn. */
  static final Duration REFUSAL_RETENTION = Duration.ofSeconds(10);

  private static final long MAX_RETRY_AFTER_SECONDS = 60;

  /** A short queue that does not move is a stall, about which the peak rate says nothing. */
  private static final Duration MIN_BACKLOG_DURATION = Duration.ofSeconds(3);

  private record Refusal(long turnNanos, long retryAfterSeconds) {}

  private record Waiter(long turnNanos, long sequence, SequencedSet<Ticket> tickets) {}

  private final Map<Object, Waiter> waitersByClient = new HashMap<>();
  private final TreeSet<Waiter> waitersByTurn =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::turnNanos).thenComparingLong(Waiter::sequence));
  private final SequencedSet<Ticket> ticketsByAge = new LinkedHashSet<>();
  private final Cache<Object, Refusal> refusals;
  private final PeakRate serviceRate = new PeakRate();
  private long lastSequence;

  /** The latest turn that has been served, or would have been at once. */
  private long reachedTurnNanos;

  TurnQueue(LongSupplier nanoClock) {
    refusals =
        Caffeine.newBuilder()
            .expireAfter(
                Expiry.<Object, Refusal>writing(
                    (_, refusal) -> REFUSAL_RETENTION.plusSeconds(refusal.retryAfterSeconds())))
            .ticker(nanoClock::getAsLong)
            .executor(Runnable::run)
            .build();
  }

  void addTicket(Ticket ticket, long nowNanos) {
    if (ticketsByAge.isEmpty()) {
      reachedTurnNanos = nowNanos;
    }
    Waiter waiter = waitersByClient.get(ticket.client);
    if (waiter == null) {
      waiter = addWaiter(ticket.client, getTurn(ticket.client, nowNanos), new LinkedHashSet<>());
    }
    waiter.tickets().add(ticket);
    ticketsByAge.add(ticket);
  }

  /**
   * Removes the oldest ticket of the client with the earliest turn. The queue must not be empty.
   */
  Ticket takeNext(long nowNanos) {
    Waiter waiter = waitersByTurn.removeFirst();
    reachedTurnNanos = Math.max(reachedTurnNanos, waiter.turnNanos());
    Ticket ticket = waiter.tickets().removeFirst();
    ticketsByAge.remove(ticket);
    waitersByClient.remove(ticket.client);
    refusals.invalidate(ticket.client);
    serviceRate.recordEvent(nowNanos);
    if (!waiter.tickets().isEmpty()) {
      addWaiter(ticket.client, nowNanos, waiter.tickets());
    }
    return ticket;
  }

  void removeTicket(Ticket ticket) {
    Waiter waiter = waitersByClient.get(ticket.client);
    ticketsByAge.remove(ticket);
    if (waiter != null && waiter.tickets().remove(ticket) && waiter.tickets().isEmpty()) {
      waitersByTurn.remove(waiter);
      waitersByClient.remove(ticket.client);
    }
  }

  /** Remembers the turn of a refused client, and returns its {@code Retry-After} in seconds. */
  long deferClient(Object client, long nowNanos) {
    long turnNanos = getTurn(client, nowNanos);
    long nextTurnNanos =
        waitersByTurn.isEmpty()
            ? turnNanos
            : Math.min(reachedTurnNanos, waitersByTurn.getFirst().turnNanos());
    // Backing off bounds the handshakes of a client whose estimate proves too short.
    long backoffNanos = Math.min(nowNanos - turnNanos, estimateBacklogNanos()) / 4;
    long delayNanos = Math.max(backoffNanos, scaleDistance(nextTurnNanos, turnNanos, nowNanos));
    // Rounded down, because clients add jitter.
    long seconds =
        Math.clamp(TimeUnit.NANOSECONDS.toSeconds(delayNanos), 1, MAX_RETRY_AFTER_SECONDS);
    refusals.put(client, new Refusal(turnNanos, seconds));
    return seconds;
  }

  /** Estimates the wait of {@code client} from the latest turn that was served to its own. */
  long estimateDelayNanos(Object client, long nowNanos) {
    return ticketsByAge.isEmpty()
        ? 0
        : scaleDistance(reachedTurnNanos, getTurn(client, nowNanos), nowNanos);
  }

  /**
   * Turns are served as fast as they were issued, except after a slow period, when that estimate
   * would leave the node idle. So it is scaled to end within the backlog's duration.
   */
  private long scaleDistance(long fromNanos, long toNanos, long nowNanos) {
    double scale = Math.min(1, (double) estimateBacklogNanos() / Math.max(1, nowNanos - fromNanos));
    return Math.round(scale * (double) (toNanos - fromNanos));
  }

  /** Returns the time to serve all waiting clients at the peak rate, with a second for jitter. */
  private long estimateBacklogNanos() {
    long clientCount = refusals.estimatedSize() + size();
    double seconds = 1 + (double) clientCount / serviceRate.getPerSecond();
    return Math.max(MIN_BACKLOG_DURATION.toNanos(), Math.round(seconds * 1e9));
  }

  @Nullable Ticket getOldest() {
    return ticketsByAge.isEmpty() ? null : ticketsByAge.getFirst();
  }

  boolean hasWaitedLongerThan(Duration delay, long nowNanos) {
    Ticket oldest = getOldest();
    return oldest != null && nowNanos - oldest.arrivalNanos > delay.toNanos();
  }

  int size() {
    return ticketsByAge.size();
  }

  private long getTurn(Object client, long nowNanos) {
    Waiter waiter = waitersByClient.get(client);
    if (waiter != null) {
      return waiter.turnNanos();
    }
    Refusal refusal = refusals.getIfPresent(client);
    return refusal == null ? nowNanos : refusal.turnNanos();
  }

  private Waiter addWaiter(Object client, long turnNanos, SequencedSet<Ticket> tickets) {
    var waiter = new Waiter(turnNanos, ++lastSequence, tickets);
    waitersByClient.put(client, waiter);
    waitersByTurn.add(waiter);
    return waiter;
  }
}
