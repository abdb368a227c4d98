package com.cireda.ledger.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/**
 * Records when a socket last delivered or accepted bytes. It sits below TLS, because a slow link
 * takes seconds to complete one TLS record.
 */
final class ProgressMonitor extends ChannelDuplexHandler {
  /** More than the session tickets that follow a handshake. */
  private static final int REPLY_BYTES_MIN = 1024;

  /** Received bytes count as progress in steps of this size, so that a trickle is none. */
  private static final int PROGRESS_STEP_BYTES = 2048;

  private @Nullable ChannelHandlerContext socket;
  private long receivedBytesAtProgress;
  private long receivedBytes;
  private long lastProgressNanos;

  /** Begins a new exchange, and counts that as progress. */
  void reset() {
    receivedBytes = 0;
    recordProgress();
  }

  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /** Whether a reply has evidently begun since {@link #reset}, so the upload is complete. */
  boolean isReceivingReply() {
    return receivedBytes > REPLY_BYTES_MIN;
  }

  /** Discards unsent bytes, which closing through TLS would wait for. */
  void closeSocket() {
    if (socket != null) {
      var _ = socket.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    socket = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    boolean isFirstRead = receivedBytes == 0;
    receivedBytes += ((ByteBuf) message).readableBytes();
    if (isFirstRead || receivedBytes - receivedBytesAtProgress >= PROGRESS_STEP_BYTES) {
      recordProgress();
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var _ = context.write(message, promise.unvoid()).addListener(_ -> recordProgress());
  }

  /** For bytes of a reply that do not pass through this handler. */
  void markReplyBegun() {
    receivedBytes = REPLY_BYTES_MIN + 1;
  }

  void recordProgress() {
    lastProgressNanos = System.nanoTime();
    receivedBytesAtProgress = receivedBytes;
  }
}
