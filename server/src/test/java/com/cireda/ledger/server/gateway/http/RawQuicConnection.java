package com.cireda.ledger.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.testing.TestCertificate;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.codec.http3.DefaultHttp3DataFrame;
import io.netty.handler.codec.http3.DefaultHttp3HeadersFrame;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.http3.Http3ClientConnectionHandler;
import io.netty.handler.codec.http3.Http3DataFrame;
import io.netty.handler.codec.http3.Http3ErrorCode;
import io.netty.handler.codec.http3.Http3Headers;
import io.netty.handler.codec.http3.Http3HeadersFrame;
import io.netty.handler.codec.http3.Http3RequestStreamInboundHandler;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** An HTTP/3 client that sends single frames. */
final class RawQuicConnection implements AutoCloseable {
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final QuicChannel connection;

  /** One request. */
  record Stream(QuicStreamChannel channel, CompletableFuture<String> reply) {
    Stream sendData(String text) {
      channel
          .writeAndFlush(new DefaultHttp3DataFrame(Unpooled.copiedBuffer(text, UTF_8)))
          .syncUninterruptibly();
      return this;
    }

    Stream finishOutput() {
      channel.shutdownOutput().syncUninterruptibly();
      return this;
    }

    void resetOutput() {
      channel.shutdownOutput(Http3ErrorCode.H3_REQUEST_CANCELLED.code()).syncUninterruptibly();
    }

    /** Returns the status, a space and the body. */
    String readReply() {
      return reply.join();
    }
  }

  RawQuicConnection(TestCertificate certificate, int port) {
    Channel socket =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioDatagramChannel.class)
            .handler(
                Http3.newQuicClientCodecBuilder()
                    .sslContext(
                        QuicSslContextBuilder.forClient()
                            .trustManager(certificate.certFile().toFile())
                            .endpointIdentificationAlgorithm(null)
                            .applicationProtocols("h3")
                            .build())
                    .initialMaxData(1 << 20)
                    .initialMaxStreamDataBidirectionalLocal(1 << 20)
                    .build())
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    connection =
        QuicChannel.newBootstrap(socket)
            .handler(new Http3ClientConnectionHandler())
            .remoteAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .connect()
            .syncUninterruptibly()
            .getNow();
  }

  Stream openStream(Http3Headers head) {
    var reply = new CompletableFuture<String>();
    var reader =
        new Http3RequestStreamInboundHandler() {
          private final StringBuilder text = new StringBuilder();

          @Override
          protected void channelRead(ChannelHandlerContext context, Http3HeadersFrame frame) {
            text.append(frame.headers().status()).append(' ');
          }

          @Override
          protected void channelRead(ChannelHandlerContext context, Http3DataFrame frame) {
            text.append(frame.content().toString(UTF_8));
            frame.release();
          }

          @Override
          protected void channelInputClosed(ChannelHandlerContext context) {
            reply.complete(text.toString());
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            reply.completeExceptionally(failure);
          }
        };
    QuicStreamChannel channel =
        Http3.newRequestStream(connection, reader).syncUninterruptibly().getNow();
    channel.writeAndFlush(new DefaultHttp3HeadersFrame(head)).syncUninterruptibly();
    return new Stream(channel, reply);
  }

  @Override
  public void close() {
    if (!eventLoop.isShuttingDown()) {
      connection.close().syncUninterruptibly();
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
