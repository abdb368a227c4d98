package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The record says who saw what. */
@ExtendWith(TestNode.Resolver.class)
class AccessRecordTest {
  private final TestNode node;

  AccessRecordTest(TestNode node) {
    this.node = node;
  }

  @Test
  void auditorReadsEveryIssuedPackageWithItsSignature() {
    var tablet = new TestTablet(node, new TestPatient(node, "packaged"));
    JsonNode received = tablet.sendSync("{}").json().at("/packages/0");
    tablet.sendSync("{}");
    node.putDevice(tablet.deviceId, "successor");
    String auditor = node.putUser("packaged", "auditor");

    Response firstPage = node.get("/v1/members/packaged/packages?limit=1", auditor);
    Response stored =
        node.get(
            "/v1/members/packaged/packages/" + firstPage.getText("/packages/0/packageId"), auditor);

    assertThat(firstPage.listTexts("/packages", "clinicianId")).containsExactly("packaged");
    assertThat(node.get(firstPage.getText("/next"), auditor).json().get("packages")).hasSize(1);
    assertThat(stored.json().properties()).containsAll(received.properties());
  }

  @Test
  void assignmentsAreReadableAndAudited() {
    String auditor = node.putUser("loaned", "auditor");
    for (String clinicianId : List.of("ann", "ann", "bob")) {
      node.putDevice("loaned", clinicianId);
    }
    node.putDevice("loaned-2", "cy");

    Response firstPage = node.get("/v1/devices?prefix=loaned&limit=1", auditor);

    assertThat(firstPage.listTexts("/devices/0/assignments", "clinicianId"))
        .containsExactly("ann", "bob");
    assertThat(node.get(firstPage.getText("/next"), auditor).listTexts("/devices", "clinicianId"))
        .containsExactly("cy");
    assertThat(node.get("/v1/audit?limit=10000", auditor).listTexts("/records", "detail"))
        .filteredOn(detail -> detail.startsWith("device:loaned "))
        .containsExactly("device:loaned for clinician ann", "device:loaned for clinician bob");
  }

  @Test
  void unscheduledAccessIsRepackagedAndThenLimited() {
    List<String> memberIds = IntStream.range(0, 45).mapToObj(i -> "browsed-" + i).toList();
    enrollMembers(memberIds);
    String token = node.putDevice("browser", "curious");
    assertThat(requestAccess("browser", token, "browsed-0").status()).isEqualTo(200);

    List<Response> refusals =
        memberIds.stream()
            .gather(Gatherers.mapConcurrent(4, id -> requestAccess("browser", token, id)))
            .filter(reply -> reply.status() != 200)
            .toList();

    assertThat(refusals)
        .hasSize(5)
        .allSatisfy(reply -> reply.assertProblem(403, "accessLimitReached"));
    assertThat(requestAccess("browser", token, "browsed-0").status()).isEqualTo(200);
    assertThat(node.post("/v1/devices/browser/sync", token, "{}").json().get("packages"))
        .hasSize(40);
    assertThat(node.get("/v1/reviews", ADMIN).json().get("items"))
        .filteredOn(item -> item.at("/access/clinicianId").asText().equals("curious"))
        .extracting(item -> item.at("/access/accessCount").asInt())
        .containsExactlyElementsOf(IntStream.rangeClosed(11, 40).boxed().toList());
  }

  @Test
  void separatorInAnIdCancelsNoOtherAccess() {
    enrollMembers(List.of("y:z", "z"));
    String token = node.putDevice("x", "first");
    requestAccess("x", token, "y:z");

    assertThat(requestAccess("x:y", node.putDevice("x:y", "second"), "z").status()).isEqualTo(200);

    assertThat(node.post("/v1/devices/x/sync", token, "{}").json().get("packages")).hasSize(1);
  }

  @Test
  void readsThatNameNoMemberAreInTheTrailsOfTheMembersThatTheyShow() {
    var patient = new TestPatient(node, "shown");
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    patient.reportEgfr(2, 40);
    tablet.sendAcceptance(1, payload);
    enrollMembers(List.of("shown-twice"));
    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'shown', 'fromMemberId': 'shown-twice', 'intoMemberId': 'shown', 'reason': 'Same person'}");
    String steward = node.putUser("shown", "steward");

