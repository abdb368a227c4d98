package com.cireda.ledger.log.node;

import com.cireda.ledger.log.Peer;
import com.cireda.ledger.log.rpc.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards one port to the same port of another local address. */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicLong discardedByteCount = new AtomicLong();
  private volatile boolean discarding;

  TcpProxy(Peer peer, String targetHost) throws IOException {
    listener = new ServerSocket(peer.port(), 50, InetAddress.getByName(peer.host()));
    var _ =
        Futures.runBlocking(() -> {
          while (true) {
            Socket client = listener.accept();
            var _ =
                Futures.runBlocking(() -> {
                  try (client;
                      Socket server = new Socket(InetAddress.getByName(targetHost), peer.port())) {
                    sockets.add(client);
                    var _ = Futures.runBlocking(() -> forwardBytes(server, client));
                    return forwardBytes(client, server);
                  }
                });
          }
        });
  }

  /** Loses all traffic from now on, with the connections left open. */
  void startDiscarding() {
    discarding = true;
  }

  long getDiscardedByteCount() {
    return discardedByteCount.get();
  }

  void resetConnections() {
    discarding = false;
    try {
      for (Socket socket : sockets) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    resetConnections();
  }

  private Socket forwardBytes(Socket source, Socket target) throws IOException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[16_384];
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        if (discarding) {
          discardedByteCount.addAndGet(count);
        } else {
          target.getOutputStream().write(buffer, 0, count);
        }
      }
      return target;
    }
  }
}
