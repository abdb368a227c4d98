package com.cireda.ledger.cli.acceptance;

import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.testing.TestCertificate;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Answers one request with a prefix of a recorded reply, and refuses the resend. */
final class TruncatingGateway implements AutoCloseable {
  static {
    // Otherwise each reply waits 40 ms for an acknowledgement.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpsServer server =
      HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicInteger nextByteCount = new AtomicInteger(-1);
  private final Transport transport;

  TruncatingGateway(byte[] reply, Path directory) throws Exception {
    TestCertificate certificate = TestCertificate.create(directory);
    server.setHttpsConfigurator(
        new HttpsConfigurator(
            ((JdkSslContext)
                    SslContextBuilder.forServer(
                            certificate.certFile().toFile(), certificate.keyFile().toFile())
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context()));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            int byteCount = nextByteCount.getAndSet(-1);
            exchange.sendResponseHeaders(
                byteCount < 0 ? 400 : 200, byteCount < 0 ? -1 : reply.length);
            if (byteCount >= 0) {
              exchange.getResponseBody().write(reply, 0, byteCount);
              exchange.getResponseBody().flush();
            }
          }
        });
    server.start();
    transport =
        new Transport(
            TransportOptions.of(
                List.of(URI.create("https://127.0.0.1:" + server.getAddress().getPort())),
                certificate.certFile()));
  }

  Transport truncateAfter(int byteCount) {
    nextByteCount.set(byteCount);
    return transport;
  }

  @Override
  public void close() {
    transport.close();
    server.stop(0);
  }
}
