package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A restored cluster can have other keys than those with which a tablet sealed its actions. */
@ExtendWith(TestNode.Resolver.class)
class UndecryptableActionTest {
  private static final String DEVICE_ID = "other-keys";

  private final TestNode node;
  private final String token;

  UndecryptableActionTest(TestNode node) {
    this.node = node;
    token = node.putDevice(DEVICE_ID, "other-keys-carrier");
  }

  @Test
  void eachAuthorGetsOneReview() {
    relayActions("{'sequence': 1, 'clinicianId': 'ada'}");
    assertThat(listReviews()).as("a placeholder without a ciphertext").isEmpty();

    for (int attempt = 0; attempt < 2; attempt++) {
      Response reply =
          relayActions(formatSealed(2, "ada"), formatSealed(3, "ada"), formatSealed(4, "ben"));
      assertThat(reply.json().get("undecryptable")).hasToString("[2,3,4]");
    }
    relayActions(formatSealed(5, "ada"));

    assertThat(listReviews())
        .map(review -> review.get("cause").asText() + ": " + review.at("/action/note").asText())
        .containsExactlyInAnyOrder(
            "undecryptable: The tablet names ada as the author.",
            "undecryptable: The tablet names ben as the author.");
    for (JsonNode review : listReviews()) {
      node.post(
          "/v1/reviews/" + review.get("reviewId").asText() + "/resolution",
          ADMIN,
          "{'note': 'Signed in'}");
    }
    assertThat(listReviews()).isEmpty();
    node.post("/v1/devices/" + DEVICE_ID + "/sync", token, "{}");
  }

  private List<JsonNode> listReviews() {
    return node.get("/v1/reviews?status=open&limit=1000", ADMIN)
        .json()
        .required("items")
        .valueStream()
        .filter(review -> review.at("/action/deviceId").asText().equals(DEVICE_ID))
        .toList();
  }

  private Response relayActions(String... actions) {
    String path = "/v1/devices/" + DEVICE_ID;
    return node.post(
        path + "/relay",
        token,
        "{'originDeviceId': '%s', 'relayGrant': '%s', 'actions': [%s]}"
            .formatted(
                DEVICE_ID,
                node.post(path + "/storage-key", token, "").getText("/relayGrant"),
                String.join(", ", actions)));
  }

  private static String formatSealed(int sequence, String clinicianId) {
    byte[] ciphertext = "sealed with the key of another cluster, which is lost".getBytes(UTF_8);
    return "{'sequence': %d, 'clinicianId': '%s', 'sealed': '%s'}"
        .formatted(sequence, clinicianId, Base64.getEncoder().encodeToString(ciphertext));
  }
}
