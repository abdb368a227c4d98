package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class SizeLimitsTest {
  private final TestNode node;

  SizeLimitsTest(TestNode node) {
    this.node = node;
  }

  @Test
  void mergedIdsFollowAChainInBothDirectionsButNoLink() {
    var patient = new TestPatient(node, "chain0");
    for (int index = 1; index <= 5; index++) {
      node.post(
          "/v1/sources/chain0-lab/identity-events",
          patient.labToken,
          "{'kind': '%s', 'patientId': 'chain%d', 'otherPatientId': 'chain%d', 'occurredAt': '2020-01-01T00:00:00Z'}"
              .formatted(index == 5 ? "link" : "merge", index - 1, index));
    }
    assertThat(
            node.get("/v1/sources/chain0-lab/patients/chain1/merged-ids", ADMIN)
                .json()
                .required("patientIds"))
        .map(JsonNode::asText)
        .containsExactly("chain0", "chain2", "chain3", "chain4");
  }

  /** The record directory repeats each row that has a {@code reissueRevision}. */
  @Test
  void batchWithinTheBodyLimitWhoseEntryIsTooLargeGets413() {
    String sourceId = "s".repeat(128);
    String rows =
        joinItems(
            10_000,
            index ->
                """
                {'patientId': 'p%d', 'recordId': 'r%<d', 'revision': 1, 'reissueRevision': 2, 'type': 'vital', \
                'system': 's', 'code': 'c', 'validFrom': '2020', 'display': '%s'}
                """
                    .formatted(index, "d".repeat(1480)));

    TestNode.Response response =
        node.tryPost(
            "/v1/sources/" + sourceId + "/observations",
            node.putSource(sourceId, "clinic"),
            "{'observations': " + rows + "}");

    response.assertProblem(413, "requestTooLarge");
    assertThat(response.getText("/detail")).contains("log entry");
  }

  @Test
  void syncNamesTheStartOfTheFirstVisitThatItOmits() {
    enrollMember("caseload");
    Instant start = Instant.parse(node.getSystemTime());
    String token = node.putDevice("caseload", "caseload");
    assertThat(putVisits("caseload", 2000, start, false).status()).isEqualTo(200);
    assertThat(node.post("/v1/devices/caseload/sync", token, "{}").json().has("visitsOmittedFrom"))
        .isFalse();

    assertThat(putVisits("caseload", 2002, start, false).status()).isEqualTo(200);

    for (int attempt = 0; attempt < 2; attempt++) {
      TestNode.Response reply = node.post("/v1/devices/caseload/sync", token, "{}");
      assertThat(Instant.parse(reply.getText("/visitsOmittedFrom")))
          .isEqualTo(start.plusSeconds(2000));
      JsonNode payload = TestNode.parseJson(reply.getText("/packages/0/payload"));
      assertThat(payload.required("visits")).hasSize(2000);
    }
  }

  @Test
  void memberWithTooManyVisitsAcceptsOnlyCancellationsAndUrgentAccess() {
    enrollMember("booked");
    Instant start = Instant.parse(node.getSystemTime());
    assertThat(putVisits("booked", 10_000, start, false).status()).isEqualTo(200);

    putVisits("booked", 1, start.plusSeconds(1), false).assertProblem(413, "requestTooLarge");

    assertThat(putVisits("booked", 1, start, true).status()).isEqualTo(200);
    String token = node.putDevice("booked", "other");
    for (int attempt = 0; attempt < 2; attempt++) {
      node.post("/v1/devices/booked/access", token, "{'memberId': 'booked', 'reason': 'x'}");
    }
    assertThat(node.get("/v1/members/booked", ADMIN).json().required("visits")).hasSize(10_000);
  }

  private void enrollMember(String memberId) {
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': '%s', 'name': 'A', 'birthDate': '1950', 'sex': 'male'}]}"
            .formatted(memberId));
  }

  /** Puts visits a second apart, whose member and clinician are {@code id}. */
  private TestNode.Response putVisits(
      String id, int visitCount, Instant start, boolean isCancelled) {
    String visits =
        joinItems(
            visitCount,
            index ->
                "{'visitId': '%s%d', 'clinicianId': '%s', 'memberId': '%s', 'start': '%s', 'cancelled': %b}"
                    .formatted(id, index, id, id, start.plusSeconds(index), isCancelled));
    return node.tryPost("/v1/visits", ADMIN, "{'visits': " + visits + "}");
  }

  private static String joinItems(int itemCount, IntFunction<String> formatItem) {
    return IntStream.range(0, itemCount).mapToObj(formatItem).collect(joining(",", "[", "]"));
  }
}
