package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation.Delivery;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives HL7 messages over MLLP and acknowledges each only after its handler has returned. */
public final class MllpServer implements AutoCloseable {
  public static final int CONNECTION_COUNT_MAX = 512;

  private static final Logger LOGGER = LoggerFactory.getLogger(MllpServer.class);
  private static final int ACCEPT_QUEUE_LENGTH = 4096;
  private static final int ACCEPT_TIMEOUT_MILLIS = 5;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** After this time without a frame, a connection gives way to a new one. */
  private static final Duration IDLE_TIME_MIN = Duration.ofSeconds(2);

  /** How long a stop waits for senders to close their connections. */
  private static final Duration SENDER_TIMEOUT = Duration.ofSeconds(2);

  /** How long a stop waits for the handshakes that have begun. */
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofMillis(200);

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

  /** Commits one frame. */
  public interface Handler {
    /**
     * Returns the causes of quarantine, if any. An exception means that it may not be saved. See
     * also {@link MllpFrames#isIncomplete}.
     *
     * @param delivery null for a frame that an earlier release spooled without one
     */
    List<String> commitFrame(byte[] frame, @Nullable Delivery delivery) throws IOException;
  }

  private final ServerSocket serverSocket;
  private final FrameCommitter committer;
  private final ListenerSession session;
  private final AcknowledgedDeliveries deliveries = new AcknowledgedDeliveries();
  private final Set<MllpConnection> connections = ConcurrentHashMap.newKeySet();

  /** Held while connections are accepted. */
  private final Object acceptLock = new Object();

  /** Every connection that was established before this time has been accepted. */
  private volatile long acceptedThroughNanos = Long.MIN_VALUE;

  private volatile boolean isClosing;

  /** {@code spoolDirectory} keeps the frames that are not yet saved, across restarts. */
  public MllpServer(
      InetSocketAddress address, Path spoolDirectory, Handler handler, SessionRegistry registry)
      throws IOException {
    this(
        address,
        spoolDirectory,
        handler,
        registry,
        MllpConnection.TRANSIT_TIMEOUT,
        new ServerSocket());
  }

  /**
   * {@code transitTimeout} is the time for which a watermark waits for an open connection without
   * acknowledgements that has not stated it.
   */
  @VisibleForTesting
  public MllpServer(
      InetSocketAddress address,
      Path spoolDirectory,
      Handler handler,
      SessionRegistry registry,
      Duration transitTimeout,
      ServerSocket serverSocket)
      throws IOException {
    this.serverSocket = serverSocket;
    committer = new FrameCommitter(spoolDirectory, handler);
    session =
        new ListenerSession(
            new SpoolDirectory(spoolDirectory), registry, committer, transitTimeout);
    session.startWorker(this::awaitSockets);
    try {
      serverSocket.setSoTimeout(ACCEPT_TIMEOUT_MILLIS);
      serverSocket.bind(address, ACCEPT_QUEUE_LENGTH);
    } catch (IOException e) {
      serverSocket.close();
      close();
      throw e;
    }
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Accepts connections until {@link #close}. */
  public void serveConnections() throws IOException {
    synchronized (acceptLock) {
      try {
        while (!serverSocket.isClosed()) {
          boolean wasClosing = isClosing;
          if (!acceptConnection() && wasClosing) {
            return;
          }
        }
      } catch (IOException e) {
        session.reportLoss("an MLLP listener stopped with connections that it had not accepted");
        throw e;
      } finally {
        serverSocket.close();
      }
    }
  }

  /** First queues the frames that have arrived, whose senders may never resend them. */
  @Override
  public synchronized void close() throws IOException {
    if (isClosing) {
      return;
    }
    try (committer;
        session) {
      stopHandshakes();
      isClosing = true;
      try {
        serveConnections();
      } finally {
        closeConnections();
      }
    }
  }

  /** A later sender's connection times out or is refused, so it keeps its message. */
  private void stopHandshakes() {
    if (serverSocket.isClosed()) {
      return;
    }
    try {
      SynFilter.attachFilter(getPort());
      Uninterruptibles.sleepUninterruptibly(HANDSHAKE_TIMEOUT);
    } catch (IOException e) {
      session.reportLoss("an MLLP listener stopped while senders could connect: " + e.getMessage());
    }
  }

  /** Returns false if no connection is waiting. */
  private boolean acceptConnection() throws IOException {
    long startNanos = System.nanoTime();
    Socket socket;
    try {
      socket = serverSocket.accept();
    } catch (SocketTimeoutException _) {
      acceptedThroughNanos = startNanos;
      return false;
    }
    awaitCapacity();
    // Its idle time starts here, so that the next connection does not close it unread.
    var connection = new MllpConnection(socket, committer, session, deliveries);
    connections.add(connection);
    Thread.startVirtualThread(() -> {
      try {
        connection.readFrames();
      } finally {
        connections.remove(connection);
        connection.closeAfterReplies();
      }
    });
    return true;
  }

  /** Waits instead of refusing, because a sender that asks for no reply may have sent already. */
  private void awaitCapacity() throws IOException {
    while (!waitUntil(
        () -> connections.size() < CONNECTION_COUNT_MAX || isClosing || findIdlest().isPresent(),
        IDLE_TIME_MIN)) {
      LOGGER.warn("A connection is waiting: {} are in use", CONNECTION_COUNT_MAX);
    }
    if (connections.size() >= CONNECTION_COUNT_MAX + ACCEPT_QUEUE_LENGTH) {
      throw new IOException("senders opened too many connections while the listener was stopping");
    }
    Optional<MllpConnection> idlest =
        connections.size() < CONNECTION_COUNT_MAX ? Optional.empty() : findIdlest();
    if (idlest.isPresent()) {
      idlest.get().close();
    }
  }

  private Optional<MllpConnection> findIdlest() {
    return connections.stream()
        .max(Comparator.comparing(MllpConnection::getIdleTime))
        .filter(connection -> connection.getIdleTime().compareTo(IDLE_TIME_MIN) >= 0);
  }

  private Instant awaitSockets() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (acceptedThroughNanos < startNanos && !serverSocket.isClosed()) {
      Thread.sleep(POLL_INTERVAL);
    }
    Instant watermarkLimit = Instant.MAX;
    for (MllpConnection connection : connections) {
      while (connections.contains(connection)
          && !connection.getBacklog().isDrainedSince(startNanos)) {
        Thread.sleep(POLL_INTERVAL);
      }
      if (connections.contains(connection)) {
        watermarkLimit = Comparators.min(watermarkLimit, connection.getWatermarkLimit());
      }
    }
    return watermarkLimit;
  }

  /** A connection that its sender leaves open reports a possible loss as it is closed. */
  private void closeConnections() throws IOException {
    awaitIdleConnections();
    connections.forEach(MllpConnection::closeOutputAfterReplies);
    waitUntil(connections::isEmpty, SENDER_TIMEOUT);
    for (MllpConnection connection : connections) {
      connection.close();
    }
    if (!waitUntil(connections::isEmpty, SENDER_TIMEOUT)) {
      session.reportLoss("an MLLP listener stopped with messages that it could not queue");
    }
  }

  private void awaitIdleConnections() {
    var busy = new HashSet<>(connections);
    waitUntil(
        () -> {
          busy.removeIf(
              connection -> !connections.contains(connection) || connection.getBacklog().isIdle());
          return busy.isEmpty();
        },
        DRAIN_TIMEOUT);
  }

  /** Returns whether {@code condition} held within {@code timeout}. */
  private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    var stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      if (stopwatch.elapsed().compareTo(timeout) >= 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return true;
  }
}
