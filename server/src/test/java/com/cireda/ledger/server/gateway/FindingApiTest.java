package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class FindingApiTest {
  private static final String WEIGHT =
      "{'type': 'vital', 'system': 'http://loinc.org', 'code': '29463-7', ";

  @Test
  void rejectsImpossibleFindingsWithoutBlockingLaterOnes(TestNode node) {
    var patient = new TestPatient(node, "findings");
    var tablet = new TestTablet(node, patient);
    JsonNode packageId = tablet.downloadPayload().get("packageId");
    List<String> observations =
        List.of(
            WEIGHT + "'value': 7000, 'unit': 'kg'}",
            WEIGHT + "'value': 70, 'unit': 'cm'}",
            WEIGHT + "'value': {'a': [1]}, 'unit': 'kg'}",
            WEIGHT + "'value': 70, 'unit': 'kg', 'patientId': 'other'}",
            "{'type': 'lab', 'system': 's', 'code': 'c'}",
            "[]",
            "null",
            WEIGHT + "'value': 70, 'unit': 'kg'}");
    String body =
        IntStream.range(0, observations.size())
            .mapToObj(index ->
                "{'observation': %s, 'sequence': %s, 'kind': 'observe', 'memberId': 'findings', 'packageId': %s, 'occurredAt': '2090-01-01T00:00:00Z'}"
                    .formatted(observations.get(index), index + 1, packageId))
            .collect(Collectors.joining(",", "{'chart': true, 'actions': [", "]}"));
    String uri = "/v1/devices/" + tablet.deviceId + "/sync";

    Response first = node.postUnchecked(uri, tablet.token, body);
    Response resent = node.postUnchecked(uri, tablet.token, body);

    assertThat(first.listTexts("/results", "detail"))
        .zipSatisfy(
            List.of(
                "from 0.5 to 635",
                "unit must be",
                "finite number",
                "patientId",
                "type must be",
                "must be an object",
                "observation is missing",
                ""),
            (detail, expected) -> assertThat(detail).contains(expected));
    assertThat(first.listTexts("/results", "outcome").indexOf("applied")).isEqualTo(7);
    assertThat(resent.json().get("results")).isEqualTo(first.json().get("results"));
    assertThat(TestNode.parseJson(resent.getText("/packages/0/payload")).at("/chart/vitals/items"))
        .singleElement()
        .satisfies(item -> {
          assertThat(item.get("author").asText()).isEqualTo("findings");
          assertThat(Instant.parse(item.get("validFrom").asText()))
              .isEqualTo(first.getText("/systemTime"));
        });
    assertThat(
            node.get("/v1/members/findings/actions", ADMIN).getText("/actions/7/observation/value"))
        .isEqualTo("70");
  }
}
