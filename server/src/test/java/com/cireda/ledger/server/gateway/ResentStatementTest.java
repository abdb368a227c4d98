package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class ResentStatementTest {
  @Test
  void resentDeathDoesNotUndoItsReversalOfTheSameTime(TestNode node) {
    node.putSource("resent-death", "home");
    String path = "/v1/sources/resent-death/patients";
    String body =
        """
        {"enroll": true, "patients": [{"patientId": "resent-death", "purpose": "update",
          "statedAt": "2026-03-04T00:00:00Z", "vitalStatus": "%s"}]}
        """;
    var report = node.postWithKey(path, ADMIN, body.formatted("deceased"), "report");
    assertThat(node.get("/v1/members/resent-death", ADMIN).json().has("deceasedAt")).isTrue();
    node.post(path, ADMIN, body.formatted("alive"));

    assertThat(node.postWithKey(path, ADMIN, body.formatted("deceased"), "report").json())
        .isEqualTo(report.json());
    assertThat(node.get("/v1/members/resent-death", ADMIN).json().has("deceasedAt")).isFalse();
  }
}
