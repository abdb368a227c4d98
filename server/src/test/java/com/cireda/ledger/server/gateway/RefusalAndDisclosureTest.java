package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals apply and reveal nothing, and disclosures reach the audit trail. */
@ExtendWith(TestNode.Resolver.class)
class RefusalAndDisclosureTest {
  private final TestNode node;

  RefusalAndDisclosureTest(TestNode node) {
    this.node = node;
  }

  @Test
  void refusedSyncOfAReplacedTokenLeavesNoTrace() {
    var tablet = new TestTablet(node, new TestPatient(node, "replaced-empty"));
    tablet.downloadPayload();
    mergeTwin("replaced-empty");
    node.putDevice(tablet.deviceId, "next");

    node.tryPost("/v1/devices/" + tablet.deviceId + "/sync", tablet.token, "{}")
        .assertProblem(401, "unauthenticated");

    assertThat(readTracedTime("replaced-empty", "recalledAt").isNull()).isTrue();
  }

  @Test
  void refusedCdsCallLeavesNoTrace() {
    new TestPatient(node, "cds-refused");
    String token = node.putDevice("cds-refused", "cds-refused");
    assertThat(callCds(token, "cds-refused", "{}").status()).isEqualTo(200);
    mergeTwin("cds-refused");

    callCds(token, "nobody", "{}").assertProblem(412, "patientUnavailable");

    assertThat(readTracedTime("cds-refused", "recalledAt").isNull()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'noticesAfter': '2020-01-01T00:00:00Z'}"})
  void abandonedEmptySyncDoesNotConfirmAnAbandonedRecall(String abandonedRequest) {
    String memberId = "abandoned-" + abandonedRequest.length();
    var tablet = new TestTablet(node, new TestPatient(node, memberId));
    String packageId = tablet.downloadPayload().required("packageId").asText();
    String cursor = "'packages': 'none', 'noticesAfter': '" + node.getSystemTime() + "'";
    mergeTwin(memberId);

    tablet.sendSync(
        "{'held': [{'memberId': '%s', 'packageId': '%s'}], %s}"
            .formatted(memberId, packageId, cursor));
    tablet.sendSync(abandonedRequest);
    assertThat(readTracedTime(memberId, "confirmedAt").isNull()).isTrue();

    String confirmedAt = tablet.sendSync("{" + cursor + "}").getText("/systemTime");
    assertThat(readTracedTime(memberId, "confirmedAt").asText()).isEqualTo(confirmedAt);
  }

  /** The caseload's member was born on 1948-03-05. */
  @ParameterizedTest
  @ValueSource(strings = {"1948-03-05", "1961-09-17"})
  void cdsReplyDoesNotDependOnTheBirthDateOfAMemberOutsideTheCaseload(String birthDate) {
    String id = "collision-" + birthDate;
    new TestPatient(node, id);
    node.putSource(id + "-ehr", "clinic");
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': '%1$s-outside', 'name': 'Bo Poe', 'birthDate': '%2$s', 'sex': 'female', 'identifiers': [{'sourceId': '%1$s-ehr', 'patientId': '%1$s'}]}]}"
            .formatted(id, birthDate));
    String token = node.putDevice("cds-" + id, id);
    String name = node.get("/v1/members/" + id, ADMIN).getText("/name");
    String patient = "{'birthDate': '1948-03-05', 'name': [%s]}";

    assertThat(callCds(token, id, patient.formatted("")).getText("/cards/0/summary"))
        .startsWith("Check the patient");
    assertThat(
            callCds(token, id, patient.formatted("{'text': '" + name + "'}"))
                .json()
                .at("/cards/0/uuid")
                .isTextual())
        .isTrue();
    callCds(token, id, patient.formatted("{'family': 'Poe', 'given': ['Bo']}"))
        .assertProblem(412, "patientUnavailable");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "archived-messages | 'archive': [{'messageId': 'm', 'content': 'Seen today'}]",
        "quarantine | 'quarantine': [{'quarantineId': 'q', 'cause': 'x', 'content': 'Seen today'}]"
      })
  void readOfTextWithoutPatientIdsIsInTheTrailsOfTheSourcesMembers(String list, String field) {
    String id = "anonymous-" + list;
    var patient = new TestPatient(node, id);
    new TestPatient(node, id + "-other");
    String source = "/v1/sources/" + id + "-lab/";
    node.post(source + "observations", patient.labToken, "{'observations': [], " + field + "}");

    node.get(source + list, node.putUser(id, "auditor"));

    String trail = "/v1/audit?actor=user:" + id + "&memberId=" + id;
    assertThat(node.get(trail, ADMIN).json().required("records")).hasSize(1);
    assertThat(node.get(trail + "-other", ADMIN).json().required("records")).isEmpty();
  }

  @Test
  void adminsWriteForASourceNeedsThatSourcesCurrentToken() {
    String sourceToken = node.putSource("delegating", "clinic");
    String otherToken = node.putSource("delegating-other", "clinic");
    List<String> paths = List.of("patients", "identity-events");
    paths.forEach(path -> writeForSource(path, otherToken).assertProblem(403, "forbidden"));
    paths.forEach(path -> assertThat(writeForSource(path, sourceToken).status()).isEqualTo(200));

    node.post("/v1/credentials/revocations", ADMIN, "{'kind': 'source', 'id': 'delegating'}");

    paths.forEach(path -> writeForSource(path, sourceToken).assertProblem(401, "unauthenticated"));
  }

  private Response writeForSource(String path, String sourceToken) {
    String fields =
        path.equals("patients")
            ? "'patients': [{'patientId': 'p1', 'purpose': 'reference'}]"
            : "'kind': 'merge', 'patientId': 'p1', 'otherPatientId': 'p2', 'occurredAt': '2026-01-01T00:00:00Z'";
    return node.tryPost(
        "/v1/sources/delegating/" + path,
        ADMIN,
        "{%s, 'enroll': true, 'sourceToken': '%s'}".formatted(fields, sourceToken));
  }

  private Response callCds(String token, String patientId, String patient) {
    return node.tryPost(
        "/cds-services/cireda-recommendations", token, CdsHooksTest.formatCall(patientId, patient));
  }

  private void mergeTwin(String memberId) {
    new TestPatient(node, memberId + "-twin");
    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': '%1$s', 'fromMemberId': '%1$s-twin', 'intoMemberId': '%1$s', 'reason': 'Same person'}"
            .formatted(memberId));
  }

  private JsonNode readTracedTime(String changeId, String field) {
    return node.get("/v1/identity/changes/" + changeId + "/trace", ADMIN)
        .json()
        .requiredAt("/packages/0/" + field);
  }
}
