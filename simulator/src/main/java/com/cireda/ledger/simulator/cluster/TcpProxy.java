package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.simulator.measure.TaskGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Relays TCP connections, with a caller-defined delay in each direction. */
public final class TcpProxy implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final long ACCEPT_RETRY_MILLIS = 50;
  private static final int CHUNK_BYTES = 16_384;
  private static final int MAX_CHUNKS_IN_FLIGHT = 512;

  private final ServerSocket listener = new ServerSocket();
  private final InetSocketAddress target;
  private final Network network;

  /** Creates the delay of one direction of the connection from {@code client}. */
  public interface Network {
    Delay createDelay(Socket client, boolean fromClient);
  }

  /** Holds back the chunks of one direction, which it sees in order. */
  public interface Delay {
    /** Returns when a chunk that was read at {@code sentNanos} may be delivered. */
    void awaitDelivery(long sentNanos, int byteCount) throws IOException, InterruptedException;
  }

  /** Bytes in flight; an empty chunk marks the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte[] bytes, long sentNanos) {}

  public TcpProxy(InetSocketAddress address, InetSocketAddress target, Network network)
      throws IOException {
    this.target = target;
    this.network = network;
    listener.bind(address, BACKLOG);
    startThread(() -> {
      while (!listener.isClosed()) {
        try {
          Socket client = listener.accept();
          startThread(() -> relayConnection(client));
        } catch (IOException _) {
          // Under overload the process can run out of descriptors for a moment.
          Thread.sleep(ACCEPT_RETRY_MILLIS);
        }
      }
    });
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  private void relayConnection(Socket client) throws IOException, InterruptedException {
    try (client;
        var server = new Socket(target.getAddress(), target.getPort())) {
      startThread(() -> relayBytes(client, server, network.createDelay(client, true)));
      relayBytes(server, client, network.createDelay(client, false));
    }
  }

  /** Closes {@code to} once {@code from} has ended; no protocol here uses half-open connections. */
  private static void relayBytes(Socket from, Socket to, Delay delay)
      throws IOException, InterruptedException {
    BlockingQueue<Chunk> inFlight = new LinkedBlockingQueue<>(MAX_CHUNKS_IN_FLIGHT);
    Thread reader = startThread(() -> readChunks(from, inFlight));
    try (to) {
      to.setTcpNoDelay(true);
      Chunk chunk;
      do {
        chunk = inFlight.take();
        delay.awaitDelivery(chunk.sentNanos(), chunk.bytes().length);
        to.getOutputStream().write(chunk.bytes());
      } while (chunk.bytes().length > 0);
    } finally {
      reader.interrupt();
    }
  }

  private static void readChunks(Socket from, BlockingQueue<Chunk> inFlight)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[CHUNK_BYTES];
    try {
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        inFlight.put(new Chunk(Arrays.copyOf(buffer, length), System.nanoTime()));
      }
    } finally {
      inFlight.put(new Chunk(new byte[0], System.nanoTime()));
    }
  }

  private static Thread startThread(TaskGroup.Task task) {
    return Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (IOException | InterruptedException e) {
        // One side closed its socket, and the other side sees its connection end.
      }
    });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
