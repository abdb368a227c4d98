package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.simulator.cluster.TcpProxy;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback proxies that give each connection the link's bandwidth and round trip, including one
 * round trip for the TCP handshake. Slow start and packet loss are not modelled.
 */
final class ShapedLink implements AutoCloseable {
  private final long oneWayNanos;
  private final double nanosPerByte;
  private final List<URI> gateways = new ArrayList<>();
  private final List<TcpProxy> proxies = new ArrayList<>();

  private final class Direction implements TcpProxy.Delay {
    private long idleFromNanos;

    Direction(boolean fromClient) {
      idleFromNanos = System.nanoTime() + (fromClient ? 2 * oneWayNanos : 0);
    }

    @Override
    public void awaitDelivery(long sentNanos, int byteCount) throws InterruptedException {
      idleFromNanos = Math.max(idleFromNanos, sentNanos) + (long) (byteCount * nanosPerByte);
      Thread.sleep(Duration.ofNanos(idleFromNanos + oneWayNanos - System.nanoTime()));
    }
  }

  ShapedLink(Scenario.Link link, List<URI> targets) throws IOException {
    oneWayNanos = (long) (link.roundTripMillis() * 1e6 / 2);
    nanosPerByte = link.megabitsPerSecond() > 0 ? 8000 / link.megabitsPerSecond() : 0;
    for (URI target : targets) {
      gateways.add(link.hasLimit() ? startProxy(target) : target);
    }
  }

  /** Returns the addresses to connect to; without a limit these are the targets themselves. */
  List<URI> getGateways() {
    return gateways;
  }

  private URI startProxy(URI target) throws IOException {
    var proxy =
        new TcpProxy(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new InetSocketAddress(target.getHost(), target.getPort()),
            (_, fromClient) -> new Direction(fromClient));
    proxies.add(proxy);
    return URI.create("https://127.0.0.1:" + proxy.getPort());
  }

  @Override
  public void close() throws IOException {
    for (TcpProxy proxy : proxies) {
      proxy.close();
    }
  }
}
