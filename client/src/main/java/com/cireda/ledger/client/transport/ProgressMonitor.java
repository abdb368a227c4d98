package com.cireda.ledger.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.HttpClientConnection;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records when a socket last delivered or accepted bytes. It sits below TLS, because a slow link
 * takes seconds to complete one TLS record.
 */
final class ProgressMonitor extends ChannelDuplexHandler {
  /** More than the session tickets that follow a handshake. */
  private static final int REPLY_BYTES_MIN = 1024;

  private final AtomicLong receivedBytes = new AtomicLong();
  private final ChannelPipeline pipeline;
  private volatile long lastProgressNanos;

  private ProgressMonitor(ChannelPipeline pipeline) {
    this.pipeline = pipeline;
  }

  /** Returns the monitor of {@code connection}, which counts this call as progress. */
  static ProgressMonitor attachTo(HttpConnection connection) {
    HttpClientConnection actual =
        connection instanceof UnpooledHttpClientConnection unpooled
            ? unpooled.unwrap()
            : (HttpClientConnection) connection;
    ChannelPipeline pipeline = actual.channelHandlerContext().pipeline();
    ProgressMonitor monitor = pipeline.get(ProgressMonitor.class);
    if (monitor == null) {
      monitor = new ProgressMonitor(pipeline);
      pipeline.addFirst("progress", monitor);
    }
    monitor.receivedBytes.set(0);
    monitor.recordProgress();
    return monitor;
  }

  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /** Whether a reply has evidently begun since {@link #attachTo}, so the upload is complete. */
  boolean isReceivingReply() {
    return receivedBytes.get() > REPLY_BYTES_MIN;
  }

  /** Discards unsent bytes, which closing through TLS would wait for. */
  void closeSocket() {
    ChannelHandlerContext context = pipeline.context(this);
    if (context != null) {
      var _ = context.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    recordProgress();
    receivedBytes.addAndGet(((ByteBuf) message).readableBytes());
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var _ = context.write(message, promise.unvoid()).addListener(_ -> recordProgress());
  }

  private void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }
}
