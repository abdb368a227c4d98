package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedHandshakeFilterTest {
  @Test
  void delaysTheHandshakeOnASlowLink() {
    var channel = new EmbeddedChannel(new AbandonedHandshakeFilter(true));
    channel.freezeTime();
    assertThat(channel.writeInbound(Unpooled.buffer().writeInt(1))).isFalse();

    channel.advanceTimeBy(AbandonedHandshakeFilter.SLOW_LINK_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    assertThat(channel.inboundMessages()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void forwardsFirstBytesOnlyIfTheClientIsStillConnected(boolean isConnected) {
    var channel =
        new EmbeddedChannel() {
          @Override
          public boolean isActive() {
            return isConnected;
          }
        };
    channel.pipeline().addLast(new AbandonedHandshakeFilter(false));
    ByteBuf clientHello = Unpooled.buffer().writeInt(1);

    assertThat(channel.writeInbound(clientHello)).isEqualTo(isConnected);
    assertThat(clientHello.refCnt()).isEqualTo(isConnected ? 1 : 0);
  }
}
