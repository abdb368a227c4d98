package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Follows one member through every operation; {@link TestNode} checks each exchange's schema. */
@ExtendWith(TestNode.Resolver.class)
class ApiContractTest {
  private static final String MEMBER = "/v1/members/contract";
  private static final String SYNC = "/v1/devices/contract/sync";

  private final TestNode node;
  private TestPatient patient;
  private String deviceToken;

  ApiContractTest(TestNode node) {
    this.node = node;
  }

  @Test
  void openApiListsEveryRouteWithItsRoles() throws Exception {
    // Building the table only stores the node's services; it calls none of them.
    NodeRuntime runtime =
        (NodeRuntime)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeRuntime.class}, (_, _, _) -> null);
    Stream<String> routes =
        RoutingTable.createRoutes(
                node.config,
                runtime,
                new Ledger(null),
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null)
            .stream()
            .filter(route -> !route.path().equals("/") && !route.path().endsWith("/*"))
            .map(route ->
                route.method()
                    + " "
                    + route.path()
                    + " "
                    + new TreeSet<>(
                        route.access().roles().stream().map(EnumNames::format).toList()));
    assertThat(routes)
        .containsExactlyInAnyOrderElementsOf(
            node.openApi.operations.stream()
                .map(operation -> operation + " " + operation.getRoles())
                .toList());
  }

  @Test
  void everyOperationAnswersAsDocumented() {
    patient = new TestPatient(node, "contract");
    deviceToken = node.putDevice("contract", "contract");
    JsonNode payload = checkSync();
    checkReads();
    checkReviews();
    OutboundApiTest.callOperations(node, patient.memberId);
    checkIdentity(payload);
    checkQuarantine();
    checkPatients();
    checkRules();
    checkTerminology();
    checkAdministration();

    // CdsHooksTest covers the hooks, and the cluster tests cover membership changes, backups and
    // drug tables, and single sign-on.
    assertThat(node.openApi.operations)
        .filteredOn(operation ->
            !operation
                .path()
                .matches("/cds.*|/v1/oidc/.*|/v1/terminology|/v1/admin/(nodes|backups|vouch).*"))
        .isSubsetOf(node.openApi.succeededOperations);
  }

  private JsonNode checkSync() {
    String text = node.post(SYNC, deviceToken, "{}").getText("/packages/0/payload");
    JsonNode payload = TestNode.parseJson(text);
    node.openApi.validateValue("PackagePayload", payload);
    assertThat(payload.at("/member/name").asText()).isEqualTo("<b>Zoë</b>");
    assertThat(payload.at("/recommendations/0/severity").asText()).isEqualTo("critical");

    String first = patient.formatAcceptance(1, payload);
    node.post(SYNC, deviceToken, "{'actions': [%s]}".formatted(first));
    patient.reportEgfr(2, 40);
    String upload =
        "{'packages': 'none', 'actions': [%s, %s, {'sequence': 3}]}"
            .formatted(first, patient.formatAcceptance(2, payload));
    Response reply = node.post(SYNC, deviceToken, upload);
    assertThat(reply.listTexts("/results", "outcome"))
        .containsExactly("applied", "conflict", "rejected");
    assertThat(reply.listTexts("/results", "reason")).containsExactly("", "superseded", "invalid");
    assertThat(reply.getText("/results/1/replacement/severity")).isEqualTo("warning");
    assertThat(reply.json().get("packages")).isEmpty();
    assertThat(node.post(SYNC, deviceToken, upload).json().get("results"))
        .isEqualTo(reply.json().get("results"));

    Response gap = node.tryPost(SYNC, deviceToken, "{'actions': [{'sequence': 5}]}");
    gap.assertProblem(409, "sequenceGap");
    assertThat(gap.getText("/acknowledgedThrough")).isEqualTo("3");
    node.tryPost(SYNC, deviceToken, "{'actions': [{'sequence': 3, 'kind': 7}]}")
        .assertProblem(409, "sequenceReused");

    assertThat(
            node.get(MEMBER + "/packages/" + payload.get("packageId").asText(), ADMIN)
                .getText("/payload"))
        .isEqualTo(text);
    return payload;
  }

  private void checkReads() {
    assertThat(node.get(MEMBER + "/edits", ADMIN).listTexts("/edits", "actor"))
        .containsOnly("root");
    assertThat(node.get(MEMBER + "/packages", ADMIN).listTexts("/packages", "deviceId"))
        .containsOnly("contract");
    assertThat(node.get(MEMBER + "/versions", ADMIN).listTexts("/versions", "ruleId"))
        .containsExactly("metformin-renal");
    assertThat(node.get("/v1/devices?prefix=contr", ADMIN).listTexts("/devices", "deviceId"))
        .containsExactly("contract");
    Response firstPage = node.get(MEMBER + "/facts?history=true&limit=2", ADMIN);
    patient.reportEgfr(3, 41);
    Response lastPage = node.get(firstPage.getText("/next"), ADMIN);
    assertThat(lastPage.json().get("facts")).hasSize(1);
    assertThat(lastPage.json().has("next")).isFalse();
    String before = firstPage.getText("/asOf");
    assertThat(lastPage.getText("/asOf")).isEqualTo(before);

    assertThat(node.get(MEMBER + "/facts?validAt=2000-01-01T00:00:00Z", ADMIN).json().get("facts"))
        .isEmpty();
    assertThat(
            node.get("/v1/sources/contract-lab/patients/contract/facts", ADMIN)
                .listTexts("/facts", "value"))
        .containsExactly("41");
    assertThat(
            node.get(MEMBER + "/recommendations?asOf=" + before, ADMIN)
                .listTexts("/recommendations", "version"))
        .containsExactly("2");
    assertThat(
            node.get(
                    MEMBER + "/recommendations/contract:metformin-renal/versions?asOf=" + before,
                    ADMIN)
                .listTexts("/versions", "severity"))
        .containsExactly("critical", "warning");
    assertThat(
            node.get(MEMBER + "/changes?from=" + before, ADMIN).listTexts("/factsRemoved", "value"))
        .containsExactly("40");
    assertThat(node.get(MEMBER + "/actions", ADMIN).listTexts("/actions", "sequence"))
        .containsExactly("1", "2");
    assertThat(node.get("/v1/members?prefix=contr", ADMIN).listTexts("/members", "memberId"))
        .containsExactly("contract");
    assertThat(node.get(MEMBER, ADMIN).listTexts("/visits", "clinicianId"))
        .containsExactly("contract");
    assertThat(node.get("/v1/sources/contract-clinic", ADMIN).getText("/maxLag"))
        .isEqualTo("PT48H");
    assertThat(node.get("/v1/audit?memberId=contract", ADMIN).listTexts("/records", "operation"))
        .contains("readFacts");

    node.send("GET", MEMBER + "/facts?asOf=2999-01-01T00:00:00+00:00", ADMIN, null)
        .assertProblem(400, "futureSystemTime");
    for (String query :
        List.of(
            "asOf=today",
            "as_of=2020-01-01T00:00:00Z",
            "asOf=1969-01-01T00:00:00Z",
            "limit=0",
            "limit=10001",
            "cursor=x",
            "history=yes")) {
      node.send("GET", MEMBER + "/facts?" + query, ADMIN, null)
          .assertProblem(400, "invalidRequest");
    }
  }

  private void checkReviews() {
    JsonNode count = node.get("/v1/reviews/count", ADMIN).json();
    int listedCount = 0;
    for (String path = "/v1/reviews"; path != null; ) {
      JsonNode page = node.get(path, ADMIN).json();
      listedCount += page.required("items").size();
      path = page.path("next").textValue();
    }
    assertThat(count.required("openCount").asInt()).isPositive().isEqualTo(listedCount);
    String reviewId = node.get("/v1/reviews?memberId=contract", ADMIN).getText("/items/0/reviewId");
    node.post(
        "/v1/reviews/" + reviewId + "/resolution", ADMIN, "{'note': 'Called the prescriber'}");
    assertThat(node.get("/v1/reviews?memberId=contract", ADMIN).listTexts("/items", "reviewId"))
        .doesNotContain(reviewId);
    assertThat(
            node.get("/v1/reviews?memberId=contract&status=all", ADMIN)
                .getText("/items/0/resolution/note"))
        .isEqualTo("Called the prescriber");
  }

  private void checkIdentity(JsonNode payload) {
    String identifiers = "'identifiers': [{'sourceId': 'contract-lab', 'patientId': 'contract'}]";
    String split =
        "{'changeId': 'contract', 'memberId': 'contract', 'intoMemberId': 'other', 'reason': 'Twins', %s}"
            .formatted(identifiers);
    assertThat(node.post("/v1/identity/splits/preview", ADMIN, split).json().get("facts"))
        .hasSize(3);
    node.post("/v1/identity/splits", ADMIN, split);
    assertThat(
            node.post("/v1/identity/lookups", ADMIN, "{" + identifiers + "}")
                .getText("/links/0/memberId"))
        .isEqualTo("other");

    String held =
        "{'held': [{'memberId': 'contract', 'packageId': %s}], 'actions': [%s]}"
            .formatted(payload.get("packageId"), patient.formatAcceptance(4, payload));
    Response reply = node.post(SYNC, deviceToken, held);
    assertThat(reply.getText("/recalls/0/reason")).isEqualTo("identityChanged");
    assertThat(reply.getText("/results/0/replacement/identityVersion")).isEqualTo("2");
    assertThat(
            node.get("/v1/identity/changes/contract/trace", ADMIN)
                .getText("/packages/0/recalledAt"))
        .isEqualTo(reply.getText("/systemTime"));

    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'undo', 'fromMemberId': 'other', 'intoMemberId': 'contract', 'reason': 'Not twins'}");
    assertThat(node.get("/v1/identity/changes", ADMIN).listTexts("/changes", "kind"))
        .contains("split", "merge");
  }

  private void checkQuarantine() {
    String source = "/v1/sources/contract-lab";
    node.post(
        source + "/observations",
        patient.labToken,
        "{'observations': [], 'quarantine': [{'quarantineId': 'q1', 'file': 'a.csv', 'line': 7, 'cause': 'No date', 'format': 'csv', 'content': 'x,,'}]}");
    assertThat(node.get(source + "/quarantine", patient.labToken).listTexts("/items", "content"))
        .containsExactly("x,,");
    assertThat(
            node.get(source + "/quarantine/q1/readings", patient.labToken)
                .listTexts("/readings", "readingId"))
        .isEmpty();
    assertThat(
            node.get(source + "/quarantined-facts", patient.labToken)
                .listTexts("/facts", "recordId"))
        .isEmpty();
    node.post(
        source + "/observations",
        patient.labToken,
        "{'observations': [], 'archive': [{'messageId': 'm1', 'content': 'y'}]}");
    assertThat(
            node.get(source + "/archived-messages", patient.labToken)
                .listTexts("/messages", "content"))
        .containsExactly("y");
    node.post(source + "/listener-sessions", patient.labToken, "{'sessionId': 's'}");
    assertThat(node.get(source, ADMIN).listTexts("/listenerSessions", "sessionId"))
        .containsExactly("s");
    node.post(source + "/listener-sessions", patient.labToken, "{'sessionId': 's', 'ended': true}");
    node.post(
        source + "/dependencies",
        patient.labToken,
        "{'dependencies': [{'recordId': 'r', 'targetId': 't', 'targetVersion': '1', 'content': 'z'}]}");
    assertThat(
            node.post(
                    source + "/dependencies/lookups",
                    patient.labToken,
                    "{'targets': [{'targetId': 't', 'targetVersion': '2'}]}")
                .listTexts("/dependencies", "content"))
        .containsExactly("z");
    node.post(source + "/quarantine/q1/resolution", ADMIN, "{'reason': 'A test row'}");
    assertThat(node.get(source, patient.labToken).getText("/quarantinedCount")).isEqualTo("0");
  }

  private void checkProbableMatch() {
    String person = "'name': 'Rosa Okafor', 'birthDate': '1941-11-23', 'sex': 'female'";
    String enrolment = "{'members': [{'memberId': 'rosa', " + person + ", 'identifiers': [%s]}]}";
    String identifier = "'sourceId': 'contract-lab', 'patientId': 'namesake'";
    node.post("/v1/members", ADMIN, enrolment.formatted(""));
    node.post(
        "/v1/sources/contract-lab/observations",
        patient.labToken,
        "{'observations': [{'patientId': 'namesake', 'patient': {"
            + person
            + "}, 'recordId': 'unlinked', 'revision': 1, 'type': 'lab', 'system': 'http://loinc.org', 'code': '2951-2', 'validFrom': '2026'}]}");
    String advice = "/v1/members/rosa/recommendations";
    assertThat(node.get(advice, ADMIN).getText("/cannotAssess/0/records/0/reason"))
        .isEqualTo("unlinkedPatient");
    assertThat(node.get("/v1/members?name=okafor%20ro", ADMIN).listTexts("/members", "memberId"))
        .containsExactly("rosa");
    // The list does not wait for a matcher that is 2 s behind.
    Response candidates =
        new Polling(Duration.ofMillis(50), Duration.ofMinutes(1))
            .waitForValue(
                "the matcher has graded the patient",
                () ->
                    node.get("/v1/identity/candidates?sourceId=contract-lab&grade=probable", ADMIN),
                page -> page.json().required("candidates").has(0));
    assertThat(candidates.getText("/candidates/0/patient/patientId")).isEqualTo("namesake");
    assertThat(node.get("/v1/identity/counts", ADMIN).listTexts("/sources", "probableCount"))
        .contains("1");
    assertThat(
            node.get(
                    "/v1/identity/preview?memberId=rosa&sourceId=contract-lab&patientId=namesake",
                    ADMIN)
                .getText("/factCount"))
        .isEqualTo("1");
    node.post(
        "/v1/identity/distinctions",
        ADMIN,
        "{'memberId': 'rosa', " + identifier + ", 'reason': 'Another address'}");
    assertThat(node.get(advice, ADMIN).json().toString()).doesNotContain("unlinkedPatient");
    String links = "{'links': [{'memberId': 'rosa', " + identifier + "}], 'reason': 'She moved'";
    assertThat(node.post("/v1/identity/links", ADMIN, links + "}").getText("/links/0/status"))
        .isEqualTo("refused");
    assertThat(
            node.post("/v1/identity/links", ADMIN, links + ", 'confirm': true}")
                .getText("/links/0/status"))
        .isEqualTo("linked");

    String number = "'socialSecurityNumber': '521-48-7730'";
    node.post(
        "/v1/sources/contract-lab/patients",
        patient.labToken,
        "{'patients': [{'patientId': 'numbered', " + person + ", " + number + "}]}");
    node.post("/v1/members", ADMIN, "{'members': [{'memberId': 'rosa', " + number + "}]}");
    // An enrolment does not wait for a matcher that is 2 s behind.
    new Polling(Duration.ofMillis(50), Duration.ofMinutes(1))
        .waitUntil(
            "the matcher has linked the patient by socialSecurityNumber",
            () ->
                node.get("/v1/members/rosa/edits", ADMIN)
                    .json()
                    .at("/edits/0/linked/0/matchedBy")
                    .asText()
                    .equals("socialSecurityNumber"));
  }

  private void checkPatients() {
    String source = "/v1/sources/contract-lab";
    assertThat(node.get(source + "/token", ADMIN).getText("/token")).isEqualTo(patient.labToken);
    node.get("/v1/fingerprint", patient.labToken);
    node.post(
        source + "/observations",
        patient.labToken,
        "{'observations': [{'patientId': 'duplicate', 'recordId': 'waiting', 'revision': 1, 'type': 'lab', 'system': 'http://loinc.org', 'code': '2951-2', 'validFrom': '2026'}]}");
    assertThat(
            node.get(source + "/unlinked-patients", patient.labToken)
                .listTexts("/patients", "patientId"))
        .containsExactly("duplicate");
    checkProbableMatch();
    String statements =
        "{'enroll': true, 'patients': [{'patientId': 'contract', 'medicareNumber': '1EG4-TE5-MK73'}, {'patientId': 'duplicate', 'medicareNumber': '1eg4te5mk73'}, {'patientId': 'contract', 'birthDate': '1990'}]}";
    node.tryPost(source + "/patients", patient.labToken, statements)
        .assertProblem(403, "forbidden");
    node.tryPost(source + "/patients", patient.labToken, statements.replace("enroll", "confirm"))
        .assertProblem(403, "forbidden");
    assertThat(node.post(source + "/patients", ADMIN, statements).listTexts("/patients", "status"))
        .containsExactly("linked", "enrolled", "contradicted");
    assertThat(
            node.get("/v1/identity/duplicates", ADMIN)
                .listTexts("/duplicates/0/members", "memberId"))
        .containsExactly("contract", "duplicate");

    assertThat(node.get(source + "/unlinked-patients", ADMIN).json().get("patients")).isEmpty();
    node.post(
        source + "/identity-events",
        patient.labToken,
        "{'kind': 'merge', 'patientId': 'contract', 'otherPatientId': 'duplicate', 'occurredAt': '2026-03-05T00:00:00Z'}");
    assertThat(
            node.get(source + "/patients/contract/merged-ids", patient.labToken)
                .getText("/patientIds/0"))
        .isEqualTo("duplicate");
    assertThat(node.get("/v1/identity/duplicates", ADMIN).json().get("duplicates")).isEmpty();
    assertThat(
            node.get(
                    source + "/patients/duplicate/latest-revision?recordId=waiting",
                    patient.labToken)
                .getText("/record/revision"))
        .isEqualTo("1");
    node.post(
        source + "/patients",
        patient.labToken,
        "{'patients': [{'patientId': 'updated', 'purpose': 'update', 'version': 2}]}");
    assertThat(
            node.get(source + "/patients/updated/latest-update", patient.labToken)
                .getText("/update/hasVersion"))
        .isEqualTo("true");
    node.post(
        source + "/observations",
        patient.labToken,
        "{'observations': [{'patientId': 'updated', 'recordId': 'visit', 'revision': 0, 'status': 'retracted', 'event': {'kind': 'visit', 'action': 'cancel'}, 'clock': {'second': 1}}]}");
    assertThat(
            node.get(source + "/patients/updated/sent-rows?recordId=visit", ADMIN)
                .getText("/rows/0/action"))
        .isEqualTo("cancel");
  }

  private void checkRules() {
    String bundle = node.get("/v1/rules", ADMIN).getText("/bundle");
    String changed =
        bundle
            .replaceFirst("(id: metformin-renal\\s+version:) 2", "$1 3")
            .replace("last.below(45.0)", "last.below(35.0)");
    assertThat(
            node.send("POST", "/v1/rules/validate", ADMIN, changed).getText("/rules/0/ruleVersion"))
        .isEqualTo("3");
    assertThat(
            node.send("POST", "/v1/rules/preview", ADMIN, changed)
                .listTexts("/changes", "memberId"))
        .contains("contract");
    node.send("POST", "/v1/rules/activate", ADMIN, "rules: [").assertProblem(400, "invalidRules");
    assertThat(node.send("POST", "/v1/rules/activate", ADMIN, bundle).status()).isEqualTo(200);
    assertThat(node.get("/v1/rules/bundled", ADMIN).getText("/bundle")).isEqualTo(bundle);
    node.post("/v1/rules/upgrade", ADMIN, "{}");
  }

  private void checkTerminology() {
    assertThat(node.get("/v1/terminology", ADMIN).getText("/release")).startsWith("RxNorm");
    var unknown = new TestPatient(node, "unknown");
    String source = "/v1/sources/unknown-lab";
    node.post(
        source + "/observations",
        unknown.labToken,
        """
        {'observations': [{'patientId': 'unknown', 'recordId': 'local', 'revision': 1, 'type': 'lab',
           'system': 'L', 'code': 'GFR', 'value': 9, 'validFrom': '%s',
           'otherCodings': [{'system': 'M', 'code': '7'}]}],
         'quarantine': [{'quarantineId': 'q', 'cause': 'No date', 'patientIds': ['unknown'], 'types': ['lab']}]}
        """
            .formatted(node.getSystemTime()));
    String token = node.putDevice("unknown", "unknown");
    JsonNode payload =
        TestNode.parseJson(
            node.post("/v1/devices/unknown/sync", token, "{}").getText("/packages/0/payload"));
    node.openApi.validateValue("PackagePayload", payload);
    assertThat(payload.at("/cannotAssess/0/records").findValuesAsText("reason"))
        .containsExactly("quarantined", "unclassifiedCode");
    assertThat(
            node.get(source + "/unclassified-codes", unknown.labToken).listTexts("/codes", "code"))
        .containsExactly("GFR");
    node.send(
        "PUT",
        source + "/code-map",
        ADMIN,
        "{\"mappings\": [{\"system\": \"L\", \"code\": \"GFR\", \"ignore\": true}]}");
    assertThat(node.get(source + "/code-map", ADMIN).getText("/mappings/0/ignore"))
        .isEqualTo("true");
  }

  private void checkAdministration() {
    String otherToken = node.putDevice("covering", "covering");
    node.post(
        "/v1/devices/covering/access",
        otherToken,
        "{'memberId': 'contract', 'reason': 'Urgent call'}");
    Response download = node.post("/v1/devices/covering/sync", otherToken, "{}");
    assertThat(download.json().get("packages")).hasSize(1);
    String packageId =
        TestNode.parseJson(download.getText("/packages/0/payload")).get("packageId").asText();
    assertThat(
            node.get("/v1/members/contract/packages/" + packageId + "/renewal", ADMIN)
                .json()
                .has("payload"))
        .isFalse();
    assertThat(
            node.post(
                    "/v1/devices/covering/news",
                    otherToken,
                    "{'after': '%s', 'waitSeconds': 1}".formatted(download.getText("/systemTime")))
                .getText("/news"))
        .isEqualTo("false");
    node.send("PUT", "/v1/clinicians/covering/access-limit", ADMIN, "{\"maxCount\": 250}");
    assertThat(node.get("/v1/clinicians/covering/access-limit", ADMIN).getText("/maxCount"))
        .isEqualTo("250");
    node.post(
        "/v1/devices/covering/read-notices",
        otherToken,
        "{'notices': [{'deviceId': 'covering', 'sequence': 1, 'systemTime': '2027-01-01T00:00:00Z'}]}");
    String grant =
        node.post("/v1/devices/covering/storage-key", otherToken, "")
            .json()
            .get("relayGrant")
            .asText();
    node.post(
        "/v1/devices/covering/relay",
        otherToken,
        "{'originDeviceId': 'covering', 'relayGrant': '"
            + grant
            + "', 'actions': [{'sequence': 1, 'clinicianId': 'covering'}]}");
    node.get("/v1/oidc", null);
    node.get("/v1/users", ADMIN);
    node.get("/v1/devices/covering", ADMIN);
    node.get("/v1/visits?clinicianId=contract", ADMIN);
    node.get("/v1/sealing-key", null);
    node.post(
        "/v1/sealed-actions",
        null,
        "{'uploadGrant': '%s', 'actions': []}"
            .formatted(
                node.post("/v1/devices/covering/storage-key", otherToken, "")
                    .getText("/uploadGrant")));
    String linked = node.putUser("linked-user", "auditor");
    String code =
        node.post("/v1/sign-in-codes", ADMIN, "{'kind': 'user', 'id': 'linked-user'}")
            .getText("/code");
    node.post("/v1/sign-in-codes/redemptions", null, "{'code': '%s'}".formatted(code));
    node.get("/v1/session", linked);
    node.post("/v1/session/revocation", linked, "{}");
    node.putUser("former-user", "auditor");
    node.post("/v1/credentials/revocations", ADMIN, "{'kind': 'user', 'id': 'former-user'}");

    node.post("/v1/admin/restore/confirmation", ADMIN, "");

    String nextKeyId = node.get("/.well-known/jwks.json", null).getText("/keys/1/kid");
    node.post("/v1/admin/signing-keys", ADMIN, "{'generation': 1, 'revokeBefore': 1}");
    String header = node.post(SYNC, deviceToken, "{}").getText("/packages/0/protected");
    assertThat(new String(Base64.getUrlDecoder().decode(header), UTF_8)).contains(nextKeyId);
    assertThat(node.get("/.well-known/jwks.json", null).listTexts("/keys", "kid"))
        .hasSize(2)
        .startsWith(nextKeyId);

    Instant before = Instant.parse(node.getSystemTime());
    assertThat(
            Instant.parse(
                node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT1H'}").getText("/systemTime")))
        .isAfter(before.plus(Duration.ofHours(1)));
    node.post("/v1/admin/compact", ADMIN, "");
    node.post("/v1/admin/growth", ADMIN, "");
    assertThat(node.get("/v1/status", ADMIN).getText("/leaderId")).isEqualTo("n1");
    node.get("/health", null);
    assertThat(node.send("HEAD", "/metrics", null, null).status()).isEqualTo(200);
    assertThat(node.get("/sync.proto", null).http().body()).contains("message SyncReply");
    assertThat(node.get("/openapi.yaml", null).http().body()).startsWith("openapi: 3.1");
    assertThat(node.get("/metrics", null).http().body())
        .contains("route=\"/v1/members/{memberId}/facts\"")
        .contains(
            "cireda_source_behind{source=\"contract-lab\"} 0",
            "cireda_source_quarantined_items{source=\"contract-lab\"} 0")
        .containsPattern(
            "cireda_source_watermark_age_seconds.source=\"contract-lab\". 3[6-9]\\d\\d\\.")
        .doesNotContainPattern("contract(?!-)");
  }
}
