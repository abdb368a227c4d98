package com.cireda.ledger.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A TCP proxy that can throttle or discard bytes, reset connections, or close them after a number
 * of bytes.
 */
public final class LossyProxy implements AutoCloseable {
  public static final long UNLIMITED = Long.MAX_VALUE;

  private final ServerSocket listener = new ServerSocket();
  private final InetSocketAddress target;
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final AtomicLong discardedByteCount = new AtomicLong();
  private final AtomicInteger cutCount = new AtomicInteger();
  private volatile boolean discarding;
  private volatile boolean discardsFromFullBuffer;
  private volatile Duration delay = Duration.ZERO;
  private volatile long maxUploadBytes = UNLIMITED;
  private volatile long maxDownloadBytes = UNLIMITED;

  private volatile Throttle uplink = Throttle.NONE;
  private volatile Throttle downlink = Throttle.NONE;

  private interface SocketTask {
    void run() throws IOException;
  }

  public LossyProxy(InetSocketAddress address, InetSocketAddress target) throws IOException {
    this.target = target;
    listener.bind(address);
    startThread(() -> {
      while (true) {
        Socket client = listener.accept();
        startThread(() -> relayConnection(client));
      }
    });
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Loses all traffic until {@link #resetConnections}, with the connections left open. */
  public void startDiscarding() {
    discarding = true;
  }

  /** Calls {@link #startDiscarding} at the first large message, which is lost too. */
  public void discardFromLargeMessage() {
    discardsFromFullBuffer = true;
  }

  /** Delays each chunk of bytes, in both directions. */
  public void setDelay(Duration delay) {
    this.delay = delay;
  }

  public long getDiscardedByteCount() {
    return discardedByteCount.get();
  }

  public void resetConnections() {
    discardsFromFullBuffer = false;
    discarding = false;
    try {
      for (Socket client : clients) {
        client.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes each later connection that exceeds a limit, and resets {@link #getCutCount}. */
  public void setLimits(long maxUploadBytes, long maxDownloadBytes) {
    this.maxUploadBytes = maxUploadBytes;
    this.maxDownloadBytes = maxDownloadBytes;
    cutCount.set(0);
  }

  /** Slows later connections. Proxies with the same throttles share one link. */
  public void setThrottles(Throttle uplink, Throttle downlink) {
    this.uplink = uplink;
    this.downlink = downlink;
  }

  public int getCutCount() {
    return cutCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    resetConnections();
  }

  private void relayConnection(Socket client) throws IOException {
    try (client;
        var server = new Socket(target.getAddress(), target.getPort())) {
      clients.add(client);
      startThread(() -> relayBytes(server, client, maxDownloadBytes, downlink));
      relayBytes(client, server, maxUploadBytes, uplink);
    } finally {
      clients.remove(client);
    }
  }

  private void relayBytes(Socket from, Socket to, long maxBytes, Throttle throttle)
      throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[16_384];
      long remainingBytes = maxBytes;
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        LockSupport.parkNanos(delay.toNanos());
        if (discardsFromFullBuffer && length == buffer.length) {
          startDiscarding();
        }
        if (discarding) {
          discardedByteCount.addAndGet(length);
          continue;
        }
        throttle.writeBytes(to.getOutputStream(), buffer, (int) Math.min(length, remainingBytes));
        remainingBytes -= length;
        if (remainingBytes < 0) {
          cutCount.incrementAndGet();
          return;
        }
      }
    }
  }

  private static void startThread(SocketTask task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (IOException _) {
        // A socket was closed, which ends its task.
      }
    });
  }
}
