package com.cireda.ledger.server.gateway.admission;

import com.cireda.ledger.server.gateway.admission.Ticket.Phase;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The accounting of one lane. Not thread-safe. */
final class LaneState {
  /** A transfer older than this is aborted when another request needs what it holds. */
  static final Duration SLOW_TRANSFER_AGE = Duration.ofSeconds(2);

  static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(2);

  /** How long a lane counts as overloaded after a refusal for load. */
  static final Duration OVERLOAD_DURATION = Duration.ofSeconds(1);

  final Lane lane;
  final LaneLimits limits;
  final FairQueue queue = new FairQueue();

  long runningBytes;
  long totalBytes;

  private final BooleanSupplier isNodeImpaired;
  private final SequencedSet<Ticket> transfersByAge = new LinkedHashSet<>();
  private final Map<Object, Usage> usageByClient = new HashMap<>();

  private final SequencedSet<Ticket> runningByAge = new LinkedHashSet<>();
  private final RetrySchedule retries;
  private long finishedCount;
  private long overloadedUntilNanos;

  private static final class Usage {
    int ticketCount;
    long bytes;
  }

  LaneState(Lane lane, LaneLimits limits, BooleanSupplier isNodeImpaired, long now) {
    this.isNodeImpaired = isNodeImpaired;
    this.lane = lane;
    this.limits = limits;
    retries = new RetrySchedule(limits.maxQueued(), now);
    overloadedUntilNanos = now;
  }

  int getRunningCount() {
    return runningByAge.size();
  }

  long getFinishedCount() {
    return finishedCount;
  }

  long countRunningLongerThan(Duration age, long now) {
    return runningByAge.stream().takeWhile(ticket -> isOlder(ticket, age, now)).count();
  }

  boolean hasQueuedLongerThan(Duration age, long now) {
    Ticket oldest = queue.getOldest();
    return oldest != null && isOlder(oldest, age, now);
  }

  boolean isOverloaded(long now) {
    return overloadedUntilNanos - now > 0 || retries.hasBacklog(now);
  }

  Ticket openTicket(Object client, Ticket.Task task, long declaredBytes, long now) {
    checkQueueSpace(client, now);
    if (!evictUntil(
        () -> getUsage(client).ticketCount < limits.maxPerClient(),
        transfer -> transfer.client.equals(client),
        now)) {
      throw Problem.TOO_MANY_REQUESTS.toException(
          "This client already has " + limits.maxPerClient() + " requests in progress");
    }
    checkMemory(declaredBytes, _ -> true, now);
    // Like the queue, the budget is shared by a dynamic threshold; a first request is exempt.
    if (getUsage(client).bytes > Math.max(0, limits.maxBytes() - totalBytes - declaredBytes)) {
      throw Problem.TOO_MANY_REQUESTS.toException(
          "This client's requests in progress use its share of the node's memory");
    }
    usageByClient.computeIfAbsent(client, _ -> new Usage()).ticketCount++;
    Ticket ticket = new Ticket(this, client, task);
    ticket.phaseStartNanos = now;
    transfersByAge.add(ticket);
    return ticket;
  }

  /**
   * A client may queue only as many requests as there are free slots left, so one client takes at
   * most half of the queue and a new client finds space until it is full.
   */
  void checkQueueSpace(Object client, long now) {
    int freeSlotCount = limits.maxQueued() - queue.size();
    if (freeSlotCount == 0) {
      throw refuseForLoad("The node's " + lane + " queue is full", now);
    }
    if (queue.countTickets(client) >= freeSlotCount) {
      throw Problem.TOO_MANY_REQUESTS.toException(
          "This client's requests use its share of the node's " + lane + " queue");
    }
  }

  void reserveBytes(Ticket ticket, long byteCount, long now) {
    checkMemory(byteCount, transfer -> transfer != ticket, now);
    addBytes(ticket, byteCount);
  }

