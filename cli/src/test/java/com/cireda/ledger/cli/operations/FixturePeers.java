package com.cireda.ledger.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.google.common.base.Splitter;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.util.URLUtils;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * A mock identity provider and webhook receiver for {@link FixtureWorkload}. An authorization code
 * and its refresh token are both {@code USERNAME/SUBJECT}.
 */
final class FixturePeers implements AutoCloseable {
  /** The provider fails each request with this user's refresh token. */
  static final String FAILING_USERNAME = "unreachable";

  private final RSAKey key = new RSAKeyGenerator(2048).generate();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String url = "http://127.0.0.1:" + server.getAddress().getPort();

  FixturePeers() throws IOException, JOSEException {
    var metadata =
        Map.of(
            "issuer", url,
            "jwks_uri", url + "/jwks",
            "token_endpoint", url + "/token",
            "authorization_endpoint", url + "/authorization",
            "subject_types_supported", List.of("public"));
    server.createContext("/.well-known/", exchange -> sendReply(exchange, 200, metadata));
    server.createContext(
        "/jwks", exchange -> sendReply(exchange, 200, new JWKSet(key).toJSONObject()));
    server.createContext("/token", this::issueTokens);
    server.createContext("/webhook", exchange -> sendReply(exchange, 422, Map.of()));
    server.start();
  }

  /** Returns the URL of a receiver that refuses every event. */
  String getWebhookUrl() {
    return url + "/webhook";
  }

  Path writeOidcFile(Path file) throws IOException {
    var groups = Map.of("auditor", List.of("staff"), "clinician", List.of("staff"));
    return Files.write(
        file,
        Json.encode(
            Map.of("issuer", url, "clientId", "cireda", "recheckSeconds", 1, "groups", groups)));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void issueTokens(HttpExchange exchange) throws IOException {
    Map<String, List<String>> form =
        URLUtils.parseParameters(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    String grant = form.getOrDefault("code", form.get("refresh_token")).getFirst();
    if (!form.containsKey("code") && grant.startsWith(FAILING_USERNAME)) {
      sendReply(exchange, 500, Map.of("error", "server_error"));
    } else {
      sendReply(
          exchange,
          200,
          Map.of(
              "token_type",
              "Bearer",
              "access_token",
              grant,
              "refresh_token",
              grant,
              "id_token",
              signIdToken(Splitter.on('/').splitToList(grant))));
    }
  }

  private String signIdToken(List<String> grant) throws IOException {
    long second = Instant.now().getEpochSecond();
    var token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.RS256),
            new JWTClaimsSet.Builder()
                .claim("preferred_username", grant.get(0))
                .subject(grant.get(1))
                .claim("groups", List.of("staff"))
                .audience("cireda")
                .issuer(url)
                .claim("nonce", "nonce")
                .claim("auth_time", second)
                .claim("iat", second)
                .claim("exp", second + 3600)
                .build());
    try {
      token.sign(new RSASSASigner(key));
    } catch (JOSEException e) {
      throw new IOException(e);
    }
    return token.serialize();
  }

  private static void sendReply(HttpExchange exchange, int status, Object body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(Json.encode(body));
    }
  }
}
