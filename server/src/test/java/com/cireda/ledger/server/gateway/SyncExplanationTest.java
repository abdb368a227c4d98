package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sync tells a clinician beyond verdicts and packages. */
@ExtendWith(TestNode.Resolver.class)
class SyncExplanationTest {
  private final TestNode node;

  SyncExplanationTest(TestNode node) {
    this.node = node;
  }

  @ParameterizedTest
  @CsvSource({
    "egfr, 19, superseded, corrected",
    "egfr, 74, withdrawn, corrected",
    "repeat, 19, superseded, newerResult",
    "repeat, 74, withdrawn, newerResult"
  })
  void conflictNamesTheChangedFact(String recordId, int value, String reason, String change) {
    var patient = new TestPatient(node, "changed-" + recordId + value);
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    patient.reportEgfr(recordId, 2, value, node.getSystemTime());

    JsonNode result = tablet.sendAcceptance(1, payload).json().at("/results/0");

    assertThat(result.path("reason").asText()).isEqualTo(reason);
    assertThat(describeChanges(result)).containsExactly(change + " 24>" + value);
    patient.reportEgfr(recordId, 3, 12, node.getSystemTime());
    assertThat(tablet.sendAcceptance(1, payload).json().at("/results/0")).isEqualTo(result);
    Response reviews = node.get("/v1/reviews?memberId=" + patient.memberId, ADMIN);
    assertThat(reviews.json().at("/items/0/changes")).isEqualTo(result.get("changes"));
    assertThat(reviews.getText("/items/0/memberName")).isEqualTo("<b>Zoë</b>");
    assertThat(reviews.json().at("/items/0/summary"))
        .isEqualTo(payload.at("/recommendations/0/summary"));
  }

  @ParameterizedTest
  @ValueSource(ints = {74, 19})
  void nextSyncReportsAnUnderminedDecision(int correctedValue) {
    var patient = new TestPatient(node, "undermined" + correctedValue);
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    tablet.sendAcceptance(1, payload);
    patient.reportEgfr(2, 24);
    assertThat(tablet.sendSync(formatHeld(payload, "")).json().get("notices")).isEmpty();
    patient.reportEgfr(3, correctedValue);

    Response reply = tablet.sendSync(formatHeld(payload, ""));

    assertThat(reply.listTexts("/notices", "sequence")).containsExactly("1");
    assertThat(reply.getText("/notices/0/cause")).isEqualTo("retraction");
    assertThat(describeChanges(reply.json().at("/notices/0")))
        .containsExactly("corrected 24>" + correctedValue);
  }

  @Test
  void noticeArrivesAfterTheMemberLeftTheCaseload() {
    var patient = new TestPatient(node, "departed");
    var tablet = new TestTablet(node, patient);
    String decidedAt = tablet.sendAcceptance(1, tablet.downloadPayload()).getText("/systemTime");
    node.post(
        "/v1/visits",
        ADMIN,
        """
        {'visits': [{'visitId': 'departed', 'clinicianId': 'other', 'memberId': 'departed', 'start': '%s'}]}
        """
            .formatted(decidedAt));
    node.post(
        "/v1/identity/splits",
        ADMIN,
        """
        {'changeId': 'departed', 'memberId': 'departed', 'intoMemberId': 'departed-2', 'reason': 'Two people',
         'identifiers': [{'sourceId': 'departed-lab', 'patientId': 'departed'}]}
        """);

    Response reply =
        new Polling(Duration.ofMillis(100), Duration.ofMinutes(1))
            .waitForValue(
                "the notice arrives",
                () -> requestNotices(tablet, decidedAt),
                response -> !response.json().get("notices").isEmpty());

    assertThat(reply.listTexts("/notices", "cause")).containsExactly("split");
    assertThat(describeChanges(reply.json().at("/notices/0"))).containsExactly("removed 24>");
    assertThat(requestNotices(tablet, reply.getText("/systemTime")).json().get("notices"))
        .isEmpty();
    String token = node.putDevice(tablet.deviceId, "successor");
    assertThat(
            node.post(
                    "/v1/devices/" + tablet.deviceId + "/sync",
                    token,
                    "{'noticesAfter': '%s'}".formatted(decidedAt))
                .json()
                .get("notices"))
        .isEmpty();
  }

  @Test
  void reassignmentRecallsPackagesAndKeepsTheirClinician() {
    var patient = new TestPatient(node, "handover");
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    node.putDevice(tablet.deviceId, "successor");

    Response reply = tablet.sendSync(formatHeld(payload, patient.formatAcceptance(1, payload)));

    assertThat(payload.get("clinicianId").asText()).isEqualTo("handover");
    assertThat(reply.getText("/clinicianId")).isEqualTo("successor");
    assertThat(reply.getText("/results/0/outcome")).isEqualTo("applied");
    assertThat(reply.listTexts("/recalls", "reason")).containsExactly("deviceReassigned");
    assertThat(node.get("/v1/members/handover/actions", ADMIN).listTexts("/actions", "clinicianId"))
        .containsExactly("handover");
  }