    node.post(
        "/v1/sources/shown-lab/observations",
        patient.labToken,
        "{'observations': [], 'quarantine': [{'quarantineId': 'q', 'cause': 'Unreadable', 'patientIds': ['shown']}]}");
    node.get("/v1/sources/shown-lab/quarantine", steward);
    node.get("/v1/sources/shown-lab/patients/shown/merged-ids", steward);
    node.get("/v1/sources/shown-lab/patients/shown/facts", steward);
    node.get("/v1/identity/changes/shown/trace", steward);
    node.get("/v1/members?prefix=shown", steward);
    node.post(
        "/v1/identity/lookups",
        steward,
        "{'identifiers': [{'sourceId': 'shown-lab', 'patientId': 'shown'}]}");
    for (String path = "/v1/reviews"; path != null; ) {
      path = node.get(path, steward).json().path("next").textValue();
    }

    assertThat(node.get("/v1/audit?memberId=shown&limit=10000", ADMIN).json().required("records"))
        .filteredOn(record -> record.path("actor").asText().equals("user:shown"))
        .map(record -> record.path("operation").asText())
        .containsExactly(
            "listQuarantine",
            "readMergedIds",
            "readPatientFacts",
            "trace",
            "listMembers",
            "lookUpIdentifiers",
            "listReviews");
  }

  @Test
  void listingOfIdentityChangesIsInTheTrailsOfTheirMembers() {
    enrollMembers(List.of("unaudited", "unaudited-twice"));
    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'unaudited', 'fromMemberId': 'unaudited-twice', 'intoMemberId': 'unaudited', 'reason': 'Same person'}");
    String steward = node.putUser("unaudited", "steward");

    for (String path = "/v1/identity/changes"; path != null; ) {
      path = node.get(path, steward).json().path("next").textValue();
    }

    assertThat(
            node.get("/v1/audit?memberId=unaudited&limit=10000", ADMIN)
                .listTexts("/records", "actor"))
        .contains("user:unaudited");
  }

  @Test
  void previewsAndArchivedMessagesAreInTheTrailsOfTheMembersThatTheyShow() {
    var patient = new TestPatient(node, "previewed");
    new TestTablet(node, patient).downloadPayload();
    enrollMembers(List.of("previewed-twice"));
    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'previewed', 'fromMemberId': 'previewed-twice', 'intoMemberId': 'previewed', 'reason': 'Same person'}");
    node.post(
        "/v1/sources/previewed-lab/observations",
        patient.labToken,
        "{'observations': [], 'archive': [{'messageId': 'm', 'content': 'Seen today', 'patientIds': ['previewed']}]}");
    String admin = node.putUser("previewed", "admin");

    node.get("/v1/sources/previewed-lab/archived-messages", admin);
    node.post(
        "/v1/identity/splits/preview",
        admin,
        "{'changeId': 'previewed-split', 'memberId': 'previewed', 'intoMemberId': 'previewed-twice', 'reason': 'Twins', 'identifiers': [{'sourceId': 'previewed-lab', 'patientId': 'previewed'}]}");
    String bundle =
        node.get("/v1/rules/bundled", ADMIN)
            .getText("/bundle")
            .replace("id: metformin-renal", "id: renamed");
    for (String path = "/v1/rules/preview"; path != null; ) {
      path = node.send("POST", path, admin, bundle).json().path("next").textValue();
    }

    assertThat(
            node.get("/v1/audit?memberId=previewed&limit=10000", ADMIN).json().required("records"))
        .filteredOn(record -> record.path("actor").asText().equals("user:previewed"))
        .map(record -> record.path("operation").asText())
        .containsExactly("listArchivedMessages", "previewChange", "previewRules");
    assertThat(
            node.get("/v1/audit?memberId=previewed-twice&limit=10000", ADMIN)
                .listTexts("/records", "operation"))
        .contains("previewChange");
  }

  @Test
  void readOfAnArchivedMessageFollowsTheAuthorityOfItsNumber() {
    var patient = new TestPatient(node, "shared-number");
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': 'second-authority', 'name': 'Ann Doe', 'birthDate': '1950', 'sex': 'female', 'identifiers': [{'sourceId': 'shared-number-lab', 'patientId': 'shared-number^B'}]}]}");
    node.post(
        "/v1/sources/shared-number-lab/observations",
        patient.labToken,
        "{'observations': [], 'archive': [{'messageId': 'm-000', 'patientIds': ['shared-number'], 'content': 'MSH|^~\\\\&|\\rPID|1||shared-number^^^B'}]}");

    node.get("/v1/sources/shared-number-lab/archived-messages", ADMIN);

    assertThat(List.of("shared-number", "second-authority"))
        .filteredOn(memberId ->
            node.get("/v1/audit?limit=10000&memberId=" + memberId, ADMIN)
                .listTexts("/records", "operation")
                .contains("listArchivedMessages"))
        .containsExactly("second-authority");
  }

  @Test
  void readOfALaterPartWithoutPatientIdsIsInItsMembersTrail() {
    var patient = new TestPatient(node, "later-part");
    String batch = "{'observations': [], 'archive': [{'messageId': '%s', 'content': '%s'}]}";
    String path = "/v1/sources/later-part-lab/";
    node.post(
        path + "observations",
        patient.labToken,
        batch.formatted(
            "m-000", "MSH#$*\\\\&#\\nPID#1##other$$$A*later-part$$$B$MR\\nOBX#1#TX###Seen"));
    node.post(path + "observations", patient.labToken, batch.formatted("m-001", " today"));
    String secondPage = node.get(path + "archived-messages?limit=1", ADMIN).getText("/next");

    assertThat(node.get(secondPage, ADMIN).listTexts("/messages", "messageId"))
        .containsExactly("m-001");

    assertThat(
            node.get("/v1/audit?memberId=later-part&limit=10000", ADMIN)
                .listTexts("/records", "operation"))
        .filteredOn("listArchivedMessages"::equals)
        .hasSize(2);
  }

  @Test
  void readOfAnArchivedMessageWithoutPatientIdsIsInItsMembersTrail() {
    var patient = new TestPatient(node, "no-patient-ids");
    node.post(
        "/v1/sources/no-patient-ids-lab/observations",
        patient.labToken,
        "{'observations': [], 'archive': [{'messageId': 'm', 'content': 'MSH|^~\\\\&|||||202603050900||SIU^S12|m|P|2.5.1\\rSCH|1\\rPID|1||no-patient-ids'}]}");

    node.get("/v1/sources/no-patient-ids-lab/archived-messages", ADMIN);

    assertThat(
            node.get("/v1/audit?memberId=no-patient-ids&limit=10000", ADMIN)
                .listTexts("/records", "operation"))
        .contains("listArchivedMessages");
  }

  @Test
  void resentKeyRotationRepeatsItsAnswer() {
    String body =
        "{\"generation\": " + node.get("/.well-known/jwks.json", null).getText("/generation") + "}";
    assertThat(
            node.postWithKey("/v1/admin/signing-keys", ADMIN, body, "rotation")
                .getText("/systemTime"))
        .isEqualTo(
            node.postWithKey("/v1/admin/signing-keys", ADMIN, body, "rotation")
                .getText("/systemTime"));
  }

  private Response requestAccess(String deviceId, String token, String memberId) {
    return node.tryPost(
        "/v1/devices/" + deviceId + "/access",
        token,
        "{'memberId': '%s', 'reason': 'x'}".formatted(memberId));
  }

  private void enrollMembers(List<String> memberIds) {
    node.post(
        "/v1/members",
        ADMIN,
        memberIds.stream()
            .map(
                "{'memberId': '%s', 'name': 'Name', 'birthDate': '1950', 'sex': 'male'}"::formatted)
            .collect(Collectors.joining(", ", "{'members': [", "]}")));
  }
}
