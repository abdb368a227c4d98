package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What the sender of sealed actions may do and learn. */
@ExtendWith(TestNode.Resolver.class)
class RelayAccessTest {
  private final TestNode node;

  RelayAccessTest(TestNode node) {
    this.node = node;
  }

  @Test
  void aReplacedTokenRelaysOnlyActionsOnEarlierPackages() throws Exception {
    var earlier = new TestPatient(node, "relay-earlier");
    var later = new TestPatient(node, "relay-later");
    var tablet = new TestTablet(node, earlier);
    String path = "/v1/devices/" + tablet.deviceId;
    Response keys = node.post(path + "/storage-key", tablet.token, "");
    String ownAction = earlier.formatAcceptance(1, tablet.downloadPayload());
    String nextToken = node.putDevice(tablet.deviceId, later.memberId);
    JsonNode nextPayload =
        TestNode.parseJson(
            node.post(path + "/sync", nextToken, "{}").getText("/packages/0/payload"));

    String forged = formatRelay(keys, tablet.deviceId, later.formatAcceptance(1, nextPayload), "");
    node.tryPost(path + "/relay", tablet.token, forged).assertProblem(401, "unauthenticated");

    assertThat(
            node.post(
                    path + "/relay",
                    tablet.token,
                    formatRelay(keys, tablet.deviceId, ownAction, ""))
                .getText("/results/0/outcome"))
        .isEqualTo("applied");
  }

  @Test
  void onlyTheAuthorGetsTheDetailOfARelayedAction() throws Exception {
    Response keys =
        node.post("/v1/devices/quoted/storage-key", node.putDevice("quoted", "quoted"), "");
    String body = formatRelay(keys, "quoted", "{'sequence': 1, 'kind': 'confidential'}", "quoted");

    Response foreign =
        node.post("/v1/devices/carrier/relay", node.putDevice("carrier", "carrier"), body);
    Response own = node.post("/v1/devices/second/relay", node.putDevice("second", "quoted"), body);

    assertThat(foreign.getText("/results/0/reason")).isEqualTo("invalid");
    assertThat(foreign.http().body()).doesNotContain("confidential");
    assertThat(own.getText("/results/0/detail")).contains("confidential");
  }

  /** The plaintext is no JSON, so a request that decrypts it gets status 400. */
  @Test
  void grantsAreCheckedBeforeAnyDecryption() throws Exception {
    String token = node.putDevice("stolen", "stolen");
    Response keys = node.post("/v1/devices/stolen/storage-key", token, "");
    String action = formatSealed(keys, "stolen", "{", "stolen");
    String upload =
        "{'uploadGrant': '%s', 'actions': [%s]}".formatted(keys.getText("/uploadGrant"), action);
    node.tryPost("/v1/sealed-actions", null, upload).assertProblem(400, "malformedJson");

    node.tryPost(
            "/v1/devices/stolen/relay",
            token,
            "{'originDeviceId': 'stolen', 'relayGrant': 'AAAA', 'actions': [%s]}".formatted(action))
        .assertProblem(403, "forbidden");
    node.post("/v1/credentials/revocations", ADMIN, "{'kind': 'device', 'id': 'stolen'}");
    node.tryPost("/v1/sealed-actions", null, upload).assertProblem(401, "unauthenticated");
  }

  @Test
  void aGrantUploadsAPlaceholderOnlyBeforeAnAuthoredAction() throws Exception {
    Response keys = node.post("/v1/devices/gap/storage-key", node.putDevice("gap", "gap"), "");
    String upload = "{'uploadGrant': '" + keys.getText("/uploadGrant") + "', 'actions': [%s]}";
    String placeholder = "{'sequence': 1}";
    String action =
        formatSealed(keys, "gap", "{}", "gap").replace("'sequence': 1", "'sequence': 2");
    String undecryptable = "{'sequence': 1, 'clinicianId': 'gap', 'sealed': 'AAAA'}";

    for (String refused : List.of(placeholder, undecryptable + ", " + action)) {
      node.tryPost("/v1/sealed-actions", null, upload.formatted(refused))
          .assertProblem(403, "forbidden");
    }
    assertThat(
            node.post("/v1/sealed-actions", null, upload.formatted(placeholder + ", " + action))
                .getText("/acknowledgedThrough"))
        .isEqualTo("2");
  }

  private static String formatRelay(Response keys, String deviceId, String action, String authorId)
      throws InvalidCipherTextException {
    return "{'originDeviceId': '%s', 'relayGrant': '%s', 'actions': [%s]}"
        .formatted(
            deviceId, keys.getText("/relayGrant"), formatSealed(keys, deviceId, action, authorId));
  }

  /** Seals {@code action} as sequence 1, without an author if {@code authorId} is empty. */
  private static String formatSealed(Response keys, String deviceId, String action, String authorId)
      throws InvalidCipherTextException {
    boolean hasAuthor = !authorId.isEmpty();
    var suite =
        new HPKE(
            hasAuthor ? HPKE.mode_psk : HPKE.mode_base,
            HPKE.kem_X25519_SHA256,
            HPKE.kdf_HKDF_SHA256,
            HPKE.aead_CHACHA20_POLY1305);
    byte[][] sealed =
        suite.seal(
            suite.deserializePublicKey(Base64.getDecoder().decode(keys.getText("/sealingKey"))),
            ("action:" + deviceId).getBytes(UTF_8),
            new byte[0],
            action.replace('\'', '"').getBytes(UTF_8),
            hasAuthor ? Base64.getDecoder().decode(keys.getText("/authorKey")) : null,
            hasAuthor ? "author".getBytes(UTF_8) : null,
            null);
    return "{'sequence': 1, %s'sealed': '%s'}"
        .formatted(
            hasAuthor ? "'clinicianId': '" + authorId + "', " : "",
            Base64.getEncoder().encodeToString(Bytes.concat(sealed[1], sealed[0])));
  }
}
