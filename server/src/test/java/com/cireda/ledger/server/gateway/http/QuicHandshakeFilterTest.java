package com.cireda.ledger.server.gateway.http;

import static com.cireda.ledger.server.gateway.http.QuicHandshakeFilter.MAX_PENDING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.quic.QuicChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limit of pending handshakes, with stub connections. A port number stands for a sender. */
class QuicHandshakeFilterTest {
  private static final byte INITIAL_HEADER = (byte) 0xc0;
  private static final byte SHORT_HEADER = 0x40;
  private static final int NEW_PORT = 5000;

  private final QuicHandshakeFilter filter = new QuicHandshakeFilter(() -> false);
  private final EmbeddedChannel socket = new EmbeddedChannel(filter);

  private record Handshake(EmbeddedChannel connection, Runnable completion) {}

  @ParameterizedTest
  @ValueSource(strings = {"completion", "close", "timeout"})
  void aNewSenderIsDroppedAtTheLimitUntilAHandshakeEnds(String ending) {
    for (int port = 1; port < MAX_PENDING_COUNT; port++) {
      beginHandshake(port);
    }
    assertThat(isForwarded(INITIAL_HEADER, NEW_PORT)).isTrue();
    Handshake last = beginHandshake(MAX_PENDING_COUNT);

    assertThat(isForwarded(INITIAL_HEADER, NEW_PORT)).isFalse();
    assertThat(isForwarded(INITIAL_HEADER, 1)).isTrue();
    assertThat(isForwarded(SHORT_HEADER, NEW_PORT)).isTrue();

    switch (ending) {
      case "completion" -> last.completion().run();
      case "close" -> last.connection().close().syncUninterruptibly();
      default -> {
        last.connection().advanceTimeBy(20, TimeUnit.SECONDS);
        last.connection().runPendingTasks();
      }
    }
    assertThat(isForwarded(INITIAL_HEADER, NEW_PORT)).isTrue();
    assertThat(last.connection().isOpen()).isEqualTo(ending.equals("completion"));
  }

  @Test
  void aPendingSenderIsDroppedAtTwiceTheLimit() {
    for (int count = 1; count < 2 * MAX_PENDING_COUNT; count++) {
      beginHandshake(1);
    }
    assertThat(isForwarded(INITIAL_HEADER, 1)).isTrue();
    beginHandshake(1);
    assertThat(isForwarded(INITIAL_HEADER, 1)).isFalse();
  }

  private Handshake beginHandshake(int port) {
    var connection = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    QuicChannel stub =
        Reflection.newProxy(
            QuicChannel.class,
            (_, method, arguments) ->
                method.getName().equals("remoteSocketAddress")
                    ? createAddress(port)
                    : method.invoke(connection, arguments));
    return new Handshake(connection, filter.beginHandshake(stub));
  }

  private boolean isForwarded(byte header, int port) {
    socket.writeInbound(
        new DatagramPacket(
            Unpooled.wrappedBuffer(new byte[] {header}), createAddress(443), createAddress(port)));
    return socket.releaseInbound();
  }

  private static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
