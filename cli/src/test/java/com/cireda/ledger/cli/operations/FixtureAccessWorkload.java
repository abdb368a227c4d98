package com.cireda.ledger.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The part of {@link FixtureWorkload} that involves {@link FixturePeers}. */
record FixtureAccessWorkload(FixtureClient client, FixtureNode node, FixturePeers peers) {
  void writeHistory() {
    signInOnTablets();
    releaseUsernames();
    refuseEvent();
    Instant asOf = client.readSystemTime();
    Stream.of("/v1/users?", "/v1/devices?")
        .forEach(path -> client.recordRead(path + "asOf=" + asOf));
  }

  private void signInOnTablets() {
    client.registerDevice("registered", "rechecked");
    signIn("device", "rechecked/1", "registered");
    signIn("device", FixturePeers.FAILING_USERNAME + "/2", "sso:doubted");
    node.waitUntilLogged("cireda.ProviderGrant.is_reusable");
    client.registerDevice("sso:issued", "rechecked");
  }

  /** The revocation of a console user stays with the person after their name has been released. */
  private void releaseUsernames() {
    String token = signIn("user", "signed-out/3", "unused").required("token").asText();
    client.post("/v1/session/revocation", token, Map.of());
    releaseUsername("signed-out", true);

    signIn("user", "reused/4", "unused");
    client
        .getAdmin()
        .post("/v1/credentials/revocations", Map.of("kind", "user", "id", "sso:reused"));
    releaseUsername("reused", false);
    signIn("device", "reused/5", "sso:successor");
  }

  /** The subscription is deleted, so that no cluster with the fixture's data calls its URL. */
  private void refuseEvent() {
    String path = "/v1/subscriptions/refused";
    client.sendAsAdmin(
        "PUT",
        path,
        Map.of(
            "url", peers.getWebhookUrl(),
            "types", List.of("action.applied"),
            "since", "2000-01-01T00:00:00Z"));
    node.waitUntilLogged("cireda.Subscription.refused_event_id");
    client.sendAsAdmin("DELETE", path, new byte[0]);
  }

  private JsonNode signIn(String kind, String code, String deviceId) {
    return client.post(
        "/v1/oidc/sessions",
        null,
        Map.of(
            "kind",
            kind,
            "code",
            code,
            "deviceId",
            deviceId,
            "redirectUri",
            "https://ledger.invalid/",
            "codeVerifier",
            "v".repeat(43),
            "nonce",
            "nonce"));
  }

  private void releaseUsername(String username, boolean isSamePerson) {
    client
        .getAdmin()
        .post("/v1/oidc/releases", Map.of("username", username, "isSamePerson", isSamePerson));
  }
}
