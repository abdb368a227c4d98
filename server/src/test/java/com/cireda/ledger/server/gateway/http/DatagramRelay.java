package com.cireda.ledger.server.gateway.http;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A NAT for one UDP client. Its TCP port accepts connections and never answers. */
final class DatagramRelay implements AutoCloseable {
  private final InetSocketAddress server;
  private final ServerSocket silentListener;
  private final DatagramSocket clientSide;
  private final AtomicInteger replyCount = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile int changeIndex;
  private final AtomicInteger changeCount = new AtomicInteger();
  private volatile DatagramSocket serverSide;
  private volatile int maxReplyCount = Integer.MAX_VALUE;
  private volatile @Nullable SocketAddress client;

  DatagramRelay(int port, int serverPort) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    server = new InetSocketAddress(loopback, serverPort);
    silentListener = new ServerSocket(port, 50, loopback);
    clientSide = new DatagramSocket(port, loopback);
    serverSide = openMapping();
    startReader(clientSide, this::forwardRequest);
  }

  /** Drops the client's packets once {@code count} have come from the server. */
  void pauseAfter(int count) {
    maxReplyCount = count;
  }

  /** Gives the client a new port from its {@code count}th further packet on. */
  void changePortAfter(int count) {
    changeIndex = requestCount.get() + count;
  }

  int getChangeCount() {
    return changeCount.get();
  }

  @Override
  public void close() throws IOException {
    silentListener.close();
    clientSide.close();
    serverSide.close();
  }

  private DatagramSocket openMapping() throws IOException {
    var socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    startReader(
        socket,
        packet -> {
          replyCount.incrementAndGet();
          sendPacket(clientSide, packet, client);
        });
    return socket;
  }

  private void forwardRequest(DatagramPacket packet) {
    client = packet.getSocketAddress();
    if (replyCount.get() >= maxReplyCount) {
      return;
    }
    if (requestCount.incrementAndGet() == changeIndex) {
      try (var _ = serverSide) {
        serverSide = openMapping();
      } catch (IOException e) {
        throw new AssertionError(e);
      }
      changeCount.incrementAndGet();
    }
    sendPacket(serverSide, packet, server);
  }

  private static void sendPacket(
      DatagramSocket socket, DatagramPacket packet, SocketAddress target) {
    try {
      packet.setSocketAddress(target);
      socket.send(packet);
    } catch (IOException _) {
      // The socket is closed, so the packet is lost.
    }
  }

  private static void startReader(DatagramSocket socket, Consumer<DatagramPacket> consumer) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            while (true) {
              var packet = new DatagramPacket(new byte[1500], 1500);
              socket.receive(packet);
              consumer.accept(packet);
            }
          } catch (IOException _) {
            // The socket is closed.
          }
        });
  }
}
