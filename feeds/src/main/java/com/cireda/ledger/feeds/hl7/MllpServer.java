package com.cireda.ledger.feeds.hl7;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives HL7 messages over MLLP and acknowledges each only after its handler has returned. */
public final class MllpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MllpServer.class);
  private static final int CONNECTION_COUNT_MAX = 64;
  private static final int ACCEPT_TIMEOUT_MILLIS = 100;

  /** The limit while a close or a watermark needs the messages of the waiting connections. */
  private static final int DRAINING_CONNECTION_COUNT_MAX = 8 * CONNECTION_COUNT_MAX;

  /** After this time without a frame, a connection gives way to a new one. */
  private static final Duration IDLE_TIME_MIN = Duration.ofSeconds(2);

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

  /** Commits one frame. */
  public interface Handler {
    /**
     * Returns the causes of quarantine, if any. An exception means that it may not be saved. See
     * also {@link MllpFrames#isIncomplete}.
     */
    List<String> commitFrame(byte[] frame) throws IOException;
  }

  private final ServerSocket serverSocket;
  private final FrameCommitter committer;
  private final Set<MllpConnection> connections = ConcurrentHashMap.newKeySet();

  /** Held until the connections that wait in the kernel's backlog are accepted. */
  private final Object acceptLock = new Object();

  private final AtomicInteger waitingWatermarkCount = new AtomicInteger();
  private volatile boolean hasWaitingConnections;
  private volatile boolean isClosing;

  /** {@code spoolDirectory} keeps the frames that are not yet saved, across restarts. */
  public MllpServer(InetSocketAddress address, Path spoolDirectory, Handler handler)
      throws IOException {
    serverSocket = new ServerSocket(address.getPort(), CONNECTION_COUNT_MAX, address.getAddress());
    committer = new FrameCommitter(spoolDirectory, handler);
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Accepts connections until {@link #close}. */
  public void serveConnections() throws IOException {
    synchronized (acceptLock) {
      for (long sequence = 0; ; sequence++) {
        Socket socket = acceptSocket();
        if (socket == null) {
          serverSocket.close();
          return;
        }
        awaitCapacity();
        // Its idle time starts here, so that the next connection does not close it unread.
        var connection = new MllpConnection(socket, sequence);
        connections.add(connection);
        Thread.startVirtualThread(() -> {
          try {
            connection.serveFrames(committer, this::admitWaitingConnections);
          } finally {
            connections.remove(connection);
          }
        });
      }
    }
  }

  /** Returns null once the server is closing and no connection is waiting. */
  private @Nullable Socket acceptSocket() throws IOException {
    while (!serverSocket.isClosed()
        && (!isClosing || connections.size() < DRAINING_CONNECTION_COUNT_MAX)) {
      boolean wasClosing = isClosing;
      serverSocket.setSoTimeout(wasClosing || hasWaitingConnections ? 1 : ACCEPT_TIMEOUT_MILLIS);
      try {
        return serverSocket.accept();
      } catch (SocketTimeoutException _) {
        hasWaitingConnections = false;
        if (wasClosing) {
          break;
        }
      }
    }
    return null;
  }

  /** Returns all connections whose messages may precede a watermark that has arrived. */
  private List<MllpConnection> admitWaitingConnections() {
    waitingWatermarkCount.incrementAndGet();
    // At the limit, every served connection may be waiting here, so none would ever close.
    while (hasWaitingConnections
        && !serverSocket.isClosed()
        && connections.size() < DRAINING_CONNECTION_COUNT_MAX) {
      Uninterruptibles.sleepUninterruptibly(MllpConnection.BACKLOG_POLL_INTERVAL);
    }
    waitingWatermarkCount.decrementAndGet();
    return List.copyOf(connections);
  }

  private int getConnectionLimit() {
    return waitingWatermarkCount.get() > 0 ? DRAINING_CONNECTION_COUNT_MAX : CONNECTION_COUNT_MAX;
  }

  /** Waits instead of refusing, because a sender that asks for no reply may have sent already. */
  private void awaitCapacity() throws IOException {
    var stopwatch = Stopwatch.createStarted();
    while (connections.size() >= getConnectionLimit() && !isClosing) {
      hasWaitingConnections = true;
      Optional<MllpConnection> idlest =
          connections.stream()
              .max(Comparator.comparing(MllpConnection::getIdleTime))
              .filter(connection -> connection.getIdleTime().compareTo(IDLE_TIME_MIN) >= 0);
      if (idlest.isPresent()) {
        idlest.get().close();
        connections.remove(idlest.get());
      } else if (stopwatch.elapsed().compareTo(IDLE_TIME_MIN) >= 0) {
        LOGGER.warn("A connection is waiting: {} are in use", CONNECTION_COUNT_MAX);
        stopwatch.reset().start();
      } else {
        Uninterruptibles.sleepUninterruptibly(MllpConnection.BACKLOG_POLL_INTERVAL);
      }
    }
  }

  /** First queues the frames that have arrived, whose senders may never resend them. */
  @Override
  public synchronized void close() throws IOException {
    isClosing = true;
    synchronized (acceptLock) {
      serverSocket.close();
    }
    var stopwatch = Stopwatch.createStarted();
    for (MllpConnection connection : connections) {
      while (connection.hasBacklog() && stopwatch.elapsed().compareTo(DRAIN_TIMEOUT) < 0) {
        Uninterruptibles.sleepUninterruptibly(MllpConnection.BACKLOG_POLL_INTERVAL);
      }
      if (connection.hasBacklog()) {
        LOGGER.warn("A connection is closed with messages that are not queued");
      }
      connection.close();
    }
    committer.close();
  }
}
