package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.testing.TestCertificate;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerTlsTest {
  @TempDir Path directory;
  private TestCertificate own;
  private TestCertificate other;

  @BeforeEach
  void createCertificates() throws IOException {
    own = TestCertificate.create(directory.resolve("own"));
    other = TestCertificate.create(directory.resolve("other"));
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.3, X25519MLKEM768", "TLSv1.3, X25519", "TLSv1.2, P-256"})
  void presentsEveryCertificateOfItsFile(String protocol, String group) throws Exception {
    Path chainFile =
        Files.writeString(
            directory.resolve("chain.pem"),
            Files.readString(own.certFile()) + Files.readString(other.certFile()));
    SslContext context = ServerTls.createContext(chainFile, own.keyFile());
    SslHandler clientTls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .protocols(protocol)
            .option(OpenSslContextOption.GROUPS, new String[] {group})
            .trustManager(own.certFile().toFile())
            .build()
            .newHandler(ByteBufAllocator.DEFAULT, "127.0.0.1", 443);
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(clientTls);

    for (int roundTrip = 0; roundTrip < 2; roundTrip++) {
      transferRecords(client, server);
      transferRecords(server, client);
    }

    assertThat(clientTls.handshakeFuture().isSuccess()).isTrue();
    assertThat(clientTls.engine().getSession().getPeerCertificates()).hasSize(2);
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
    ReferenceCountUtil.release(context);
  }

  @Test
  void refusesAKeyOfAnotherCertificate() {
    assertThatThrownBy(() -> ServerTls.createContext(own.certFile(), other.keyFile()))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(own.certFile().toString(), other.keyFile().toString());
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object record; (record = source.readOutbound()) != null; ) {
      target.writeInbound(record);
    }
  }
}