  @Test
  void earlierTokenOfAReassignedDeviceConfirmsItsRecalls() {
    var tablet = new TestTablet(node, new TestPatient(node, "confirming"));
    JsonNode payload = tablet.downloadPayload();
    new TestPatient(node, "confirming-twice");
    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'confirming', 'fromMemberId': 'confirming-twice', 'intoMemberId': 'confirming', 'reason': 'Same person'}");
    node.putDevice(tablet.deviceId, "next");
    tablet.sendSync(formatHeld(payload, ""));
    String confirmedAt = tablet.sendSync("{}").getText("/systemTime");
    node.tryPost("/v1/devices/" + tablet.deviceId + "/sync", tablet.token, "{}")
        .assertProblem(401, "unauthenticated");
    assertThat(
            node.get("/v1/identity/changes/confirming/trace", ADMIN)
                .json()
                .findValues("confirmedAt"))
        .singleElement()
        .returns(confirmedAt, JsonNode::asText);
  }

  @Test
  void earlierTokenOfAReassignedDeviceOnlyUploadsItsOwnActions() {
    var patient = new TestPatient(node, "earlier-holder");
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    var next = new TestPatient(node, "later-holder");
    String path = "/v1/devices/" + tablet.deviceId;
    JsonNode nextPayload =
        TestNode.parseJson(
            node.post(path + "/sync", node.putDevice(tablet.deviceId, next.memberId), "{}")
                .getText("/packages/0/payload"));

    Response reply = tablet.sendAcceptance(1, payload);
    assertThat(reply.getText("/results/0/outcome")).isEqualTo("applied");
    assertThat(reply.json().required("packages")).isEmpty();
    for (String body :
        List.of("{}", "{'actions': [%s]}".formatted(next.formatAcceptance(2, nextPayload)))) {
      node.tryPost(path + "/sync", tablet.token, body).assertProblem(401, "unauthenticated");
    }
    node.tryPost(path + "/access", tablet.token, "{'memberId': 'later-holder', 'reason': 'x'}")
        .assertProblem(401, "unauthenticated");

    node.post(
        "/v1/credentials/revocations",
        ADMIN,
        "{'kind': 'device', 'id': '%s'}".formatted(tablet.deviceId));
    node.putDevice(tablet.deviceId, next.memberId);
    node.tryPost(
            path + "/sync", tablet.token, formatHeld(payload, patient.formatAcceptance(2, payload)))
        .assertProblem(401, "unauthenticated");
  }

  @Test
  void conflictOnAnEarlierCliniciansPackageHasNoClinicalContent() {
    var patient = new TestPatient(node, "successor-hidden");
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    String token = node.putDevice(tablet.deviceId, "stranger");
    patient.reportEgfr(2, 40);
    Response reply =
        node.post(
            "/v1/devices/" + tablet.deviceId + "/sync",
            token,
            formatHeld(payload, patient.formatAcceptance(1, payload)));
    assertThat(reply.getText("/results/0/reason")).isEqualTo("superseded");
    assertThat(reply.http().body()).doesNotContain("summary", "severity", "causes", "changes");
  }

  @Test
  void misspelledFieldIsSavedAndReported() {
    var patient = new TestPatient(node, "misspelled");
    var tablet = new TestTablet(node, patient);
    String action =
        patient
            .formatAcceptance(1, tablet.downloadPayload())
            .replace("'kind'", "'notes': 'Called the GP', 'reason': {'code': 7}, 'kind'");

    Response reply =
        node.postUnchecked(
            "/v1/devices/" + tablet.deviceId + "/sync",
            tablet.token,
            "{'actions': [%s]}".formatted(action));

    assertThat(reply.getText("/results/0/outcome")).isEqualTo("applied");
    assertThat(reply.getText("/results/0/detail")).endsWith("notes, reason");
    Response saved = node.get("/v1/members/misspelled/actions", ADMIN);
    assertThat(saved.getText("/actions/0/extraFields/notes")).isEqualTo("Called the GP");
    assertThat(saved.getText("/actions/0/extraFields/reason")).isEqualTo("{\"code\":7}");
  }

  private static Response requestNotices(TestTablet tablet, String afterTime) {
    return tablet.sendSync("{'noticesAfter': '%s'}".formatted(afterTime));
  }

  private static String formatHeld(JsonNode payload, String actions) {
    return "{'held': [{'memberId': %s, 'packageId': %s}], 'actions': [%s]}"
        .formatted(payload.get("memberId"), payload.get("packageId"), actions);
  }

  private static List<String> describeChanges(JsonNode item) {
    return item.required("changes")
        .valueStream()
        .map(change ->
            "%s %s>%s"
                .formatted(
                    change.get("change").asText(),
                    change.at("/before/value").asText(),
                    change.at("/after/value").asText()))
        .toList();
  }
}
