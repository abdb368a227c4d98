package com.cireda.ledger.feeds.hl7;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives HL7 messages over MLLP and acknowledges each only after its handler has returned. */
public final class MllpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MllpServer.class);
  private static final int CONNECTION_COUNT_MAX = 64;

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
    try {
      for (long sequence = 0; ; sequence++) {
        var connection = new MllpConnection(serverSocket.accept(), sequence);
        awaitCapacity();
        connections.add(connection);
        Thread.startVirtualThread(() -> {
          try {
            connection.serveFrames(committer, connections);
          } finally {
            connections.remove(connection);
          }
        });
      }
    } catch (IOException e) {
      if (!serverSocket.isClosed()) {
        throw e;
      }
    }
  }

  /** Waits instead of refusing, because a sender that asks for no reply may have sent already. */
  private void awaitCapacity() throws IOException {
    while (connections.size() >= CONNECTION_COUNT_MAX && !serverSocket.isClosed()) {
      Optional<MllpConnection> idlest =
          connections.stream()
              .max(Comparator.comparing(MllpConnection::getIdleTime))
              .filter(connection -> connection.getIdleTime().compareTo(IDLE_TIME_MIN) >= 0);
      if (idlest.isPresent()) {
        idlest.get().close();
        connections.remove(idlest.get());
      } else {
        LOGGER.warn("A connection is waiting: {} are in use", CONNECTION_COUNT_MAX);
        Uninterruptibles.sleepUninterruptibly(IDLE_TIME_MIN);
      }
    }
  }

  /** First queues the frames that have arrived, whose senders may never resend them. */
  @Override
  public synchronized void close() throws IOException {
    serverSocket.close();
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
