package com.cireda.ledger.simulator.tablets;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShapedLinkTest {
  @Test
  void slowLinkAcceptsLittleMoreThanItHasDelivered() throws IOException, InterruptedException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var link =
            new ShapedLink(
                new Scenario.Link(0.05, 0),
                List.of(URI.create("https://127.0.0.1:" + listener.getLocalPort())));
        var client = SocketChannel.open().setOption(StandardSocketOptions.SO_SNDBUF, 8192)) {
      client.connect(
          new InetSocketAddress(
              listener.getInetAddress(), link.getGateways().getFirst().getPort()));
      client.configureBlocking(false);
      var upload = ByteBuffer.allocate(1 << 20);
      try (Socket server = listener.accept()) {
        for (int step = 0; step < 50; step++) {
          client.write(upload);
          Thread.sleep(20);
        }
        server.getInputStream().skipNBytes(1);
        assertThat(upload.position() - server.getInputStream().available())
            .as("bytes in the link")
            .isLessThan(80_000);
      }
    }
  }
}
