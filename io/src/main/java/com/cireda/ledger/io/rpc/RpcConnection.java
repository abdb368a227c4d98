package com.cireda.ledger.io.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one connection. Requests reach the peer in call order. It never reconnects:
 * once closed, every call fails. All mutable state belongs to the event loop.
 */
public final class RpcConnection implements AutoCloseable {
  private static final long TIMEOUT_CHECK_MILLIS = 100;

  /** The peer is silent while it receives a request, so the timeout allows for a link this slow. */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  private final Peer peer;
  private final EventLoop eventLoop;
  private final String hello;
  private final long timeoutNanos;
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private final Queue<Call> unsentCalls = new ArrayDeque<>();
  private final Map<Integer, Call> sentCalls = new HashMap<>();
  private @Nullable Channel channel;
  private boolean established;
  private int lastCallId;
  private long lastProgressNanos;

  /** Parses a reply. */
  public interface Decoder<T> {
    T decode(byte[] bytes) throws IOException;
  }

  private record Call(RpcMethod method, FrameBody body, CompletableFuture<byte[]> reply) {}

  RpcConnection(Peer peer, EventLoop eventLoop, String hello, Duration timeout) {
    this.peer = peer;
    this.eventLoop = eventLoop;
    this.hello = hello;
    this.timeoutNanos = timeout.toNanos();
  }

  public <T> CompletableFuture<T> call(RpcMethod method, Decoder<T> decoder, byte[] body) {
    return call(method, decoder, FrameBody.of(body));
  }

  public <T> CompletableFuture<T> call(RpcMethod method, Decoder<T> decoder, FrameBody body) {
    Call call = new Call(method, body, new CompletableFuture<>());
    if (!runInEventLoop(() -> sendCall(call))) {
      call.reply().completeExceptionally(new NotSentException("the transport is closed"));
    }
    return call.reply()
        .thenApply(bytes -> {
          try {
            return decoder.decode(bytes);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Sends a request that gets no reply. It is dropped unless the connection is established. */
  public void sendOneWay(RpcMethod method, FrameBody body) {
    runInEventLoop(() -> {
      if (established && !isClosed()) {
        writeFrame(method.getCode(), Frames.ONE_WAY_ID, body);
      }
    });
  }

  public boolean isClosed() {
    return closeReason.isDone();
  }

  @Override
  public void close() {
    runInEventLoop(() -> failConnection("connection closed"));
  }

  void attachChannel(Channel newChannel, SslHandler tls) {
    channel = newChannel;
    newChannel
        .pipeline()
        .addLast(
            new ProgressHandler(),
            tls,
            new FlushConsolidationHandler(256, true),
            Frames.createDecoder(),
            new ReplyHandler());
    ScheduledFuture<?> timer =
        eventLoop.scheduleWithFixedDelay(
            this::checkTimeout, TIMEOUT_CHECK_MILLIS, TIMEOUT_CHECK_MILLIS, TimeUnit.MILLISECONDS);
    var _ = closeReason.thenRun(() -> timer.cancel(false));
    if (isClosed()) {
      var _ = newChannel.close();
    }
  }

  void failConnection(String reason) {
    if (!closeReason.complete(peer.nodeId() + ": " + reason)) {
      return;
    }
    if (channel != null) {
      var _ = channel.close();
    }
    List<CompletableFuture<byte[]>> replies = sentCalls.values().stream().map(Call::reply).toList();
    sentCalls.clear();
    replies.forEach(reply -> reply.completeExceptionally(new IOException(closeReason.join())));
    sendQueuedCalls();
  }

  /** Fails the queued calls once the event loop, which refuses tasks, no longer touches them. */
  void failAfterShutdown() {
    var _ =
        eventLoop.terminationFuture().addListener(_ -> failConnection("the transport is closed"));
  }

  private boolean runInEventLoop(Runnable task) {
    if (eventLoop.inEventLoop()) {
      task.run();
      return true;
    }
    try {
      eventLoop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  private void sendCall(Call call) {
    if (isClosed()) {
      call.reply().completeExceptionally(new NotSentException(closeReason.join()));
    } else if (!established) {
      unsentCalls.add(call);
    } else {
      if (sentCalls.isEmpty()) {
        lastProgressNanos = System.nanoTime();
      }
      lastCallId = (lastCallId + 1) & Integer.MAX_VALUE;
      sentCalls.put(lastCallId, call);
      writeFrame(call.method().getCode(), lastCallId, call.body());
    }
  }

  private void sendQueuedCalls() {
    for (Call call = unsentCalls.poll(); call != null; call = unsentCalls.poll()) {
      sendCall(call);
    }
  }

  private void writeFrame(int code, int callId, FrameBody body) {
    Channel target = Objects.requireNonNull(channel);
    var _ = target.writeAndFlush(Frames.encodeFrame(target, code, callId, body));
  }

  private void checkTimeout() {
    long overdueNanos = System.nanoTime() - lastProgressNanos - timeoutNanos;
    if (overdueNanos > 0 && !sentCalls.isEmpty() && overdueNanos > estimateMaxTransferNanos()) {
      failConnection("no reply for " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms");
    }
  }

  private long estimateMaxTransferNanos() {
    int maxBytes =
        sentCalls.values().stream().mapToInt(call -> call.body().byteCount()).max().orElse(0);
    return TimeUnit.SECONDS.toNanos(maxBytes) / MIN_BYTES_PER_SECOND;
  }

  /**
   * Counts any received byte as progress, so that a large reply on a slow link does not time out.
   */
  private final class ProgressHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      lastProgressNanos = System.nanoTime();
      context.fireChannelRead(message);
    }
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        if (handshake.isSuccess()) {
          established = true;
          writeFrame(
              Frames.HELLO,
              Frames.ONE_WAY_ID,
              FrameBody.of(hello.getBytes(StandardCharsets.UTF_8)));
          sendQueuedCalls();
        } else {
          failConnection("TLS handshake failed: " + Futures.describeFailure(handshake.cause()));
        }
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      int code = frame.readByte();
      Call call = sentCalls.remove(frame.readInt());
      if (call == null) {
        failConnection("reply to an unknown call");
      } else if (code == Frames.SUCCESS) {
        call.reply().complete(ByteBufUtil.getBytes(frame));
      } else {
        call.reply()
            .completeExceptionally(
                new IOException(peer.nodeId() + ": " + frame.toString(StandardCharsets.UTF_8)));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failConnection("connection lost");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failConnection(Futures.describeFailure(cause));
    }
  }
}