  void addBytes(Ticket ticket, long byteCount) {
    ticket.bytes += byteCount;
    totalBytes += byteCount;
    getUsage(ticket.client).bytes += byteCount;
    if (ticket.phase == Phase.RUNNING) {
      runningBytes += byteCount;
    }
  }

  void setPhase(Ticket ticket, Phase phase, long now) {
    switch (ticket.phase) {
      case UPLOADING, DOWNLOADING -> transfersByAge.remove(ticket);
      case QUEUED -> queue.remove(ticket);
      case RUNNING -> {
        runningByAge.remove(ticket);
        finishedCount++;
        retries.recordServed(now);
        runningBytes -= ticket.bytes;
      }
      case RELEASED -> {
        return;
      }
    }
    ticket.phase = phase;
    ticket.phaseStartNanos = now;
    switch (phase) {
      case UPLOADING, DOWNLOADING -> transfersByAge.add(ticket);
      case QUEUED -> queue.add(ticket);
      case RUNNING -> {
        runningByAge.add(ticket);
        runningBytes += ticket.bytes;
      }
      case RELEASED -> {
        addBytes(ticket, -ticket.bytes);
        if (--getUsage(ticket.client).ticketCount == 0) {
          usageByClient.remove(ticket.client);
        }
      }
    }
  }

  void expireTickets(long now) {
    for (Ticket oldest = queue.getOldest();
        oldest != null && isOlder(oldest, limits.queueTimeout(), now);
        oldest = queue.getOldest()) {
      String detail = "The request waited " + limits.queueTimeout() + " in the " + lane + " queue";
      revokeTicket(oldest, refuseForLoad(detail, now), now);
    }
    while (!transfersByAge.isEmpty() && isOlder(transfersByAge.getFirst(), TRANSFER_TIMEOUT, now)) {
      String detail = "The body was not transferred within " + TRANSFER_TIMEOUT;
      revokeTicket(transfersByAge.getFirst(), Problem.REQUEST_TIMEOUT.toException(detail), now);
    }
  }

  /**
   * A refusal still costs a TLS handshake, so it is a 429, which keeps the client from the other
   * nodes too, until its turn. An impaired node's queue says nothing about the others, so its
   * refusal is a 503.
   */
  ProblemException refuseForLoad(String detail, long now) {
    if (isNodeImpaired.getAsBoolean()) {
      return Problem.OVERLOADED.toException(detail + ", and the node is behind the cluster");
    }
    overloadedUntilNanos = now + OVERLOAD_DURATION.toNanos();
    return Problem.QUEUE_FULL.toException(detail).withRetryAfter(retries.reserveDelaySeconds(now));
  }

  private void checkMemory(long byteCount, Predicate<Ticket> isEvictable, long now) {
    if (!evictUntil(() -> totalBytes + byteCount <= limits.maxBytes(), isEvictable, now)) {
      throw Problem.OVERLOADED.toException("The node's " + lane + " memory budget is in use");
    }
  }

  /** Aborts slow transfers, oldest first, until {@code hasSpace} holds; returns whether it does. */
  private boolean evictUntil(BooleanSupplier hasSpace, Predicate<Ticket> isEvictable, long now) {
    if (hasSpace.getAsBoolean()) {
      return true;
    }
    List<Ticket> candidates =
        transfersByAge.stream()
            .takeWhile(transfer -> isOlder(transfer, SLOW_TRANSFER_AGE, now))
            .filter(isEvictable)
            .toList();
    for (Ticket transfer : candidates) {
      revokeTicket(transfer, Problem.OVERLOADED.toException("A slow transfer was aborted"), now);
      if (hasSpace.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  private void revokeTicket(Ticket ticket, ProblemException problem, long now) {
    setPhase(ticket, Phase.RELEASED, now);
    ticket.task.abort(problem);
  }

  private Usage getUsage(Object client) {
    Usage usage = usageByClient.get(client);
    return usage != null ? usage : new Usage();
  }

  private static boolean isOlder(Ticket ticket, Duration age, long now) {
    return now - ticket.phaseStartNanos > age.toNanos();
  }
}
