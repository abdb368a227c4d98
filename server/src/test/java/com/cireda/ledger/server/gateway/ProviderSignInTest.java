package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Console sign-ins with the ID tokens of a mock identity provider. */
class ProviderSignInTest {
  private static HttpServer provider;
  private static String issuer;
  private static RSAKey key;
  private static TestNode node;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    key = new RSAKeyGenerator(2048).generate();
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    serveJson("/keys", new JWKSet(key).toString());
    serveJson(
        "/.well-known/openid-configuration",
        """
        {"issuer": "%s", "jwks_uri": "%s/keys", "subject_types_supported": ["public"]}
        """
            .formatted(issuer, issuer));
    provider.start();
    Path settings =
        Files.writeString(
            directory.resolve("oidc.json"),
            """
            {"issuer": "%s", "clientId": "cireda", "groups": {"admin": ["admins"], "auditor": ["auditors"]}}
            """
                .formatted(issuer));
    node = new TestNode(config -> config.withSetting("oidcFile", settings));
  }

  @AfterAll
  static void stopServers() throws Exception {
    provider.stop(0);
    node.close();
  }

  @Test
  void aRevocationLastsUntilAnAdministratorRegistersTheUser() throws Exception {
    String token = signIn("revoked", "admins").getText("/token");
    revokeUser("sso:revoked");

    signIn("revoked", "admins").assertProblem(401, "unauthenticated");
    signIn("revoked", "auditors").assertProblem(401, "unauthenticated");

    node.putUser("sso:revoked", "admin");
    node.get("/v1/users", signIn("revoked", "admins").getText("/token"));
    node.send("GET", "/v1/users", token, null).assertProblem(401, "unauthenticated");
  }

  @Test
  void aUserWhoSignedOutCanSignInUntilRevoked() throws Exception {
    node.post("/v1/session/revocation", signIn("returning", "auditors").getText("/token"), "{}");
    node.post("/v1/session/revocation", signIn("returning", "auditors").getText("/token"), "{}");
    revokeUser("sso:returning");

    signIn("returning", "auditors").assertProblem(401, "unauthenticated");
  }

  @Test
  void aSignOutDoesNotRemoveAnExpiry() throws Exception {
    node.post(
        "/v1/users",
        ADMIN,
        "{'userId': 'sso:temporary', 'role': 'auditor', 'expiresAt': '2090-01-01T00:00:00Z'}");
    node.post("/v1/session/revocation", signIn("temporary", "auditors").getText("/token"), "{}");

    signIn("temporary", "auditors").assertProblem(401, "unauthenticated");
  }

  private static void revokeUser(String userId) {
    node.post("/v1/credentials/revocations", ADMIN, "{'kind': 'user', 'id': '" + userId + "'}");
  }

  private static Response signIn(String username, String group) throws JOSEException {
    long now = Instant.now().getEpochSecond();
    var idToken =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.RS256),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("cireda")
                .subject(username)
                .claim("iat", now)
                .claim("exp", now + 300)
                .claim("preferred_username", username)
                .claim("groups", group)
                .build());
    idToken.sign(new RSASSASigner(key));
    return node.tryPost(
        "/v1/oidc/sessions", null, "{'kind': 'user', 'idToken': '" + idToken.serialize() + "'}");
  }

  private static void serveJson(String path, String json) {
    provider.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(json.getBytes(UTF_8));
          }
        });
  }
}
