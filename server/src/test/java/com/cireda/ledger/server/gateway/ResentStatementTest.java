package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.KnownIssue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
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

  @Test
  void delayedDependencyDoesNotReplaceALaterOne(TestNode node) {
    String token = node.putSource("resent-dependency", "clinic");
    String path = "/v1/sources/resent-dependency/dependencies";
    String body =
        """
        {"dependencies": [{"recordId": "order", "targetId": "%s", "targetVersion": "1", "content": "c"}]}
        """;
    node.postWithKey(path, token, body.formatted("earlier"), "first");
    node.postWithKey(path, token, body.formatted("later"), "second");

    node.postWithKey(path, token, body.formatted("earlier"), "first");

    var outdated =
        node.post(
            path + "/lookups", token, "{'targets': [{'targetId': 'later', 'targetVersion': '2'}]}");
    assertThat(outdated.json().findValuesAsText("recordId")).containsExactly("order");
  }

  @Test
  void delayedAttemptOfARefusedMergeIsNotApplied(TestNode node) {
    new TestPatient(node, "refused-from");
    String path = "/v1/identity/merges";
    String body =
        """
        {"changeId": "refused-merge", "fromMemberId": "refused-from", "intoMemberId": "refused-into", "reason": "Same person"}
        """;
    node.tryPostWithKey(path, ADMIN, body, "first").assertProblem(404, "unknownMember");
    new TestPatient(node, "refused-into");

    node.tryPostWithKey(path, ADMIN, body, "first").assertProblem(404, "unknownMember");
    assertThat(node.get("/v1/members/refused-from", ADMIN).json().hasNonNull("mergedInto"))
        .isFalse();

    node.postWithKey(path, ADMIN, body, "second");
    assertThat(node.get("/v1/members/refused-from", ADMIN).json().hasNonNull("mergedInto"))
        .isTrue();
  }

  @Test
  @KnownIssue(value = "G24", failure = "the refused merge is applied")
  void delayedAttemptWithoutAKeyIsNotAppliedAfterARefusal(TestNode node) {
    new TestPatient(node, "keyless-from");
    String path = "/v1/identity/merges";
    String body =
        """
        {"changeId": "keyless-merge", "fromMemberId": "keyless-from", "intoMemberId": "keyless-into", "reason": "Same person"}
        """;
    var delay = new CompletableFuture<Void>();
    CompletableFuture<?> firstAttempt = node.startDelayedPost(path, ADMIN, body, delay);
    node.tryPost(path, ADMIN, body).assertProblem(404, "unknownMember");
    new TestPatient(node, "keyless-into");

    delay.complete(null);
    firstAttempt.join();

    assertThat(node.get("/v1/members/keyless-from", ADMIN).json().hasNonNull("mergedInto"))
        .as("the refused merge is applied")
        .isFalse();
  }

  @Test
  void resolutionWithAnotherAsOfIsANewRequestUnderTheSameKey(TestNode node) {
    var patient = new TestPatient(node, "reread");
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    patient.reportEgfr(2, 19);
    tablet.sendAcceptance(1, payload);
    String listPath = "/v1/reviews?memberId=reread";
    var list = node.get(listPath, ADMIN);
    String path = "/v1/reviews/" + list.getText("/items/0/reviewId") + "/resolution?asOf=";
    String body = "{\"note\": \"Seen\"}";
    node.tryPostWithKey(path + payload.required("systemTime").asText(), ADMIN, body, "same")
        .assertProblem(409, "reviewChanged");

    node.postWithKey(path + list.getText("/asOf"), ADMIN, body, "same");

    assertThat(node.get(listPath, ADMIN).json().required("items")).isEmpty();
  }

  @Test
  void delayedAttemptOfAForbiddenEnrolmentIsNotApplied(TestNode node) {
    String token = node.putSource("refused-source", "home");
    String path = "/v1/sources/refused-source/patients";
    String body =
        """
        {"enroll": true, "patients": [{"patientId": "refused-patient", "purpose": "update"}]}
        """;
    node.tryPostWithKey(path, token, body, "first").assertProblem(403, "forbidden");
    node.send(
        "PUT", "/v1/sources/refused-source", ADMIN, "{\"kind\": \"home\", \"mayEnroll\": true}");

    node.tryPostWithKey(path, token, body, "first").assertProblem(403, "forbidden");
    node.postWithKey(path, token, body, "second");
  }

  @Test
  void delayedAttemptOfARefusedWriteIsNotApplied(TestNode node) {
    new TestPatient(node, "refused-holder");
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': 'refused-write', 'name': 'Ann Doe', 'birthDate': '1950', 'sex': 'female'}]}");
    String body =
        """
        {"members": [{"memberId": "refused-write", "name": "Ann Renamed", "birthDate": "1950", "sex": "female",
          "identifiers": [{"sourceId": "refused-holder-lab", "patientId": "refused-holder"}]}]}
        """;
    node.tryPostWithKey("/v1/members", ADMIN, body, "refused")
        .assertProblem(409, "identifierTaken");
    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'refused-write', 'fromMemberId': 'refused-holder', 'intoMemberId': 'refused-write', 'reason': 'Same person'}");

    node.tryPostWithKey("/v1/members", ADMIN, body, "refused");

    assertThat(node.get("/v1/members/refused-write", ADMIN).getText("/name")).isEqualTo("Ann Doe");
  }
}
