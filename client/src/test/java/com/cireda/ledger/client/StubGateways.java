package com.cireda.ledger.client;

import com.cireda.ledger.client.api.Json;
import com.github.luben.zstd.Zstd;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.PemKeyCertOptions;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Scripted HTTPS servers on loopback that share one self-signed certificate. */
final class StubGateways implements AutoCloseable {
  private final Vertx vertx = Vertx.vertx();
  private final PemKeyCertOptions keyAndCertificate;
  final Path caFile;

  StubGateways(Path directory) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keyPair = generator.generateKeyPair();
    var name = new X500Name("CN=stub");
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plusSeconds(3600)),
                name,
                keyPair.getPublic())
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(GeneralName.iPAddress, "127.0.0.1")))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate()))
            .getEncoded();
    caFile =
        Files.writeString(
            Files.createTempFile(directory, "ca", ".pem"), encodePem("CERTIFICATE", certificate));
    keyAndCertificate =
        new PemKeyCertOptions()
            .setCertPath(caFile.toString())
            .setKeyValue(
                Buffer.buffer(encodePem("PRIVATE KEY", keyPair.getPrivate().getEncoded())));
  }

  URI startGateway(BiConsumer<HttpServerRequest, byte[]> handler) {
    int port =
        vertx
            .createHttpServer(
                new HttpServerOptions().setSsl(true).setKeyCertOptions(keyAndCertificate))
            .requestHandler(request ->
                request
                    .body()
                    .onSuccess(body -> handler.accept(request, decodeBody(request, body))))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    return URI.create("https://127.0.0.1:" + port);
  }

  /** Returns a port that accepts connections, and connects them to {@code target} on release. */
  URI startStalledProxy(URI target, Future<Void> release) {
    NetClient client = vertx.createNetClient();
    int port =
        vertx
            .createNetServer()
            .connectHandler(socket -> {
              socket.pause();
              release
                  .compose(_ -> client.connect(target.getPort(), target.getHost()))
                  .onSuccess(
                      upstream -> Future.all(socket.pipeTo(upstream), upstream.pipeTo(socket)));
            })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    return URI.create("https://127.0.0.1:" + port);
  }

  /**
   * Starts a proxy that connects each tunnel to {@code target}, and reports the requested
   * authority.
   */
  InetSocketAddress startHttpProxy(URI target, Consumer<String> onConnect) {
    NetClient client = vertx.createNetClient();
    int port =
        vertx
            .createHttpServer()
            .requestHandler(request -> {
              onConnect.accept(request.uri());
              client
                  .connect(target.getPort(), target.getHost())
                  .onSuccess(upstream ->
                      request
                          .toNetSocket()
                          .onSuccess(socket ->
                              Future.all(socket.pipeTo(upstream), upstream.pipeTo(socket))));
            })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static byte[] decodeBody(HttpServerRequest request, Buffer body) {
    return "zstd".equals(request.getHeader("Content-Encoding"))
        ? Zstd.decompress(body.getBytes())
        : body.getBytes();
  }

  static void sendJson(HttpServerRequest request, int status, Object body) {
    request.response().setStatusCode(status).end(Buffer.buffer(Json.encode(body)));
  }

  private static String encodePem(String label, byte[] der) {
    return "-----BEGIN "
        + label
        + "-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der)
        + "\n-----END "
        + label
        + "-----\n";
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
