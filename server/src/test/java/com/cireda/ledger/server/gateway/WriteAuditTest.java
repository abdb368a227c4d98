package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.OpenApi.Operation;
import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.http.TestRequests;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.WriteAudit;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.ReservedPort;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Calls every operation of openapi.yaml through which a user can write, on a node of its own. */
class WriteAuditTest {
  /** These take a body but only read, and are audited as reads. */
  private static final Set<String> READS =
      Set.of(
          "previewSplit",
          "previewRules",
          "lookUpIdentifiers",
          "callPatientView",
          "callPatientViewForSource");

  /** These need further nodes or a drug table. They commit as addNode and putCodeMap do. */
  private static final Set<String> UNCALLED_WRITES =
      Set.of("drainNode", "removeNode", "importTerminology", "replaceTerminology");

  /** These run when no entry can be added, and name their actor in the node's log. */
  private static final Set<String> WRITES_WITHOUT_LOG = Set.of("vouchForDisk", "prepareGrowth");

  @AutoClose private final TestNode node;
  private final Set<String> calledIds = new HashSet<>();
  private String token = ADMIN;
  private String actor = "root";

  WriteAuditTest() throws Exception {
    node = new TestNode();
  }

  @Test
  void everyWriteHasOneRecordInItsOwnEntry() throws Exception {
    // The ledger also commits its internal entries as root.
    checkMemberWrites("first");
    checkRuleWrites("first");
    checkAccountWrites("first");
    token = node.putUser("ann", "admin");
    actor = "user:ann";
    checkMemberWrites("second");
    checkRuleWrites("second");
    checkAccountWrites("second");
    checkAdministration();

    assertThat(node.openApi.operations)
        .filteredOn(operation ->
            !operation.method().equals("GET")
                && !Set.of("device", "source").containsAll(operation.getRoles()))
        .map(WriteAuditTest::getId)
        .containsExactlyInAnyOrderElementsOf(
            Iterables.concat(calledIds, READS, UNCALLED_WRITES, WRITES_WITHOUT_LOG));
  }

  /** The record waits in the node's directory, where the node's own retries find it. */
  @Test
  void aVouchIsAuditedOnceItsNodeIsReady() throws ReflectiveOperationException {
    NodeRuntime runtime = getRuntime();
    NodeRuntime unready =
        Reflection.newProxy(
            NodeRuntime.class,
            (_, method, arguments) ->
                method.getName().equals("isReady") ? false : method.invoke(runtime, arguments));
    Route route =
        new WriteAuditing(new PendingAudit(unready, node.config.dataDir()))
            .wrapRoute(Route.post("/v1/admin/vouch", Access.ADMIN, _ -> Reply.ofJson(_ -> {})));
    String since = node.getSystemTime();

    var _ = route.handler().handle(TestRequests.createRequest(route));

    new Polling(Duration.ofMillis(100), Duration.ofMinutes(1))
        .waitUntil(
            "no record waits",
            () -> node.config.dataDir().resolve("pending-audit").toFile().list().length == 0);
    assertThat(node.get("/v1/audit?since=" + since, ADMIN).listTexts("/records", "operation"))
        .containsOnlyOnce("vouchForDisk");
  }

  @Test
  void anOperationIsAuditedAlthoughItsUserIsRevokedMeanwhile() throws ReflectiveOperationException {
    NodeRuntime runtime = getRuntime();
    AccessService access = new Ledger(runtime.getCluster()).getAccess();
    Principal user = access.putUser(Principal.ROOT, "leaver", Credential.Role.ADMIN).principal();
    AuditRecord record = new WriteAudit(user, "compact", "").getRecord();
    access.revokeCredential(Principal.ROOT, user.kind(), user.id());

    new PendingAudit(runtime, node.config.dataDir()).addRecord(record);

    assertThat(node.get("/v1/audit?actor=user:leaver", ADMIN).listTexts("/records", "operation"))
        .containsExactly("compact");
  }

