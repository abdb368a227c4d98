package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.admission.Admission;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedHandshakeFilterTest {
  private final Admission admission =
      new Admission(priority -> priority.computeLimits(1, 0), (_, _) -> true, () -> 0);

  @Test
  void holdsSurplusHandshakesOfAColdNodeUntilEarlierOnesEnd() {
    var channels = new ArrayList<EmbeddedChannel>();
    for (int index = 0; index < 30; index++) {
      channels.add(new EmbeddedChannel(new AbandonedHandshakeFilter(false, admission)));
      channels.getLast().freezeTime();
      channels.getLast().writeInbound(Unpooled.buffer().writeInt(1));
    }
    assertThat(channels.getLast().inboundMessages()).isEmpty();
    var abandoned = new EmbeddedChannel(new AbandonedHandshakeFilter(false, admission));
    ByteBuf clientHello = Unpooled.buffer().writeInt(1);
    abandoned.writeInbound(clientHello);
    abandoned.finish();
    assertThat(clientHello.refCnt()).isZero();

    admission.handleTick();

    for (int step = 0; step < 3 * channels.size(); step++) {
      EmbeddedChannel channel = channels.get(step % channels.size());
      channel.runPendingTasks();
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(channels).allMatch(channel -> channel.inboundMessages().size() == 1);
  }

  @Test
  void delaysTheHandshakeOnASlowLink() {
    var channel = new EmbeddedChannel(new AbandonedHandshakeFilter(true, admission));
    channel.freezeTime();
    assertThat(channel.writeInbound(Unpooled.buffer().writeInt(1))).isFalse();

    channel.advanceTimeBy(AbandonedHandshakeFilter.SLOW_LINK_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    assertThat(channel.inboundMessages()).hasSize(1);
  }

  @Test
  void closesAHeldConnectionThatSendsMoreThanAClientHello() {
    var channel = new EmbeddedChannel(new AbandonedHandshakeFilter(true, admission));

    channel.writeInbound(Unpooled.wrappedBuffer(new byte[64 << 10]));

    assertThat(channel.isOpen()).isFalse();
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
    channel.pipeline().addLast(new AbandonedHandshakeFilter(false, admission));
    ByteBuf clientHello = Unpooled.buffer().writeInt(1);

    assertThat(channel.writeInbound(clientHello)).isEqualTo(isConnected);
    assertThat(clientHello.refCnt()).isEqualTo(isConnected ? 1 : 0);
  }
}
