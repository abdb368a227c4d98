package com.cireda.ledger.client.transport;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Performs single HTTP exchanges on one event loop. */
final class Connector {
  /** Decides whether and when an attempt that has connected sends its request. */
  interface SendGate extends Connection.Listener {
    /** A result of false ends the attempt without sending. */
    CompletableFuture<Boolean> requestPermit(ProgressMonitor progress);

    /** Returns the failure that the attempt reports. */
    default Throwable wrapFailure(Throwable failure) {
      return failure;
    }
  }

  private final EventLoop eventLoop;
  private final SslContext tls;
  private final @Nullable Http3Policy http3;
  private final TransportOptions options;
  private final Map<URI, ConnectionPool> pools = new HashMap<>();

  /** Long polls stay on TCP, because a NAT forgets a silent UDP flow before their reply. */
  private final Map<URI, ConnectionPool> tcpPollPools = new HashMap<>();

  /**
   * Advances when an attempt does not connect, so that the next tries another address of the name.
   */
  private final Map<URI, Integer> addressIndexes = new HashMap<>();

  private final Set<Exchange> inFlight = ConcurrentHashMap.newKeySet();

  Connector(
      EventLoop eventLoop, SslContext tls, @Nullable Http3Policy http3, TransportOptions options) {
    this.http3 = http3;
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.options = options;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  Exchange createExchange(
      Request request, int number, URI gateway, Map<String, String> headers, SendGate gate) {
    return new Exchange(request, number, gateway, headers, gate);
  }

  /** A gateway would not learn that a QUIC connection has ended with its event loop. */
  void closeIdleConnections() {
    for (ConnectionPool pool : pools.values()) {
      for (Connection idle; (idle = pool.pollConnection()) != null; ) {
        idle.close();
      }
    }
  }

  /** Blocks, so it must not run on an event loop. */
  void awaitAttempts() {
    inFlight.forEach(exchange -> exchange.outcome.join());
  }

  /** One attempt, which fails after {@code attemptTimeout} without progress. */
  final class Exchange {
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Attempt> outcome = new CompletableFuture<>();
    private final Runnable slotUser = this::connectAndSend;
    private final Request request;
    private final int number;
    private final URI gateway;
    private final Map<String, String> headers;
    private final SendGate gate;
    private @Nullable Future<?> timer;
    private @Nullable ConnectionPool pool;
    private @Nullable Connection connection;
    private Duration sentTimeout = options.timeouts().attempt();
    private boolean isLongPoll;
    private boolean isSent;
    private boolean isFinished;

    private Exchange(
        Request request, int number, URI gateway, Map<String, String> headers, SendGate gate) {
      this.request = request;
      this.number = number;
      this.gateway = gateway;
      this.headers = headers;
      this.gate = gate;
    }

    /**
     * Makes it a long poll, which reuses a connection but does not count towards the pool's limit.
     */
    void setPollDuration(Duration duration) {
      isLongPoll = true;
      sentTimeout = sentTimeout.plus(duration);
    }

    /** Replaces {@code attemptTimeout} from when the request is sent. */
    void setSentTimeout(Duration timeout) {
      sentTimeout = timeout;
    }

    /**
     * Reports the attempt to the listener and then succeeds; a failure is part of the attempt. Only
     * the listener's exception fails the result.
     */
    CompletableFuture<Attempt> start(boolean needsNewConnection) {
      inFlight.add(this);
      scheduleCheck(options.timeouts().attempt());
      if (options.connections().reuse() && !needsNewConnection) {
        pool =
            (isLongPoll && http3 != null ? tcpPollPools : pools)
                .computeIfAbsent(gateway, _ -> new ConnectionPool(eventLoop));
      }
      if (pool != null && !isLongPoll) {
        pool.acquireSlot(slotUser);
      } else {
        connectAndSend();
      }
      return outcome;
    }

    /** Closes the connection at once, even during its handshake. */
    void cancel() {
      finish(null, new CancellationException("the request ended before this attempt"));
    }

    private void connectAndSend() {
      if (isFinished) {
        return;
      }
      Connection idle = pool == null ? null : pool.pollConnection();
      connection =
          idle != null ? idle : new Connection(eventLoop, tls, isLongPoll ? null : http3, gateway);
      connection.setListener(gate);
      var _ =
          (idle != null
                  ? CompletableFuture.completedFuture(idle)
                  : connection.open(addressIndexes.getOrDefault(gateway, 0)))
              .thenCompose(this::sendWhenPermitted)
              .whenComplete((reply, failure) ->
                  finish(
                      reply,
                      failure instanceof CompletionException ? failure.getCause() : failure));
    }

    private CompletableFuture<Reply> sendWhenPermitted(Connection established) {
      established.getProgress().reset();
      return gate.requestPermit(established.getProgress())
          .thenCompose(isPermitted -> {
            if (!isPermitted || isFinished) {
              throw new CancellationException(
                  "the request ended before this attempt could send it");
            }
            FullHttpRequest message = HttpMessages.toHttpRequest(request, gateway, headers);
            // The gateway then closes with its reply, and need not wake again for our close_notify.
            HttpUtil.setKeepAlive(message, pool != null);
            established.getProgress().reset();
            isSent = true;
            return established.sendRequest(message);
          });
    }

    private void scheduleCheck(Duration delay) {
      timer =
          eventLoop.schedule(
              this::checkProgress, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
    }

    private void checkProgress() {
      Duration timeout = isSent ? sentTimeout : options.timeouts().attempt();
      long sinceNanos =
          isSent && connection != null
              ? connection.getProgress().getLastProgressNanos()
              : startNanos;
      Duration remaining = timeout.minusNanos(System.nanoTime() - sinceNanos);
      if (remaining.isPositive()) {
        scheduleCheck(remaining);
      } else {
        finish(null, new TimeoutException("no progress within attemptTimeout " + timeout));
      }
    }

    private void finish(@Nullable Reply reply, @Nullable Throwable failure) {
      if (isFinished) {
        return;
      }
      isFinished = true;
      if (!isSent && !(failure instanceof CancellationException)) {
        addressIndexes.merge(gateway, 1, Integer::sum);
      }
      var attempt =
          new Attempt(
              request,
              number,
              gateway,
              isSent,
              startNanos,
              System.nanoTime(),
              reply,
              failure == null ? null : gate.wrapFailure(failure));
      try {
        releaseResources(failure);
        options.listener().accept(attempt);
        outcome.complete(attempt);
      } catch (RuntimeException | Error e) {
        outcome.completeExceptionally(e);
      }
      inFlight.remove(this);
    }

    private void releaseResources(@Nullable Throwable failure) {
      if (timer != null) {
        timer.cancel(false);
      }
      if (connection != null) {
        if (failure != null) {
          connection.abort(failure);
        } else if (pool != null) {
          pool.addConnection(connection);
        } else {
          connection.close();
        }
      }
      if (pool != null && !isLongPoll) {
        pool.releaseSlot(slotUser);
      }
    }
  }
}
