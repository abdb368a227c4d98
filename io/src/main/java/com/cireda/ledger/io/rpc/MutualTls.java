package com.cireda.ledger.io.rpc;

import com.cireda.ledger.io.file.ReloadedValue;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.util.List;
import javax.net.ssl.SSLParameters;

/** The two TLS contexts of a node's connections to its peers. */
record MutualTls(SslContext server, SslContext client) {
  private static final String PROTOCOL = "TLSv1.3";

  /** A running node keeps its contexts unless the new files work with each other. */
  static ReloadedValue<MutualTls> watchFiles(TlsFiles files) throws IOException {
    return new ReloadedValue<>(
        List.of(files.caFile(), files.certFile(), files.keyFile()),
        () -> read(files),
        () -> read(files).checkHandshake());
  }

  static void checkFiles(TlsFiles files) throws IOException {
    var _ = read(files).checkHandshake();
  }

  private static MutualTls read(TlsFiles files) throws IOException {
    File certificate = files.certFile().toFile();
    File privateKey = files.keyFile().toFile();
    File authority = files.caFile().toFile();
    return new MutualTls(
        SslContextBuilder.forServer(certificate, privateKey)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(certificate, privateKey)
            .trustManager(authority)
            .protocols(PROTOCOL)
            .build());
  }

  /**
   * Connects the two contexts in memory, which throws for a wrong key, issuer, usage or validity.
   */
  private MutualTls checkHandshake() {
    SslHandler connector = client.newHandler(ByteBufAllocator.DEFAULT);
    SSLParameters parameters = connector.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("");
    connector.engine().setSSLParameters(parameters);
    var clientChannel = new EmbeddedChannel(connector);
    var serverChannel = new EmbeddedChannel(server.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!clientChannel.outboundMessages().isEmpty()) {
        forwardMessages(clientChannel, serverChannel);
        forwardMessages(serverChannel, clientChannel);
      }
      connector.handshakeFuture().resultNow();
      return this;
    } finally {
      clientChannel.finishAndReleaseAll();
      serverChannel.finishAndReleaseAll();
    }
  }

  private static void forwardMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.<Object>readOutbound());
    }
  }
}
