package com.cireda.ledger.io.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RpcServerHandlerTest {
  @Test
  void queuesNoLargeReplyBehindALongBacklog() {
    var slowLink =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    byte[] reply = new byte[20 << 20];
    var channel =
        new EmbeddedChannel(
            slowLink,
            new RpcServerHandler((_, _) -> CompletableFuture.completedFuture(reply), "", _ -> {}));
    for (int callId = 0; callId < 5; callId++) {
      channel.writeInbound(Unpooled.buffer().writeByte(1).writeInt(callId));
    }
    assertThat(channel.bytesBeforeWritable()).isBetween(39L << 20, 41L << 20);
    channel.finishAndReleaseAll();
  }
}
