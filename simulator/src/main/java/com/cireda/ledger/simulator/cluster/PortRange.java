package com.cireda.ledger.simulator.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The 100 ports of a cluster on this machine, reserved against other processes until closed. The
 * reservation is a socket on the last port, which no node uses, so it also covers the times when
 * the nodes are down.
 */
public final class PortRange implements AutoCloseable {
  private static final int PORT_COUNT = 100;
  // Below the ephemeral range, where a connection could take the port of a stopped node.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 20_000;

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  /** The order is random, so that the range of a stopped cluster is unlikely to be taken. */
  public static PortRange reserveFreeRange() throws IOException {
    List<Integer> basePorts =
        IntStream.iterate(MIN_PORT, port -> port < MAX_PORT, port -> port + PORT_COUNT)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(basePorts);
    for (int basePort : basePorts) {
      try {
        return reserveRange(basePort);
      } catch (BindException _) {
        // The next range may be free.
      }
    }
    throw new IOException(
        "no range of %d ports between %d and %d is free; set --base-port"
            .formatted(PORT_COUNT, MIN_PORT, MAX_PORT));
  }

  public int getBasePort() {
    return reservation.getLocalPort() - PORT_COUNT + 1;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }

  /** Throws {@link BindException} if the range is reserved or one of its ports is in use. */
  static PortRange reserveRange(int basePort) throws IOException {
    ServerSocket reservation = bindPort(basePort + PORT_COUNT - 1);
    try {
      // The nodes of a cluster can outlive the process that reserved their range.
      for (int port = basePort; port < reservation.getLocalPort(); port++) {
        bindPort(port).close();
      }
    } catch (IOException e) {
      reservation.close();
      throw e;
    }
    return new PortRange(reservation);
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
