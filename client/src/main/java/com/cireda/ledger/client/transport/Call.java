package com.cireda.ledger.client.transport;

import io.vertx.core.Vertx;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request, confined to one event loop.
 *
 * <p>A paused or partitioned gateway is indistinguishable from a slow one, so an unanswered attempt
 * is hedged on the next gateway, not abandoned. Each gateway has at most one attempt in flight.
 */
final class Call {
  private static final long BACKOFF_MIN_MILLIS = 50;
  private static final long BACKOFF_MAX_MILLIS = 10_000;

  /**
   * The unit of {@code Retry-After}. More would delay a client beyond the turn that it was given.
   */
  private static final long JITTER_MAX_MILLIS = 1000;

  /** After a 429 a slow reply means load, which a hedge would add to, more often than a failure. */
  private static final int HEDGE_DELAY_FACTOR_IN_OVERLOAD = 4;

  /** This request's state at one gateway. */
  private static final class Target {
    final int index;
    boolean inFlight;
    boolean sent;
    int failureCount;
    long notBeforeMillis;

    /** Whether the attempt in flight may no longer send the request once it has connected. */
    boolean superseded;

    Target(int index) {
      this.index = index;
    }
  }

  private final Vertx vertx;
  private final Connector connector;
  private final Gateways gateways;
  private final TransportOptions options;
  private final Request request;
  private final CompletableFuture<Reply> result;
  private final List<Target> targets;
  private final long startNanos = System.nanoTime();

  /** Without it, an attempt that lost a hedge could commit late and undo a later write. */
  private final String idempotencyKey = "\"" + UUID.randomUUID() + "\"";

  private int attemptCount;
  private long hedgeDelayMillis;
  private long hedgeAtMillis;
  private long timerId = -1;
  private @Nullable Attempt lastFailure;

  Call(
      Vertx vertx,
      Connector connector,
      Gateways gateways,
      TransportOptions options,
      Request request,
      CompletableFuture<Reply> result) {
    this.vertx = vertx;
    this.connector = connector;
    this.gateways = gateways;
    this.options = options;
    this.request = request;
    this.result = result;
    hedgeDelayMillis = options.failover().hedgeDelay().toMillis();
    targets = gateways.chooseOrder(request.affinityKey()).stream().map(Target::new).toList();
  }

  /** Starts the next attempt if one is due, and sets the timer for the next decision. */
  void scheduleAttempts() {
    vertx.cancelTimer(timerId);
    if (result.isDone()) {
      return;
    }
    long nowMillis = getElapsedMillis();
    long wakeMillis = options.timeouts().request().toMillis();
    if (nowMillis >= wakeMillis) {
      failRequest("no final reply within requestTimeout " + options.timeouts().request());
      return;
    }
    long inFlightCount = targets.stream().filter(target -> target.inFlight).count();
    Optional<Target> next =
        targets.stream()
            .filter(target -> !target.inFlight)
            .min(Comparator.comparingLong(target -> target.notBeforeMillis));
    if (next.isPresent() && (inFlightCount == 0 || request.idempotent())) {
      long dueMillis = Math.max(next.get().notBeforeMillis, hedgeAtMillis);
      if (dueMillis <= nowMillis) {
        hedgeAtMillis = nowMillis + (hedgeDelayMillis << inFlightCount);
        startAttempt(next.get());
        scheduleAttempts();
        return;
      }
      wakeMillis = Math.min(wakeMillis, dueMillis);
    }
    timerId = vertx.setTimer(wakeMillis - nowMillis, _ -> scheduleAttempts());
  }

  private void startAttempt(Target target) {
    target.inFlight = true;
    target.superseded = false;
    target.sent = false;
    Map<String, String> headers =
        attemptCount == 0 && targets.size() > 1
            ? Map.of("Idempotency-Key", idempotencyKey, "Prefer", "fail-fast")
            : Map.of("Idempotency-Key", idempotencyKey);
    connector
        .sendAttempt(
            request,
            ++attemptCount,
            options.gateways().get(target.index),
            headers,
            () -> claimSend(target))
        .onComplete(attempt -> finishAttempt(target, attempt), result::completeExceptionally);
  }

  /** Of the attempts that are connecting at the same time, only the first to connect may send. */
  private boolean claimSend(Target target) {
    if (target.superseded || result.isDone()) {
      return false;
    }
    targets.stream()
        .filter(other -> other.index != target.index)
        .forEach(other -> other.superseded = true);
    target.sent = true;
    return true;
  }

  private void finishAttempt(Target target, Attempt attempt) {
    target.inFlight = false;
    if (result.isDone()) {
      return;
    }
    Reply reply = attempt.reply();
    if (reply != null && !reply.isRetryLater() && reply.status() != 502 && reply.status() != 504) {
      // Attempts that started earlier and are still unanswered point to a stalled gateway.
      targets.stream()
          .takeWhile(other -> other.index != target.index)
          .filter(other -> other.inFlight)
          .forEach(other -> gateways.markSuspect(other.index));
      result.complete(reply);
    } else if (target.sent || !target.superseded) {
      lastFailure = attempt;
      if (!request.idempotent() && attempt.sent() && (reply == null || !reply.isRetryLater())) {
        failRequest("the outcome is unknown and the request is not idempotent");
      }
      backOff(target, reply);
    }
    scheduleAttempts();
  }

  /** 429 reports the cluster's load, so it delays every gateway; other failures delay one. */
  private void backOff(Target target, @Nullable Reply reply) {
    long backoffMillis =
        Math.min(BACKOFF_MAX_MILLIS, BACKOFF_MIN_MILLIS << Math.min(target.failureCount++, 16));
    boolean isOverloaded = reply != null && reply.status() == 429;
    long retryAfterMillis = reply == null ? 0 : reply.retryAfter().toMillis();
    long delayMillis =
        isOverloaded && retryAfterMillis > 0
            ? retryAfterMillis
            : Math.max(backoffMillis, retryAfterMillis);
    // Jitter only lengthens the delay, so Retry-After is a lower bound.
    long jitterMillis =
        ThreadLocalRandom.current().nextLong(Math.min(delayMillis / 2, JITTER_MAX_MILLIS));
    long notBeforeMillis = getElapsedMillis() + 1 + delayMillis + jitterMillis;
    if (isOverloaded) {
      hedgeDelayMillis =
          HEDGE_DELAY_FACTOR_IN_OVERLOAD * options.failover().hedgeDelay().toMillis();
      targets.forEach(
          other -> other.notBeforeMillis = Math.max(other.notBeforeMillis, notBeforeMillis));
      // The preferred gateway gets a second turn, for its caches; then another one goes first.
      boolean isPreferred = request.affinityKey() != null && target.equals(targets.getFirst());
      if (!isPreferred || target.failureCount > 1) {
        target.notBeforeMillis++;
      }
    } else {
      target.notBeforeMillis = Math.max(target.notBeforeMillis, notBeforeMillis);
      gateways.markSuspect(target.index);
    }
    hedgeAtMillis = 0;
  }

  private void failRequest(String cause) {
    result.completeExceptionally(
        new UnavailableException(
            "%s failed after %d attempts: %s%s"
                .formatted(
                    request,
                    attemptCount,
                    cause,
                    lastFailure == null
                        ? ""
                        : "; last failure: " + lastFailure.describeOutcome())));
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
