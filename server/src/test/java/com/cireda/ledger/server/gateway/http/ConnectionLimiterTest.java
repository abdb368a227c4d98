package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  @Test
  void closesTheConnectionWithTheOldestPendingHead() {
    var limiter = new ConnectionLimiter(10);
    List<EmbeddedChannel> channels = Stream.generate(EmbeddedChannel::new).limit(4).toList();
    channels.forEach(channel -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter()));
    limiter.setPendingHeadCount(channels.get(0), 1);
    limiter.setPendingHeadCount(channels.get(1), 1);
    limiter.setPendingHeadCount(channels.get(0), 0);
    limiter.setPendingHeadCount(channels.get(2), ConnectionLimiter.MAX_PENDING_HEAD_COUNT - 1);
    limiter.setPendingHeadCount(channels.get(3), 1);
    channels.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(channels).map(EmbeddedChannel::isOpen).containsExactly(true, false, true, true);
  }

  @Test
  void aConnectionIsBusyUntilItsLastRequestEnds() {
    var limiter = new ConnectionLimiter(1);
    List<EmbeddedChannel> channels =
        Stream.generate(() -> new EmbeddedChannel(new ChannelInboundHandlerAdapter()))
            .limit(3)
            .toList();
    EmbeddedChannel shared = channels.getFirst();
    limiter.addConnection(shared);
    limiter.markBusy(shared);
    limiter.markBusy(shared);

    limiter.markIdle(shared);
    limiter.addConnection(channels.get(1));
    channels.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(channels).map(EmbeddedChannel::isOpen).containsExactly(true, false, true);

    limiter.markIdle(shared);
    limiter.addConnection(channels.get(2));
    channels.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(channels).map(EmbeddedChannel::isOpen).containsExactly(false, false, true);
  }
}
