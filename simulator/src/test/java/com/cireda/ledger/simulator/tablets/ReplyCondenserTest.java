package com.cireda.ledger.simulator.tablets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SignedPackage;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplyCondenserTest {
  /** The name imitates the markers, and evidence repeats the keys of the package's head. */
  private static final String PAYLOAD =
      """
      {"packageId":"p-1","memberId":"m-1","identityVersion":2,"systemTime":"T1",\
      "member":{"name":"Zoë \\"stale\\":true,\\"recommendations\\":"},"stale":false,"recommendations":[\
      {"recommendationId":"m-1:a","version":3,"supporting":[{"systemTime":"T0"}],"stale":true},\
      {"recommendationId":"m-1:b","version":10}]}\
      """;

  @Test
  void keepsEverythingButThePackages() throws IOException {
    JsonNode condensed =
        condensePayloads(
            PAYLOAD, PAYLOAD.substring(0, PAYLOAD.indexOf("{\"recommendationId")) + "]}");
    assertThat(condensed.path("note").asText()).isEqualTo("Zoë");
    assertThat(
            ((ObjectNode) condensed.at("/packages/0/summary")).<JsonNode>without("escapedLength"))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"packageId": "p-1", "memberId": "m-1", "identityVersion": 2, "systemTime": "T1",
                 "stale": false, "recommendations": [{"recommendationId": "m-1:a", "version": 3},
                                                     {"recommendationId": "m-1:b", "version": 10}]}
                """));
    assertThat(condensed.at("/packages/1/summary/recommendations").toString()).isEqualTo("[]");
  }

  @Test
  void failsIfTheHeadLacksAField() {
    assertThatThrownBy(() -> condensePayloads(PAYLOAD.replace("\"stale\":false,", "")))
        .hasMessageContaining("stale");
  }

  private static JsonNode condensePayloads(String... payloads) {
    List<SignedPackage> packages =
        Stream.of(payloads).map(payload -> new SignedPackage("h", payload, "s")).toList();
    byte[] reply = Json.encode(Map.of("packages", packages, "note", "Zoë"));
    return Json.decode(ReplyCondenser.condenseReply(reply), JsonNode.class);
  }
}
