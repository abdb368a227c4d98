package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.OpenApi.Operation;
import com.cireda.ledger.server.gateway.TestNode.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls every GET operation of openapi.yaml. A new one must be audited, or be listed here. */
@ExtendWith(TestNode.Resolver.class)
class ReadAuditTest {
  private static final Set<String> WITHOUT_PATIENT_DATA =
      Set.of(
          "getAccessLimit",
          "listSources",
          "getSource",
          "getSourceToken",
          "getMatchCounts",
          "listDevices",
          "listUsers",
          "getSession",
          "listSubscriptions",
          "countDecisions",
          "countReviews",
          "getTerminology",
          "getCodeMap",
          "listUnclassifiedCodes",
          "getRules",
          "getBundledRules",
          "getBackup",
          "getStatus",
          "getFingerprint");

  private static final Map<String, String> QUERIES =
      Map.of(
          "listSentRows", "?recordId=egfr",
          "getLatestRevision", "?recordId=egfr",
          "previewMatch", "?memberId={memberId}&sourceId={sourceId}&patientId=unlinked",
          "listVisits", "?clinicianId={memberId}",
          "getChanges", "?from={time}",
          "listEvents", "?since={time}");

  private final TestNode node;

  ReadAuditTest(TestNode node) {
    this.node = node;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyReadOfPatientDataIsAudited(boolean isLinked) {
    String startTime = node.getSystemTime();
    var patient = new TestPatient(node, "read-audit-" + isLinked);
    var tablet = new TestTablet(node, patient);
    String packageId = tablet.downloadPayload().get("packageId").asText();
    String userToken = node.putUser(patient.memberId, "admin");
    var assertions = new SoftAssertions();
    List<Operation> reads =
        node.openApi.operations.stream()
            .filter(
                operation -> operation.method().equals("GET") && !operation.getRoles().isEmpty())
            .toList();
    for (Operation operation : reads) {
      String id = operation.definition().get("operationId").asText();
      String uri =
          (operation.path() + QUERIES.getOrDefault(id, ""))
              .replace("{memberId}", patient.memberId)
              .replace("{sourceId}", patient.labId)
              .replace("{patientId}", isLinked ? patient.memberId : "unlinked")
              .replace("{deviceId}", tablet.deviceId)
              .replace("{packageId}", packageId)
              .replace("{recommendationId}", patient.memberId + ":metformin-renal")
              .replace("{time}", startTime)
              .replaceAll("\\{\\w+}", "unknown");
      boolean isUser = operation.getRoles().contains("admin");
      String since = node.getSystemTime();

      Response reply = node.sendUnchecked("GET", uri, isUser ? userToken : patient.labToken, null);

      assertions.assertThat(reply.status()).as("%s: %s", id, reply.json()).isIn(200, 404);
      if (WITHOUT_PATIENT_DATA.contains(id)) {
        assertions.assertThat(reply.http().body()).as(id).doesNotContain("Zoë", "1948-03-05");
      } else if (reply.status() == 200) {
        String actor = isUser ? "user:" + patient.memberId : "source:" + patient.labId;
        assertions
            .assertThat(
                node.get("/v1/audit?actor=" + actor + "&since=" + since, ADMIN)
                    .listTexts("/records", "systemTime"))
            .as("the audit records of %s", id)
            .anyMatch(time -> !time.equals(since));
      }
    }
    assertions.assertAll();
    assertThat(reads)
        .map(operation -> operation.definition().get("operationId").asText())
        .containsAll(WITHOUT_PATIENT_DATA);
  }
}
