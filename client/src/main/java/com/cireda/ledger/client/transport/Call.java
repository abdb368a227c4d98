package com.cireda.ledger.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request, confined to one event loop.
 *
 * <p>A paused or partitioned gateway is indistinguishable from a slow one, so an unanswered attempt
 * is hedged on the next gateway, not abandoned. Each gateway has at most one attempt in flight.
 *
 * <p>If a gateway is slow even to complete its handshake, the next is tried much sooner. Only the
 * one that connects first gets the request.
 *
 * <p>A hedge must not compete with an upload that is still crossing a slow link, and socket buffers
 * hide how far an upload has come. So a hedge first opens a new connection. The duration of that
 * handshake bounds the link's rate from below, and with it the time that the upload can take.
 *
 * <p>A gateway's kernel completes the TCP handshake even if its process is paused, so that
 * handshake measures the link alone. Both hedges wait for the round trips that the link needs.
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

  /** A TLS handshake uploads at least this much: the hybrid key share. */
  private static final int HANDSHAKE_BYTES = 1200;

  /** More lost connections than the failure of one or two gateways explains. */
  private static final int LOST_CONNECTION_COUNT_BEFORE_SPLIT = 3;

  /** One for an exchange, and up to three for the retransmission of a lost packet. */
  private static final int HEDGE_ROUND_TRIP_COUNT = 4;

  /**
   * The shares of the hedge delay for the first handshake, and for those after a silent gateway.
   */
  private static final int FIRST_CONNECT_DIVISOR = 15;

  private static final int FURTHER_CONNECT_DIVISOR = 45;

  /** This request's state at one gateway. */
  private static final class Target {
    final int index;
    boolean inFlight;
    int failureCount;
    long notBeforeMillis;
    long handshakeMillis;
    long sentAtMillis;
    boolean isConnected;
    Connector.@Nullable Exchange exchange;

    /** Present from when the attempt in flight has connected. */
    @Nullable ProgressMonitor progress;

    /** Present while the attempt has connected and not sent. */
    @Nullable CompletableFuture<Boolean> permit;

    boolean hasSent() {
      return progress != null && permit == null;
    }

    Target(int index) {
      this.index = index;
    }
  }

  private final Connector connector;
  private final Gateways gateways;
  private final TransportOptions options;
  private final Request request;
  private final CompletableFuture<Reply> result;
  private final List<Target> targets;

  /** If present, the call ends when a reply of status 200 begins, and this receives its body. */
  private final @Nullable ReplyBody body;

  private final long startNanos = System.nanoTime();

  /** Without it, an attempt that lost a hedge could commit late and undo a later write. */
  private final String idempotencyKey;

  /**
   * Doubles with each upload that times out, because a proxy that buffers the whole request hides
   * the progress of a slow one.
   */
  private Duration sentTimeout;

  private @Nullable Target streamingTarget;
  private boolean hasMeasuredLink;
  private boolean hasRetriedInternalError;
  private int attemptCount;
  private int lostConnectionCount;
  private long hedgeDelayMillis;
  private long hedgeAtMillis;
  private @Nullable Future<?> timer;
  private @Nullable Attempt lastFailure;

  Call(
      Connector connector,
      Gateways gateways,
      TransportOptions options,
      Request request,
      CompletableFuture<Reply> result,
      @Nullable ReplyBody body) {
    this.body = body;
    this.connector = connector;
    this.gateways = gateways;
    this.options = options;
    this.request = request;
    this.result = result;
    idempotencyKey =
        Objects.requireNonNullElseGet(request.idempotencyKey(), () -> UUID.randomUUID().toString());
    sentTimeout = options.timeouts().attempt();
    hedgeDelayMillis = options.failover().hedgeDelay().toMillis();
    targets = gateways.chooseOrder(request.affinityKey()).stream().map(Target::new).toList();
  }

  /** Starts the next attempt if one is due, and sets the timer for the next decision. */
  void scheduleAttempts() {
    if (timer != null) {
      timer.cancel(false);
    }
    long nowMillis = getElapsedMillis();
    long timeoutMillis = options.timeouts().request().toMillis();
    // A transfer that progresses outlives the timeout.
    long wakeMillis = timeoutMillis + (nowMillis < timeoutMillis ? 0 : getLastProgressMillis());
    if (nowMillis >= wakeMillis) {
      failRequest("no final reply within requestTimeout " + options.timeouts().request(), false);
    }
    for (Target target : targets) {
      CompletableFuture<Boolean> permit = target.permit;
      if (permit != null) {
        long dueMillis = getSendDueMillis(target);
        if (dueMillis <= nowMillis || result.isDone()) {
          target.permit = null;
          target.sentAtMillis = nowMillis;
          permit.complete(!result.isDone());
          scheduleAttempts();
          return;
        }
        wakeMillis = Math.min(wakeMillis, dueMillis);
      }
    }
    if (result.isDone()) {
      // A closed connection frees the link, and saves its gateway a key exchange or a duplicate.
      for (Target target : targets) {
        if (target.exchange != null && !target.equals(streamingTarget)) {
          target.exchange.cancel();
        }
      }
      return;
    }
    long inFlightCount = targets.stream().filter(target -> target.inFlight).count();
    Optional<Target> next =
        targets.stream()
            .filter(target -> !target.inFlight)
            .min(Comparator.comparingLong(target -> target.notBeforeMillis));
    if (next.isPresent()
        && nowMillis < timeoutMillis
        && (inFlightCount == 0 || request.idempotent())) {
      long dueMillis =
          Math.max(Math.max(next.get().notBeforeMillis, hedgeAtMillis), getLinkIdleMillis());
      if (dueMillis <= nowMillis) {
        hedgeAtMillis = nowMillis + computeHedgeDelayMillis(inFlightCount) + getLinkDelayMillis();
        startAttempt(next.get(), inFlightCount > 0);
        scheduleAttempts();
        return;
      }
      wakeMillis = Math.min(wakeMillis, dueMillis);
    }
    timer =
        connector
            .getEventLoop()
            .schedule(this::scheduleAttempts, wakeMillis - nowMillis, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns how long the attempt that starts now has for its handshake or reply. The delay doubles
   * only beyond a third of the gateways, because that many are silent while one of three zones is
   * lost.
   */
  private long computeHedgeDelayMillis(long inFlightCount) {
    long doublingCount = inFlightCount + 1 - Math.ceilDiv(targets.size(), 3);
    if (inFlightCount > 0 && doublingCount <= 0) {
      return Math.min(hedgeDelayMillis, getConnectDelayMillis(FURTHER_CONNECT_DIVISOR));
    }
    long delayMillis =
        hasConnection()
            ? hedgeDelayMillis
            : Math.min(hedgeDelayMillis, getConnectDelayMillis(FIRST_CONNECT_DIVISOR));
    return delayMillis << Math.max(0, doublingCount);
  }

  /** Returns until when the link alone explains the silence of the attempts that have sent. */
  private long getLinkIdleMillis() {
    return targets.stream().anyMatch(Target::hasSent)
        ? getLastProgressMillis() + getLinkDelayMillis()
        : 0;
  }

  private long getLinkDelayMillis() {
    return HEDGE_ROUND_TRIP_COUNT * gateways.getRoundTripMillis();
  }

  private boolean isUpload() {
    return request.getWireBody().length > HANDSHAKE_BYTES;
  }

  private boolean hasConnection() {
    return targets.stream().anyMatch(target -> target.progress != null);
  }

  /** Returns how long a handshake may take on this link before a second gateway is tried. */
  private long getConnectDelayMillis(int divisor) {
    Optional<Long> usualMillis = gateways.findUsualHandshakeMillis();
    return usualMillis.isEmpty() && !hasMeasuredLink
        ? hedgeDelayMillis
        : hedgeDelayMillis / divisor + 2 * usualMillis.orElse(0L);
  }

  /** Returns when the attempts that have sent can no longer be filling the link. */
  private long getSendDueMillis(Target connected) {
    long uploadMillis =
        connected.handshakeMillis * (1 + request.getWireBody().length / HANDSHAKE_BYTES);
    // Not lengthened by a 429, or the retry of a refused hedge would wait for a silent gateway.
    long idleMillis = options.failover().hedgeDelay().toMillis();
    return targets.stream()
        .filter(Target::hasSent)
        .mapToLong(other ->
            Math.max(other.sentAtMillis + uploadMillis, getLastProgressMillis() + idleMillis))
        .max()
        .orElse(0);
  }

  /** Returns the last progress of the attempts that have sent, or 0 if there are none. */
  private long getLastProgressMillis() {
    long lastMillis = 0;
    for (Target target : targets) {
      if (target.progress != null && target.hasSent()) {
        long progressNanos = target.progress.getLastProgressNanos() - startNanos;
        lastMillis = Math.max(lastMillis, TimeUnit.NANOSECONDS.toMillis(progressNanos));
      }
    }
    return lastMillis;
  }

  static Map<String, String> createKeyHeader(String idempotencyKey) {
    return Map.of("Idempotency-Key", "\"" + idempotencyKey + "\"");
  }

  private void startAttempt(Target target, boolean isHedge) {
    target.inFlight = true;
    long startMillis = getElapsedMillis();
    Map<String, String> headers = new HashMap<>(createKeyHeader(idempotencyKey));
    if (attemptCount == 0 && targets.size() > 1) {
      headers.put("Prefer", "fail-fast");
    }
    if (isUpload()) {
      headers.merge("Prefer", "upload-progress", (first, second) -> first + ", " + second);
    }
    target.exchange =
        connector.createExchange(
            request,
            ++attemptCount,
            options.gateways().get(target.index),
            headers,
            new Connector.SendGate() {
              @Override
              public void onConnected(long roundTripMillis) {
                recordConnection(target, roundTripMillis);
              }

              @Override
              public CompletableFuture<Boolean> requestPermit(ProgressMonitor progress) {
                return createPermit(target, progress, getElapsedMillis() - startMillis);
              }

              @Override
              public Throwable wrapFailure(Throwable failure) {
                return body != null
                        && target.equals(streamingTarget)
                        && !result.isCompletedExceptionally()
                    ? new TruncatedReplyException(
                        new Reply(
                            200, Duration.ZERO, result.join().compressed(), body.joinReceived()),
                        failure)
                    : failure;
              }

              @Override
              public void onBodyChunk(boolean isCompressed, ByteBuf chunk) {
                if (body != null) {
                  streamChunk(target, body, isCompressed, chunk);
                }
              }
            });
    target.exchange.setSentTimeout(sentTimeout);
    var _ =
        target
            .exchange
            .start(isHedge)
            .thenAccept(attempt -> finishAttempt(target, attempt))
            .whenComplete((_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
              scheduleAttempts();
            });
  }

  /** The call's first TCP connection ends the attempts that only the link's delay has caused. */
  private void recordConnection(Target connected, long connectMillis) {
    connected.isConnected = true;
    if (hasMeasuredLink || hasConnection()) {
      return;
    }
    hasMeasuredLink = true;
    gateways.recordRoundTrip(connectMillis);
    markEarlierAttemptsSuspect(connected);
    for (Target other : targets) {
      if (other.exchange != null && !other.isConnected) {
        other.exchange.cancel();
      }
    }

    hedgeAtMillis =
        getElapsedMillis()
            + Math.min(getConnectDelayMillis(FIRST_CONNECT_DIVISOR), hedgeDelayMillis)
            + getLinkDelayMillis();
    scheduleAttempts();
  }

  private void streamChunk(Target target, ReplyBody receiver, boolean isCompressed, ByteBuf chunk) {
    if (!result.isDone()) {
      streamingTarget = target;
      Connector.Exchange exchange = Objects.requireNonNull(target.exchange);
      receiver.setCancellation(() -> connector.getEventLoop().execute(exchange::cancel));
      completeRequest(target, new Reply(200, Duration.ZERO, isCompressed, new byte[0]));
      scheduleAttempts();
    }
    if (target.equals(streamingTarget)) {
      receiver.addChunk(ByteBufUtil.getBytes(chunk));
    }
  }

  private void completeRequest(Target target, Reply reply) {
    // Attempts that started earlier and are still unanswered point to a stalled gateway.
    markEarlierAttemptsSuspect(target);
    result.complete(reply);
  }

  private void markEarlierAttemptsSuspect(Target target) {
    targets.stream()
        .takeWhile(earlier -> earlier.index != target.index)
        .filter(earlier -> earlier.inFlight)
        .forEach(earlier -> gateways.markSuspect(earlier.index));
  }

  private CompletableFuture<Boolean> createPermit(
      Target target, ProgressMonitor progress, long handshakeMillis) {
    if (!hasConnection()) {
      gateways.recordHandshake(handshakeMillis);
      hedgeAtMillis = getElapsedMillis() - handshakeMillis + hedgeDelayMillis;
    } else {
      long sentCount = targets.stream().filter(Target::hasSent).count();
      hedgeAtMillis =
          Math.max(
              hedgeAtMillis,
              getElapsedMillis() - handshakeMillis + (hedgeDelayMillis << sentCount));
    }
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    target.progress = progress;
    target.handshakeMillis = handshakeMillis;
    target.permit = permit;
    scheduleAttempts();
    return permit;
  }

  private void finishAttempt(Target target, Attempt attempt) {
    boolean wasUploading =
        attempt.sent() && target.progress != null && !target.progress.isReceivingReply();
    target.inFlight = false;
    target.exchange = null;
    target.progress = null;
    target.permit = null;
    target.isConnected = false;
    if (body != null && target.equals(streamingTarget)) {
      body.finishBody(attempt.failure());
      if (attempt.failure() != null && attempt.failure().getCause() instanceof TimeoutException) {
        gateways.markSuspect(target.index);
      }
    }
    if (result.isDone() || attempt.failure() instanceof CancellationException) {
      return;
    }
    Reply reply = attempt.reply();
    if (reply != null && (reply.status() == 202 || reply.status() == 500)) {
      gateways.markSuspect(target.index); // The cause may be local to this gateway.
    }
    if (reply != null
        && reply.status() == 500
        && !hasRetriedInternalError
        && request.idempotent()
        && targets.size() > 1) {
      hasRetriedInternalError = true;
    } else if (reply != null
        && !reply.isRetryLater()
        && reply.status() != 502
        && reply.status() != 504) {
      completeRequest(target, reply);
      return;
    }
    lastFailure = attempt;
    if (wasUploading && isUpload() && attempt.failure() instanceof TimeoutException) {
      sentTimeout = sentTimeout.multipliedBy(2);
    }
    if (!request.idempotent() && attempt.sent() && (reply == null || !reply.isRetryLater())) {
      failRequest("the outcome is unknown and the request is not idempotent", false);
    }
    if (request.splittable() && (reply == null ? wasUploading : reply.status() == 408)) {
      lostConnectionCount++;
      boolean isStalled =
          attempt.failure() instanceof TimeoutException
              && targets.stream().noneMatch(Target::hasSent);
      if (isStalled || lostConnectionCount >= LOST_CONNECTION_COUNT_BEFORE_SPLIT) {
        failRequest("the link did not carry " + request.getWireBody().length + " bytes", true);
      }
    }
    backOff(target, reply);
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
      // The refusing gateway keeps the client's turn, so it is due just before the others.
      targets.forEach(
          other -> other.notBeforeMillis = Math.max(other.notBeforeMillis, notBeforeMillis + 1));
      target.notBeforeMillis = notBeforeMillis;
    } else {
      target.notBeforeMillis = Math.max(target.notBeforeMillis, notBeforeMillis);
      gateways.markSuspect(target.index);
    }
    hedgeAtMillis = 0;
  }

  private void failRequest(String cause, boolean isSplitAdvised) {
    result.completeExceptionally(
        new UnavailableException(
            "%s failed after %d attempts: %s%s"
                .formatted(
                    request,
                    attemptCount,
                    cause,
                    lastFailure == null ? "" : "; last failure: " + lastFailure.describeOutcome()),
            isSplitAdvised));
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
