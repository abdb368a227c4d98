package com.cireda.ledger.server.gateway.http;

import io.netty.handler.codec.quic.BoringSSLContextOption;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslCredential;
import io.netty.handler.ssl.OpenSslCredentialBuilder;
import io.netty.handler.ssl.PemPrivateKey;
import io.netty.handler.ssl.PemX509Certificate;
import io.netty.handler.ssl.ReferenceCountedOpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSLContext;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;

/** Configures BoringSSL for a server whose every sync is a new connection (journal/gateway.md). */
public final class ServerTls {
  private ServerTls() {}

  /** The caller must release the result. The arguments are PEM files. */
  static SslContext createContext(Path certFile, Path keyFile) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forServer(certFile.toFile(), keyFile.toFile())
            // A finalizer would carry each connection through two collections.
            .sslProvider(SslProvider.OPENSSL_REFCNT)
            .protocols("TLSv1.2", "TLSv1.3")
            .option(OpenSslContextOption.USE_TASKS, false)
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build());
    OpenSslCredential credential = readCredential(certFile, keyFile);
    try {
      SslContext context = builder.addCredential(credential).build();
      // Netty's callback would select and import the same certificate again in each handshake.
      SSLContext.setCertificateCallback(getNativeContext(context), (_, _, _) -> {});
      return context;
    } finally {
      credential.release();
    }
  }

  /** Throws if a running node would refuse to reload these files. */
  public static void checkFiles(Path certFile, Path keyFile) throws IOException {
    readCredential(certFile, keyFile).release();
  }

  /** It accepts no early data, which an eavesdropper could replay. */
  static QuicSslContext createQuicContext(Path certFile, Path keyFile) throws IOException {
    // Unlike QUIC's builder, this checks that the key belongs to the certificate.
    checkFiles(certFile, keyFile);
    return QuicSslContextBuilder.forServer(keyFile.toFile(), null, certFile.toFile())
        .applicationProtocols("h3")
        .earlyData(false)
        // The key exchanges that TLS over TCP accepts.
        .option(
            BoringSSLContextOption.GROUPS,
            new String[] {"X25519MLKEM768", "X25519", "P-256", "P-384"})
        .build();
  }

  private static OpenSslCredential readCredential(Path certFile, Path keyFile) throws IOException {
    try {
      return OpenSslCredentialBuilder.forX509(
              PemPrivateKey.valueOf(Files.readAllBytes(keyFile)),
              PemX509Certificate.valueOf(Files.readAllBytes(certFile)))
          .build();
    } catch (IllegalStateException e) {
      throw new IOException(
          "Cannot use the key %s with the certificate %s: %s"
              .formatted(keyFile, certFile, e.getCause()),
          e);
    }
  }

  /** Netty exposes it only to subclasses, and its own subclasses are final. */
  private static long getNativeContext(SslContext context) {
    try {
      Field field = ReferenceCountedOpenSslContext.class.getDeclaredField("ctx");
      field.setAccessible(true);
      return field.getLong(context);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot read ReferenceCountedOpenSslContext.ctx", e);
    }
  }
}
