package com.cireda.ledger.server.gateway.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The memory that the requests of one priority hold. Not thread-safe. */
final class MemoryBudget {
  /** A request without a body has a cost too, which bounds the number of requests. */
  static final int TICKET_BYTES = 8 << 10;

  /** Such a reply, as of most writes, is always sent. */
  private static final int MAX_SMALL_REPLY_BYTES = 16 << 10;

  /** A larger reply counts as a slow transfer. */
  private static final int MAX_FAST_REPLY_BYTES = 1 << 20;

  private final long maxBytes;
  private final Map<Object, Long> bytesByClient = new HashMap<>();
  private final Set<Object> refusedSlowClients =
      Collections.newSetFromMap(
          Caffeine.newBuilder()
              .expireAfterWrite(TurnQueue.REFUSAL_RETENTION)
              .executor(Runnable::run)
              .<Object, Boolean>build()
              .asMap());
  private final Set<Ticket> largeReplies = new HashSet<>();
  private long usedBytes;
  private long slowBytes;

  MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Replaces the charge for the body by that for the reply, or returns false. Requests that are
   * already running may exceed the budget by half, and one large reply is sent whatever its size.
   */
  boolean tryChargeReply(Ticket ticket, long replyBytes) {
    setCharge(ticket, TICKET_BYTES, false);
    boolean isLarge = replyBytes > MAX_FAST_REPLY_BYTES;
    boolean fits =
        isLarge
            ? largeReplies.isEmpty() || hasSpace(getMaxSlowBytes() - slowBytes, ticket, replyBytes)
            : replyBytes <= MAX_SMALL_REPLY_BYTES
                || hasSpace(maxBytes + maxBytes / 2 - usedBytes, ticket, replyBytes);
    if (fits) {
      setCharge(ticket, TICKET_BYTES + replyBytes, isLarge);
      if (isLarge) {
        largeReplies.add(ticket);
      }
    }
    return fits;
  }

  void releaseTicket(Ticket ticket) {
    setCharge(ticket, 0, false);
    largeReplies.remove(ticket);
  }

  /** Raises the charge to {@code bodyBytes}, or returns false if the budget lacks the space. */
  boolean tryReserve(Ticket ticket, long bodyBytes) {
    boolean isSlowUpload = ticket.isSlow && ticket.phase == Ticket.Phase.UPLOADING;
    return tryReserveWithin(isSlowUpload ? getMaxSlowBytes() : maxBytes, ticket, bodyBytes);
  }

  /** Reserves the declared size of a body that arrives slowly, or returns false. */
  boolean tryReserveSlow(Ticket ticket) {
    if (ticket.isSlow) {
      return true;
    }
    if (slowBytes + ticket.chargedBytes <= getMaxSlowBytes()
        && tryReserveWithin(getMaxSlowBytes(), ticket, ticket.declaredBytes)) {
      setCharge(ticket, ticket.chargedBytes, true);
    } else {
      refusedSlowClients.add(ticket.client);
    }
    return ticket.isSlow;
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

  boolean isExceeded() {
    return usedBytes > maxBytes;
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
    if (!hasSpace(limitBytes - usedBytes, ticket, addedBytes)) {
      return false;
    }
    setCharge(ticket, TICKET_BYTES + bodyBytes, ticket.isSlow);
    return true;
  }

  /** The client's other requests must also stay within what {@code ticket} then leaves free. */
  private boolean hasSpace(long freeBytes, Ticket ticket, long addedBytes) {
    long otherBytes = bytesByClient.getOrDefault(ticket.client, 0L) - ticket.chargedBytes;
    return addedBytes <= freeBytes && otherBytes <= Math.max(0, maxBytes - usedBytes - addedBytes);
  }

  private void setCharge(Ticket ticket, long byteCount, boolean isSlow) {
    slowBytes += (isSlow ? byteCount : 0) - (ticket.isSlow ? ticket.chargedBytes : 0);
    ticket.isSlow = isSlow;
    long addedBytes = byteCount - ticket.chargedBytes;
    ticket.chargedBytes = byteCount;
    usedBytes += addedBytes;
    if (bytesByClient.merge(ticket.client, addedBytes, Long::sum) == 0) {
      bytesByClient.remove(ticket.client);
    }
  }
}
