package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedHandshakeFilterTest {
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
    channel.pipeline().addLast(new AbandonedHandshakeFilter());
    ByteBuf clientHello = Unpooled.buffer().writeInt(1);

    assertThat(channel.writeInbound(clientHello)).isEqualTo(isConnected);
    assertThat(clientHello.refCnt()).isEqualTo(isConnected ? 1 : 0);
  }
}
