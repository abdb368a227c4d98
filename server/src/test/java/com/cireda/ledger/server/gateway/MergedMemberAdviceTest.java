package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class MergedMemberAdviceTest {
  private final TestNode node;

  MergedMemberAdviceTest(TestNode node) {
    this.node = node;
  }

  @Test
  void theRecommendationsOfAMergedIdNameItsSurvivor() {
    String mergedId = new TestPatient(node, "advice-merged").memberId;
    String survivorId = new TestPatient(node, "advice-survivor").memberId;

    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'advice', 'fromMemberId': '%s', 'intoMemberId': '%s', 'reason': 'duplicate'}"
            .formatted(mergedId, survivorId));

    assertThat(
            node.get("/v1/members/" + mergedId + "/recommendations", ADMIN).getText("/mergedInto"))
        .isEqualTo(survivorId);
  }
}
