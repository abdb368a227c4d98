package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestNode.Resolver.class)
class TimeLimitsTest {
  private final TestNode node;

  TimeLimitsTest(TestNode node) {
    this.node = node;
  }

  /** Sources often state "no end" as the last date. A birth date would set an earlier timer. */
  @Test
  void syncSucceedsWhenTheNextTimerIsAfterTheYear9999() {
    String token = node.putSource("unending", "clinic");
    String now = node.getSystemTime();
    node.post(
        "/v1/members",
        ADMIN,
        """
        {'members': [{'memberId': 'unending', 'name': 'A', 'birthDate': '', 'sex': 'male',
          'identifiers': [{'sourceId': 'unending', 'patientId': 'p'}]}]}
        """);
    node.post(
        "/v1/visits",
        ADMIN,
        "{'visits': [{'visitId': 'ID', 'clinicianId': 'ID', 'memberId': 'ID', 'start': '%s'}]}"
            .replace("ID", "unending")
            .formatted(now));
    node.post(
        "/v1/sources/unending/observations",
        token,
        """
        {'observations': [{'patientId': 'p', 'recordId': 'order', 'revision': 1, 'type': 'medicationOrder',
          'system': 'http://www.nlm.nih.gov/research/umls/rxnorm', 'code': '860975',
          'validFrom': '2020-01-01', 'validTo': '9999-12-31'}], 'watermark': '%s'}
        """
            .formatted(now));

    String payload =
        node.post("/v1/devices/unending/sync", node.putDevice("unending", "unending"), "{}")
            .getText("/packages/0/payload");
    assertThat(TestNode.parseJson(payload).path("reassessAt").asText())
        .isEqualTo("9999-12-31T23:59:59.999999Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Z", "+00:00", "-00:00"})
  void acceptsEveryFormOfTheZeroOffset(String offset) {
    String time = node.getSystemTime();
    assertThat(node.get("/v1/sources?asOf=" + time.replace("Z", offset), ADMIN).getText("/asOf"))
        .isEqualTo(time);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2016-12-31T23:59:60Z", "0000-12-31T00:00:00Z", "10000-01-01T00:00:00Z"})
  void leapSecondOrYearOutOfRangeIsRefused(String time) {
    node.send("GET", "/v1/sources?asOf=" + time, ADMIN, null).assertProblem(400, "invalidRequest");
  }

  @ParameterizedTest
  @ValueSource(strings = {"validAt=TIME", "asOf=TIME&asOf=TIME"})
  void timeThatARouteWouldIgnoreIsRefused(String query) {
    node.send("GET", "/v1/sources?" + query.replace("TIME", node.getSystemTime()), ADMIN, null)
        .assertProblem(400, "invalidRequest");
  }
}
