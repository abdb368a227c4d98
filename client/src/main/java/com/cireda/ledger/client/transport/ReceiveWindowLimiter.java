package com.cireda.ledger.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a long download from filling a slow link's queue, all of which a lost connection wastes. It
 * sets the socket's receive buffer to a little more than the link carries in a round trip. Unlike
 * the gateway's send buffer, that also limits a load balancer (journal/incremental-sync.md).
 */
final class ReceiveWindowLimiter extends ChannelDuplexHandler {
  static final long MIN_ROUND_TRIP_MILLIS = 300;

  /** The first round trips of a reply show TCP's slow start, not the link's rate. */
  private static final int SKIPPED_BYTES = 32 << 10;

  private static final int SAMPLE_ROUND_TRIP_COUNT = 4;
  private static final double BUFFER_FACTOR = 1.5;
  private static final int MIN_BUFFER_BYTES = 12 << 10;

  /** A faster link keeps the kernel's own tuning, which a set buffer turns off. */
  private static final int MAX_FIRST_BUFFER_BYTES = 48 << 10;

  private final long roundTripNanos;
  private long replyBytes;
  private long sampleBytes;
  private long sampleStartNanos;
  private boolean hasSetBuffer;

  ReceiveWindowLimiter(long roundTripMillis) {
    roundTripNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    replyBytes = 0;
    sampleBytes = 0;
    var _ = context.write(message, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int byteCount = ((ByteBuf) message).readableBytes();
    long nowNanos = System.nanoTime();
    if (replyBytes < SKIPPED_BYTES) {
      sampleStartNanos = nowNanos;
    } else {
      sampleBytes += byteCount;
    }
    replyBytes += byteCount;
    if (nowNanos - sampleStartNanos >= SAMPLE_ROUND_TRIP_COUNT * roundTripNanos) {
      double bufferBytes = BUFFER_FACTOR * sampleBytes * roundTripNanos / (nowNanos - sampleStartNanos);
      hasSetBuffer |= bufferBytes <= MAX_FIRST_BUFFER_BYTES;
      if (hasSetBuffer) {
        context.channel().config().setOption(ChannelOption.SO_RCVBUF, Math.max(MIN_BUFFER_BYTES, (int) bufferBytes));
      }
      sampleBytes = 0;
      sampleStartNanos = nowNanos;
    }
    context.fireChannelRead(message);
  }
}
