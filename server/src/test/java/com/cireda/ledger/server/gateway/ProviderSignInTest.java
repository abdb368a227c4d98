package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.backup.Restore;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.oidc.ClinicianChecker;
import com.cireda.ledger.server.gateway.oidc.IdentityProvider;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.testing.Polling;
import com.google.common.base.Splitter;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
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
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sign-ins through a mock identity provider. */
class ProviderSignInTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(1));

  /** The state in which the provider rotates the refresh token, and then fails. */
  private static final String LOST_REPLY = "server_error";

  /** The state in which the provider rotates the refresh token, and closes the connection. */
  private static final String DROPPED_REPLY = "dropped";

  /** The state in which one request fails before it reaches the provider. */
  private static final String BAD_GATEWAY = "bad_gateway";

  /** The state in which the provider answers 429. */
  private static final String THROTTLED = "slow_down";

  /** By user, the claims that replace the usual ones. */
  private static final Map<String, Map<String, Object>> CLAIMS = new ConcurrentHashMap<>();

  /** By user: a group, or an error of the token endpoint. */
  private static final Map<String, String> STATES = new ConcurrentHashMap<>();

  /** By user, the number of the only valid refresh token. */
  private static final Map<String, Integer> ROTATION_COUNTS = new ConcurrentHashMap<>();

  private static final Multiset<String> REQUEST_COUNTS = ConcurrentHashMultiset.create();

  private static final Set<String> REUSED_USERNAMES = ConcurrentHashMap.newKeySet();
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
        {"issuer": "%s", "jwks_uri": "%s/keys", "token_endpoint": "%s/token",
         "authorization_endpoint": "%s/authorize", "userinfo_endpoint": "%s/userinfo",
         "subject_types_supported": ["public"]}
        """
            .formatted(issuer, issuer, issuer, issuer, issuer));
    provider.createContext("/userinfo", ProviderSignInTest::describeUser);
    provider.createContext("/token", ProviderSignInTest::redeemGrant);
    provider.start();
    Path settings =
        Files.writeString(
            directory.resolve("oidc.json"),
            """
            {"issuer": "%s", "clientId": "cireda", "recheckSeconds": 1,
             "groups": {"admin": ["admins"], "auditor": ["auditors"], "clinician": ["nurses"]}}
            """
                .formatted(issuer));
    node =
        new TestNode(config ->
            config
                .withSetting("oidcFile", settings)
                .withSetting("backupDir", directory.resolve("backups")));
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

  @ParameterizedTest
  @ValueSource(strings = {"invalid_grant", "auditors"})
  void aRefusedCliniciansTokenExpiresAndStillUploads(String state) throws Exception {
    String username = "refused-" + state;
    Response session = signInTablet(username);
    String path = "/v1/devices/" + session.getText("/id");
    String token = session.getText("/token");
    String uploadGrant = node.post(path + "/storage-key", token, "").getText("/uploadGrant");

    STATES.put(username, state);
    POLLING.waitUntil(
        "the token expires", () -> node.tryPost(path + "/sync", token, "{}").status() == 401);

    node.post("/v1/sealed-actions", null, "{'uploadGrant': '" + uploadGrant + "', 'actions': []}");
    assertThat(node.get("/v1/audit?order=newestFirst", ADMIN).json().toString())
        .contains("the identity provider refuses clinician " + username);
    Response renewed = signInTablet(username);
    node.post("/v1/devices/" + renewed.getText("/id") + "/sync", renewed.getText("/token"), "{}");
  }

  @Test
  void rotationsAndFailuresOfTheProviderEndNoToken() throws Exception {
    Response session = signInTablet("accepted");
    for (String state : List.of("nurses", "temporarily_unavailable", "invalid_client", "nurses")) {
      STATES.put("accepted", state);
      int expectedCount = REQUEST_COUNTS.count("accepted") + 2;
      POLLING.waitUntil("two rechecks", () -> REQUEST_COUNTS.count("accepted") >= expectedCount);

      node.post("/v1/devices/" + session.getText("/id") + "/sync", session.getText("/token"), "{}");
    }
  }

  @Test
  void aRefreshTokenThatALostReplyUsedUpLeavesSevenDays() {
    Response session = signInTablet("lost");
    STATES.put("lost", LOST_REPLY);
    int expectedCount = REQUEST_COUNTS.count("lost") + 4;
    POLLING.waitUntil("two refusals", () -> REQUEST_COUNTS.count("lost") >= expectedCount);
    assertThat(getSyncStatus(session)).isEqualTo(200);

    node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT168H'}");

    POLLING.waitUntil("the token expires", () -> getSyncStatus(session) == 401);
  }

  @Test
  void aRestoredClusterRedeemsNoRefreshTokenAndLeavesSevenDays() throws Exception {
    Response session = signInTablet("restored");
    String path = "/v1/devices/" + session.getText("/id") + "/sync";
    String token = session.getText("/token");

    try (TestNode restored = restoreBackup("rehearsal", Credential.Hold.NOT_HELD)) {
      restored.post("/v1/admin/clock", ADMIN, "{'advance': 'PT167H'}");
      int expectedCount = REQUEST_COUNTS.count("restored") + 3;
      POLLING.waitUntil("three rechecks", () -> REQUEST_COUNTS.count("restored") >= expectedCount);
      restored.post(path, token, "{}");
      assertThat(REUSED_USERNAMES).doesNotContain("restored");

      restored.post("/v1/admin/clock", ADMIN, "{'advance': 'PT1H'}");
      POLLING.waitUntil(
          "the token expires", () -> restored.tryPost(path, token, "{}").status() == 401);
      assertThat(restored.get("/v1/audit?order=newestFirst", ADMIN).json().toString())
          .contains("has for 7 days not confirmed clinician restored");
    }
    node.post(path, token, "{}");
  }

  @ParameterizedTest
  @EnumSource(names = {"SIGN_INS", "TOKENS"})
  void aRestoreThatMayLackRevocationsWaitsForItsConfirmation(Credential.Hold hold)
      throws Exception {
    String username = "held-" + hold;
    Response session = signInTablet(username);
    String path = "/v1/devices/" + session.getText("/id");
    String token = session.getText("/token");
    String uploadGrant = node.post(path + "/storage-key", token, "").getText("/uploadGrant");
    Map<String, String> tokensByRole =
        Map.of(
            "device",
            token,
            "admin",
            node.putUser(username, "admin"),
            "source",
            node.putSource(username, "lab"));
    String signIn = "{'kind': 'user', 'idToken': '%s'}".formatted(signIdToken(username, "admins"));

    try (TestNode restored = restoreBackup(username, hold)) {
      restored.tryPost("/v1/oidc/sessions", null, signIn).assertProblem(503, "restoreUnconfirmed");
      assertThat(restored.get("/v1/status", ADMIN).json().get("warnings").toString())
          .contains("restore/confirmation");
      for (OpenApi.Operation operation : restored.openApi.operations) {
        for (String role : operation.getRoles()) {
          if (hold == Credential.Hold.TOKENS && tokensByRole.containsKey(role)) {
            String uri =
                operation
                    .path()
                    .replace("{deviceId}", session.getText("/id"))
                    .replaceAll("\\{\\w+}", username);
            restored
                .send(
                    operation.method(),
                    uri,
                    tokensByRole.get(role),
                    operation.method().equals("POST") ? "{}" : null)
                .assertProblem(503, "restoreUnconfirmed");
          }
        }
      }
      String upload = "{'uploadGrant': '" + uploadGrant + "', 'actions': []}";
      assertThat(restored.tryPost("/v1/sealed-actions", null, upload).status())
          .isEqualTo(hold == Credential.Hold.TOKENS ? 503 : 200);

      restored.post("/v1/admin/restore/confirmation", ADMIN, "");

      restored.post("/v1/sealed-actions", null, upload);
      restored.post("/v1/oidc/sessions", null, signIn);
      restored.post(path + "/sync", token, "{}");
      assertThat(restored.get("/v1/status", ADMIN).json().get("warnings").toString())
          .doesNotContain("restore/confirmation");
    }
  }

  /** The node's clock is an hour behind the provider's and the cluster's. */
  @Test
  void anIdTokenIsCheckedByTheClustersClock() throws Exception {
    Instant now = Instant.now().plusSeconds(3600);
    var verifier = new IdentityProvider(node.config.oidcFile(), InstantSource.fixed(now));
    String outdated = signIdToken("skewed", "admins");
    CLAIMS.put("skewed", Map.of("iat", now.getEpochSecond(), "exp", now.getEpochSecond() + 300));

    assertThat(verifier.verifyIdToken(signIdToken("skewed", "admins")).roles()).contains("admin");
    assertThatThrownBy(() -> verifier.verifyIdToken(outdated)).hasMessageContaining("iat and exp");
  }

  /** The next round is an hour away, and its refusal would otherwise prove nothing. */
  @Test
  void aCheckThatMayHaveUsedUpItsRefreshTokenIsRepeatedAtOnce(@TempDir Path directory)
      throws Exception {
    Path settings =
        Files.writeString(
            directory.resolve("oidc.json"),
            Files.readString(node.config.oidcFile())
                .replace("\"recheckSeconds\": 1", "\"recheckSeconds\": 3600"));
    try (var other = new TestNode(config -> config.withSetting("partitionCount", 1))) {
      var runtime =
          (NodeRuntime)
              TestNode.readField(other.findComponent(Gateway.class), "versionLoader", "runtime");
      Principal device =
          new Ledger(runtime.getCluster())
              .getAccess()
              .putProviderDevice("sso:doubted", "doubted")
              .principal();
      STATES.put("doubted", BAD_GATEWAY);
      ROTATION_COUNTS.put("doubted", 1);
      var isLeader = new AtomicBoolean();
      try (var checker =
          new ClinicianChecker(
              new IdentityProvider(settings, InstantSource.system()),
              runtime.getCluster(),
              new ClusterSecret(other.config.clusterSecret()),
              isLeader::get)) {
        checker.watchDevice(device, "doubted.1");
        other.getSystemTime(); // A barrier: the checker now sees the grant.
        isLeader.set(true);

        POLLING.waitUntil(
            "the refresh token is redeemed", () -> ROTATION_COUNTS.get("doubted") == 2);
      }
    }
  }

  static List<Map<String, Object>> listForeignClaims() {
    return List.of(
        Map.of("aud", List.of("cireda", "account"), "azp", "wiki", "typ", "Bearer"),
        Map.of("aud", List.of("wiki", "cireda")),
        Map.of("azp", "wiki"),
        Map.of("appid", "wiki"),
        Map.of("azp", "cireda", "typ", "Bearer"),
        Map.of("token_use", "access"),
        Map.of("scp", "read"));
  }

  @ParameterizedTest
  @MethodSource("listForeignClaims")
  void onlyAnIdTokenOfThisClientSignsIn(Map<String, Object> claims) throws Exception {
    CLAIMS.put("foreign", claims);
    signIn("foreign", "admins").assertProblem(401, "unauthenticated");

    CLAIMS.put("foreign", Map.of("azp", "cireda", "typ", "ID"));
    assertThat(signIn("foreign", "admins").status()).isEqualTo(200);
  }

  @Test
  void aReusedUserNameNeedsAReleaseAndGetsAnotherStorageKey() throws Exception {
    Response first = signInTablet("reused");
    String firstKey = readStorageKey(first);
    String firstSession = signIn("reused", "auditors").getText("/token");

    CLAIMS.put("reused", Map.of("sub", "successor"));
    signIn("reused", "auditors").assertProblem(401, "unauthenticated");
    sendIdToken("device", "reused", "nurses").assertProblem(401, "unauthenticated");

    node.post("/v1/oidc/releases", ADMIN, "{'username': 'reused'}");
    assertThat(getSyncStatus(first)).isEqualTo(401);
    String nextKey = readStorageKey(signInTablet("reused"));
    assertThat(nextKey).isNotEqualTo(firstKey);
    node.get("/v1/users", signIn("reused", "auditors").getText("/token"));
    node.send("GET", "/v1/users", firstSession, null).assertProblem(401, "unauthenticated");

    CLAIMS.remove("reused");
    signIn("reused", "auditors").assertProblem(401, "unauthenticated");
    node.post("/v1/oidc/releases", ADMIN, "{'username': 'reused', 'isSamePerson': true}");
    CLAIMS.put("reused", Map.of("sub", "recreated"));
    assertThat(readStorageKey(signInTablet("reused"))).isEqualTo(nextKey);
  }

  @Test
  void aRenameDoesNotUndoARevocation() throws Exception {
    signIn("maiden", "admins");
    revokeUser("sso:maiden");
    CLAIMS.put("married", Map.of("sub", "maiden"));

    signIn("married", "admins").assertProblem(401, "unauthenticated");
  }

  @Test
  void aRevokedAccountLosesItsTabletsAndCannotSignIn() throws Exception {
    Response session = signInTablet("dismissed");

    node.post("/v1/credentials/revocations", ADMIN, "{'kind': 'account', 'id': 'dismissed'}");

    assertThat(getSyncStatus(session)).isEqualTo(401);
    sendIdToken("device", "dismissed", "nurses").assertProblem(401, "unauthenticated");
    node.post("/v1/oidc/releases", ADMIN, "{'username': 'dismissed', 'isSamePerson': true}");
    assertThat(getSyncStatus(signInTablet("dismissed"))).isEqualTo(200);
  }

  @Test
  void everyUnconfirmedTokenEndsAfterSevenDays() throws Exception {
    var sessions = new HashMap<String, Response>();
    for (String state :
        List.of(
            "interaction_required", "temporarily_unavailable", "invalid_client", DROPPED_REPLY)) {
      sessions.put(state, signInTablet(state));
      STATES.put(state, state);
    }
    sessions.put("no refresh token", sendIdToken("device", "unchecked", "nurses"));
    sessions.put("overage", signInTablet("overage"));
    CLAIMS.put("overage", Map.of("groups", "", "_claim_names", Map.of("groups", "src1")));
    waitForRechecks("overage", 3);
    assertThat(signIn("overage", "admins").getText("/detail")).contains("too many groups");

    node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT167H'}");
    Response confirmed = signInTablet("confirmed");
    waitForRechecks("confirmed", 2);
    assertThat(sessions)
        .allSatisfy((_, session) -> assertThat(getSyncStatus(session)).isEqualTo(200));

    node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT1H'}");
    sessions.forEach((name, session) ->
        POLLING.waitUntil("the token expires: " + name, () -> getSyncStatus(session) == 401));
    assertThat(getSyncStatus(confirmed)).isEqualTo(200);
  }

  /** None of these uses up the refresh token unnoticed, so the next refusal is the provider's. */
  @ParameterizedTest
  @ValueSource(strings = {THROTTLED, "temporarily_unavailable", "unverifiable"})
  void aRefusalAfterAFailedRecheckEndsTheToken(String state) {
    String username = "failed-" + state;
    Response session = signInTablet(username);
    if (state.equals("unverifiable")) {
      CLAIMS.put(username, Map.of("iss", "https://other.example"));
    } else {
      STATES.put(username, state);
    }
    waitForRechecks(username, 2);
    assertThat(getSyncStatus(session)).isEqualTo(200);

    STATES.put(username, "invalid_grant");

    POLLING.waitUntil("the token expires", () -> getSyncStatus(session) == 401);
  }

  @ParameterizedTest
  @ValueSource(strings = {"needs-scope", "needs-userinfo"})
  void leavingTheGroupEndsATokenWhoseRefreshNeedNotHaveAnIdToken(String username) {
    Response session = signInTablet(username);
    waitForRechecks(username, 2);
    assertThat(getSyncStatus(session)).isEqualTo(200);

    STATES.put(username, "auditors");

    POLLING.waitUntil("the token expires", () -> getSyncStatus(session) == 401);
  }

  private static void waitForRechecks(String username, int count) {
    int expectedCount = REQUEST_COUNTS.count(username) + count;
    POLLING.waitUntil(
        count + " rechecks of " + username, () -> REQUEST_COUNTS.count(username) >= expectedCount);
  }

  private static int getSyncStatus(Response session) {
    return node.tryPost(
            "/v1/devices/" + session.getText("/id") + "/sync", session.getText("/token"), "{}")
        .status();
  }

  private static String readStorageKey(Response session) {
    return node.post(
            "/v1/devices/" + session.getText("/id") + "/storage-key", session.getText("/token"), "")
        .getText("/storageKey");
  }

  /** The access token is the user name. */
  private static void describeUser(HttpExchange exchange) throws IOException {
    String username = exchange.getRequestHeaders().getFirst("Authorization").replace("Bearer ", "");
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write(createClaims(username, STATES.get(username)).toString().getBytes(UTF_8));
    }
  }

  /** Starts a second cluster from a backup of {@code node}, which keeps running. */
  private static TestNode restoreBackup(String name, Credential.Hold hold) throws Exception {
    String uri = "/v1/admin/backups/" + name;
    Path backup = Path.of(node.send("PUT", uri, ADMIN, null).getText("/directory"));
    POLLING.waitUntil(
        "the backup is complete", () -> node.get(uri, ADMIN).getText("/state").equals("complete"));
    return new TestNode(defaults -> {
      NodeConfig config =
          defaults
              .withSetting("oidcFile", node.config.oidcFile())
              .withSetting("clusterId", "restored");
      try {
        Restore.restoreNode(backup, config, config.clusterSecret(), hold);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return config;
    });
  }

  private static Response signInTablet(String username) {
    STATES.put(username, "nurses");
    return node.post(
        "/v1/oidc/sessions",
        null,
        "{'kind': 'device', 'code': '%s', 'redirectUri': 'https://ledger.example/tablet/', 'codeVerifier': '%s', 'nonce': 'n'}"
            .formatted(username, "v".repeat(43)));
  }

  /** A code is a user name, and a refresh token is a user name and a number. Each works once. */
  private static void redeemGrant(HttpExchange exchange) throws IOException {
    Map<String, List<String>> form =
        URLUtils.parseParameters(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    List<String> parts =
        Splitter.on('.')
            .splitToList(form.getOrDefault("code", form.get("refresh_token")).getFirst());
    String username = parts.getFirst();
    boolean isReused =
        parts.size() > 1 && !parts.getLast().equals(ROTATION_COUNTS.get(username).toString());
    String state = isReused ? "invalid_grant" : STATES.get(username);
    STATES.replace(username, BAD_GATEWAY, "nurses");
    if (isReused) {
      REUSED_USERNAMES.add(username);
    }
    if (state.equals(LOST_REPLY) || state.equals(DROPPED_REPLY)) {
      ROTATION_COUNTS.merge(username, 1, Integer::sum);
    }
    if (state.equals(DROPPED_REPLY)) {
      exchange.close();
      return;
    }
    boolean hasIdToken =
        parts.size() == 1
            || !username.startsWith("needs-")
            || (username.equals("needs-scope") && form.containsKey("scope"));
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      boolean isError = state.contains("_");
      exchange.getResponseHeaders().set("Retry-After", "1");
      exchange.sendResponseHeaders(
          Map.of("temporarily_unavailable", 503, THROTTLED, 429, BAD_GATEWAY, 502)
              .getOrDefault(state, isError ? 400 : 200),
          0);
      String json =
          isError
              ? "{'error': '" + state + "'}"
              : "{'token_type': 'Bearer', 'access_token': '%s', %s'refresh_token': '%s.%d'}"
                  .formatted(
                      username.equals("needs-userinfo") ? username : "opaque",
                      hasIdToken ? "'id_token': '" + signIdToken(username, state) + "', " : "",
                      username,
                      ROTATION_COUNTS.merge(username, 1, Integer::sum));
      exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
    } catch (JOSEException e) {
      throw new IOException(e);
    }
    REQUEST_COUNTS.add(username);
  }

  private static void revokeUser(String userId) {
    node.post("/v1/credentials/revocations", ADMIN, "{'kind': 'user', 'id': '" + userId + "'}");
  }

  private static Response signIn(String username, String group) throws JOSEException {
    return sendIdToken("user", username, group);
  }

  private static Response sendIdToken(String kind, String username, String group)
      throws JOSEException {
    return node.tryPost(
        "/v1/oidc/sessions",
        null,
        "{'kind': '%s', 'idToken': '%s'}".formatted(kind, signIdToken(username, group)));
  }

  private static String signIdToken(String username, String group) throws JOSEException {
    var idToken = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), createClaims(username, group));
    idToken.sign(new RSASSASigner(key));
    return idToken.serialize();
  }

  /** Empty text in {@link #CLAIMS} removes a claim. */
  private static JWTClaimsSet createClaims(String username, String group) {
    long now = Instant.now().getEpochSecond();
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(issuer)
            .audience("cireda")
            .subject(username)
            .claim("iat", now)
            .claim("auth_time", now)
            .claim("nonce", "n")
            .claim("exp", now + 300)
            .claim("preferred_username", username)
            .claim("groups", group);
    CLAIMS
        .getOrDefault(username, Map.of())
        .forEach((name, value) -> claims.claim(name, value.equals("") ? null : value));
    return claims.build();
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
