package com.cireda.ledger.server.gateway.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves clients in the order of their turns. A turn is the time since which a client has waited,
 * across refusals; a client that is served and has further tickets gets a new one. Not thread-safe.
 */
final class TurnQueue {
  static final Duration REFUSAL_RETENTION = Duration.ofSeconds(10);

  private record Waiter(long turnNanos, long sequence, SequencedSet<Ticket> tickets) {}

  private final Map<Object, Waiter> waitersByClient = new HashMap<>();
  private final TreeSet<Waiter> waitersByTurn =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::turnNanos).thenComparingLong(Waiter::sequence));
  private final SequencedSet<Ticket> ticketsByAge = new LinkedHashSet<>();
  private final Cache<Object, Long> refusedTurns;
  private long lastSequence;

  /** The latest turn that has been served, or would have been at once. */
  private long reachedTurnNanos;

  TurnQueue(LongSupplier nanoClock) {
    refusedTurns =
        Caffeine.newBuilder()
            .expireAfterWrite(REFUSAL_RETENTION)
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
    refusedTurns.invalidate(ticket.client);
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

  /** Remembers the turn of a client that is refused, and returns for how long it has waited. */
  long keepTurn(Object client, long nowNanos) {
    long turnNanos = getTurn(client, nowNanos);
    refusedTurns.put(client, turnNanos);
    return nowNanos - turnNanos;
  }

  /**
   * Estimates the remaining wait of {@code client} as the distance from the latest turn that was
   * served to its own, which needs no estimate of the service rate.
   */
  long estimateDelayNanos(Object client, long nowNanos) {
    return ticketsByAge.isEmpty() ? 0 : getTurn(client, nowNanos) - reachedTurnNanos;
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
    return waiter != null
        ? waiter.turnNanos()
        : refusedTurns.asMap().getOrDefault(client, nowNanos);
  }

  private Waiter addWaiter(Object client, long turnNanos, SequencedSet<Ticket> tickets) {
    var waiter = new Waiter(turnNanos, ++lastSequence, tickets);
    waitersByClient.put(client, waiter);
    waitersByTurn.add(waiter);
    return waiter;
  }
}
