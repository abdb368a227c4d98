package com.cireda.ledger.server.gateway.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The memory that the requests of one priority hold. Not thread-safe. */
final class MemoryBudget {
  /** A request without a body has a cost too, which bounds the number of requests. */
  static final int TICKET_BYTES = 8 << 10;

  private final long maxBytes;
  private final Map<Object, Long> bytesByClient = new HashMap<>();
  private final Set<Object> refusedSlowClients =
      Collections.newSetFromMap(
          Caffeine.newBuilder()
              .expireAfterWrite(TurnQueue.REFUSAL_RETENTION)
              .executor(Runnable::run)
              .<Object, Boolean>build()
              .asMap());
  private long usedBytes;

  MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Charges {@code ticket} for a body of {@code bodyBytes}, even beyond the budget. */
  void chargeTicket(Ticket ticket, long bodyBytes) {
    setCharge(ticket, TICKET_BYTES + bodyBytes);
  }

  void releaseTicket(Ticket ticket) {
    setCharge(ticket, 0);
  }

  /** Raises the charge to {@code bodyBytes}, or returns false if the budget lacks the space. */
  boolean tryReserve(Ticket ticket, long bodyBytes) {
    return tryReserveWithin(maxBytes, ticket, bodyBytes);
  }

  /** Reserves the declared size of a body that arrives slowly, or returns false. */
  boolean tryReserveSlow(Ticket ticket) {
    boolean isReserved = tryReserveWithin(getMaxSlowBytes(), ticket, ticket.declaredBytes);
    if (!isReserved) {
      refusedSlowClients.add(ticket.client);
    }
    return isReserved;
  }

  /** Charges a new ticket. A client that is known to be slow reserves its whole body at once. */
  boolean tryOpen(Ticket ticket) {
    return refusedSlowClients.remove(ticket.client)
        ? tryReserveSlow(ticket)
        : tryReserveWithin(maxBytes - ticket.declaredBytes, ticket, 0);
  }

  /** A client may hold no more than it leaves free, apart from its first request. */
  boolean isWithinShare(Object client, long bodyBytes) {
    return bytesByClient.getOrDefault(client, 0L) <= Math.max(0, maxBytes - usedBytes - bodyBytes);
  }

  boolean isScarce() {
    return usedBytes > maxBytes / 2;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Leaves a quarter to requests on fast links, which return it within milliseconds. */
  private long getMaxSlowBytes() {
    return maxBytes - maxBytes / 4;
  }

  private boolean tryReserveWithin(long limitBytes, Ticket ticket, long bodyBytes) {
    long addedBytes = TICKET_BYTES + bodyBytes - ticket.chargedBytes;
    if (addedBytes <= 0) {
      return true;
    }
    if (usedBytes + addedBytes > limitBytes) {
      return false;
    }
    chargeTicket(ticket, bodyBytes);
    return true;
  }

  private void setCharge(Ticket ticket, long byteCount) {
    long addedBytes = byteCount - ticket.chargedBytes;
    ticket.chargedBytes = byteCount;
    usedBytes += addedBytes;
    if (bytesByClient.merge(ticket.client, addedBytes, Long::sum) == 0) {
      bytesByClient.remove(ticket.client);
    }
  }
}