  private void checkMemberWrites(String id) {
    var patient = new TestPatient(node, id);
    String now = node.getSystemTime();
    String reviewId = openReview(patient);
    node.post(
        "/v1/sources/" + patient.labId + "/observations",
        patient.labToken,
        "{'observations': [], 'quarantine': [{'quarantineId': 'q', 'cause': 'x', 'patientIds': ['%s']}]}"
            .formatted(id));
    node.post(
        "/v1/sources/" + patient.labId + "/patients",
        ADMIN,
        "{'enroll': true, 'patients': [{'patientId': 'new-%s'}]}".formatted(id));
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': '%s', 'name': 'Zoe %1$s'}]}".formatted(id));
    node.post(
        "/v1/sources/" + patient.labId + "/patients",
        patient.labToken,
        "{'patients': [{'patientId': 'twin', 'name': 'Zoe %s', 'birthDate': '1948-03-05', 'sex': 'female'}]}"
            .formatted(id));
    node.post(
        "/v1/sources/" + patient.labId + "/observations",
        patient.labToken,
        "{'observations': [{'patientId': 'twin', 'recordId': 'twin', 'revision': 1, 'type': 'lab', 'system': 'http://loinc.org', 'code': '2823-3', 'validFrom': '%s'}]}"
            .formatted(now));
    record Write(String operationId, String detail, String body, List<String> pathIds) {
      Write(String operationId, String detail, String body, String... pathIds) {
        this(operationId, detail, body, List.of(pathIds));
      }
    }
    String link = "'identifiers': [{'sourceId': 'ID-lab', 'patientId': 'other'}]";
    for (Write write :
        List.of(
            new Write(
                "distinguishPatient",
                "A twin",
                "{'memberId': 'ID', 'sourceId': 'ID-lab', 'patientId': 'twin', 'reason': 'A twin'}"),
            new Write(
                "linkPatients",
                "By phone",
                "{'links': [{'memberId': 'ID', 'sourceId': 'ID-lab', 'patientId': 'phoned'}], 'reason': 'By phone'}"),
            new Write(
                "enrolMembers",
                "changed medicareNumber",
                "{'members': [{'memberId': 'ID', 'medicareNumber': '4HX2KM7WP19'}]}"),
            new Write(
                "enrolMembers",
                "changed birthDate",
                "{'members': [{'memberId': 'ID', 'birthDate': '1949'}]}"),
            new Write(
                "enrolMembers", "-lab/other", "{'members': [{'memberId': 'ID', " + link + "}]}"),
            new Write(
                "putVisits",
                "visit v of c",
                "{'visits': [{'visitId': 'v', 'clinicianId': 'c', 'memberId': 'ID', 'start': 'NOW'}]}"),
            new Write("resolveReview", reviewId, "{'note': 'Called'}", reviewId),
            new Write(
                "resolveQuarantined", "A test row", "{'reason': 'A test row'}", patient.labId, "q"),
            new Write(
                "splitMember",
                "Two people",
                "{'changeId': 'ID-s', 'memberId': 'ID', 'intoMemberId': 'ID-b', 'reason': 'Two people', "
                    + link
                    + "}"),
            new Write(
                "mergeMembers",
                "One person",
                "{'changeId': 'ID-m', 'fromMemberId': 'ID-b', 'intoMemberId': 'ID', 'reason': 'One person'}"),
            new Write(
                "registerPatients",
                patient.labId,
                "{'patients': [{'patientId': 'ID', 'sex': 'female'}]}",
                patient.labId),
            new Write(
                "applyIdentityEvent",
                "-lab/new",
                "{'kind': 'merge', 'patientId': 'ID', 'otherPatientId': 'new-ID', 'occurredAt': 'NOW'}",
                patient.labId),
            new Write(
                "enrolMembers",
                "changed deceasedAt",
                "{'members': [{'memberId': 'ID', 'deceasedAt': 'NOW'}]}"))) {
      String body = write.body().replace("ID", id).replace("NOW", now);
      JsonNode record = checkWrite(write.operationId(), body, write.pathIds().toArray());
      assertThat(record.path("detail").asText()).as("%s", write).contains(write.detail());
      assertThat(node.get("/v1/audit?memberId=" + id, ADMIN).listTexts("/records", "systemTime"))
          .as("%s", write)
          .containsOnlyOnce(record.get("systemTime").asText());
    }
  }

  private String openReview(TestPatient patient) {
    String id = patient.memberId;
    String sync = "/v1/devices/" + id + "/sync";
    String deviceToken = node.putDevice(id, id);
    JsonNode payload =
        TestNode.parseJson(node.post(sync, deviceToken, "{}").getText("/packages/0/payload"));
    patient.reportEgfr(2, 40);
    node.post(
        sync, deviceToken, "{'actions': [%s]}".formatted(patient.formatAcceptance(1, payload)));
    return node.get("/v1/reviews?memberId=" + id, ADMIN).getText("/items/0/reviewId");
  }

  private void checkRuleWrites(String id) {
    String bundle = node.get("/v1/rules", ADMIN).getText("/bundle") + "# " + id + "\n";
    checkWrite("activateRules", bundle);
    checkWrite("upgradeRules", "{'replace': true}");
    checkWrite(
        "putCodeMap", "{'mappings': [{'system': 'L', 'code': 'x', 'ignore': true}]}", id + "-lab");
    checkLocalOperation("validateRules", bundle);
  }

