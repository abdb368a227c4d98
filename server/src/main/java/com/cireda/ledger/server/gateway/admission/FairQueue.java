package com.cireda.ledger.server.gateway.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Serves clients round-robin, and each client's tickets in arrival order. Not thread-safe. */
final class FairQueue {
  private final SequencedMap<Object, Deque<Ticket>> ticketsByClient = new LinkedHashMap<>();
  private final SequencedSet<Ticket> ticketsByAge = new LinkedHashSet<>();

  void add(Ticket ticket) {
    ticketsByClient.computeIfAbsent(ticket.client, _ -> new ArrayDeque<>(2)).add(ticket);
    ticketsByAge.add(ticket);
  }

  /** Removes the next client's oldest ticket. The queue must not be empty. */
  Ticket removeNext() {
    Map.Entry<Object, Deque<Ticket>> next = ticketsByClient.pollFirstEntry();
    Ticket ticket = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      ticketsByClient.put(next.getKey(), next.getValue());
    }
    ticketsByAge.remove(ticket);
    return ticket;
  }

  void remove(Ticket ticket) {
    Deque<Ticket> tickets = ticketsByClient.get(ticket.client);
    if (tickets != null && ticketsByAge.remove(ticket)) {
      tickets.remove(ticket);
      if (tickets.isEmpty()) {
        ticketsByClient.remove(ticket.client);
      }
    }
  }

  @Nullable Ticket getOldest() {
    return ticketsByAge.isEmpty() ? null : ticketsByAge.getFirst();
  }

  int size() {
    return ticketsByAge.size();
  }

  int countTickets(Object client) {
    Deque<Ticket> tickets = ticketsByClient.get(client);
    return tickets == null ? 0 : tickets.size();
  }
}