  /** The user signed in under 0.4.0, so each write first binds their name. */
  private void checkAccountWrites(String id) throws ReflectiveOperationException {
    var ledger = new Ledger(getRuntime().getCluster());
    for (String username : List.of(id + "-revoked", id + "-released")) {
      Principal user =
          ledger
              .getAccess()
              .putProviderUser("sso:" + username, Credential.Role.AUDITOR)
              .principal();
      ledger.getSignIn().recordProviderSignIn(user, username);
      ledger.getAccess().revokeCredential(user, user.kind(), user.id());
    }
    checkWrite("revokeCredential", "{'kind': 'account', 'id': '%s-revoked'}".formatted(id));
    checkWrite("releaseAccount", "{'username': '%s-released'}".formatted(id));
    checkWrite("confirmRestore", null);
  }

  private NodeRuntime getRuntime() throws ReflectiveOperationException {
    return (NodeRuntime)
        TestNode.readField(node.findComponent(Gateway.class), "versionLoader", "runtime");
  }

  private void checkAdministration() throws IOException {
    checkWrite("putSource", "{'kind': 'lab'}", "new");
    checkWrite("putSource", "{'kind': 'lab', 'scope': 'linked'}", "new");
    checkWrite("putDevice", "{'deviceId': 'new', 'clinicianId': 'new'}");
    checkWrite("putUser", "{'userId': 'new', 'role': 'auditor'}");
    checkWrite("issueSignInCode", "{'kind': 'user', 'id': 'new'}");
    checkWrite("revokeCredential", "{'kind': 'user', 'id': 'new'}");
    checkWrite("setAccessLimit", "{'maxCount': 250}", "new");
    checkWrite("putSubscription", "{'url': '" + node.config.node().toUrl() + "'}", "new");
    checkWrite("deleteSubscription", null, "new");
    checkWrite("rotateSigningKeys", "{'generation': 1}");
    checkWrite("advanceClock", "{'advance': 'PT1S'}");
    checkLocalOperation("compact", null);
    checkLocalOperation("startBackup", null, "b1");
    try (var http = new ReservedPort();
        var log = new ReservedPort();
        var peer = new ReservedPort()) {
      checkWrite(
          "addNode",
          "{'zone': 'z2', 'host': '127.0.0.1', 'httpPort': %d, 'logPort': %d, 'peerPort': %d}"
              .formatted(http.getNumber(), log.getNumber(), peer.getNumber()),
          "n2");
    }
    String since = node.getSystemTime();
    Response reply = sendRequest("revokeOwnToken", "{}", since);
    assertThat(getOnlyRecord("revokeOwnToken", since).get("systemTime"))
        .isEqualTo(reply.json().get("systemTime"));
  }

  /** Sends the write twice under one key, and returns its only record. */
  private JsonNode checkWrite(String operationId, String body, Object... pathIds) {
    String since = node.getSystemTime();
    Response reply = sendRequest(operationId, body, since, pathIds);
    sendRequest(operationId, body, since, pathIds);
    JsonNode record = getOnlyRecord(operationId, since);
    assertThat(record.get("systemTime")).as(operationId).isEqualTo(reply.json().get("systemTime"));
    return record;
  }

  private void checkLocalOperation(String operationId, String body, Object... pathIds) {
    String since = node.getSystemTime();
    sendRequest(operationId, body, since, pathIds);
    assertThat(getOnlyRecord(operationId, since).get("operation").asText()).isEqualTo(operationId);
  }

  private Response sendRequest(String operationId, String body, String key, Object... pathIds) {
    calledIds.add(operationId);
    Operation operation =
        node.openApi.operations.stream()
            .filter(candidate -> getId(candidate).equals(operationId))
            .findAny()
            .orElseThrow();
    Response reply =
        node.sendUnchecked(
            operation.method(),
            operation.path().replaceAll("\\{\\w+}", "%s").formatted(pathIds),
            token,
            body != null && body.startsWith("{") ? body.replace('\'', '"') : body,
            "Idempotency-Key",
            key);
    assertThat(reply.status()).as("%s: %s", operationId, reply.json()).isEqualTo(200);
    return reply;
  }

  private JsonNode getOnlyRecord(String operationId, String since) {
    List<JsonNode> records =
        node.get("/v1/audit?actor=" + actor + "&since=" + since, ADMIN)
            .json()
            .get("records")
            .valueStream()
            .filter(record ->
                !record.get("operation").asText().equals("readAudit")
                    && !record.get("systemTime").asText().equals(since))
            .toList();
    assertThat(records).as("the records of %s", operationId).hasSize(1);
    return records.getFirst();
  }

  private static String getId(Operation operation) {
    return operation.definition().get("operationId").asText();
  }
}
