package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.testing.KnownIssue;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestNode.Resolver.class)
class CdsHooksTest {
  private static final String SERVICE = "/cds-services/cireda-recommendations";

  private final TestNode node;

  CdsHooksTest(TestNode node) {
    this.node = node;
  }

  @Test
  void discoveredServiceShowsEscapedEvidenceAndMissingData() {
    new TestPatient(node, "viewed");
    node.post("/v1/devices/viewed/sync", node.putDevice("viewed", "viewed"), "{}");
    String serviceId = node.get("/cds-services", null).getText("/services/0/id");

    Response reply = node.post("/cds-services/" + serviceId, ADMIN, formatCall("viewed"));
    assertThat(reply.listTexts("/cards", "indicator")).containsExactly("critical", "warning");
    assertThat(reply.getText("/cards/0/summary")).startsWith("[Stale] Metformin");
    assertThat(reply.getText("/cards/0/detail"))
        .contains("\\[metformin\\]\\(https", "no pharmacy source");
    assertThat(reply.listTexts("/cards", "uuid")).containsOnly("");
    assertThat(reply.http().body()).doesNotContain("null", "[]", "{}", "\"\"");
  }

  @Test
  void aCardShowsTheRecordThatKeepsARuleFromBeingAssessed() {
    TestPatient patient = new TestPatient(node, "uncoded");
    node.post(
        "/v1/sources/uncoded-lab/observations",
        patient.labToken,
        "{'observations': [{'patientId': 'uncoded', 'recordId': 'drug', 'revision': 1, 'type': 'medicationOrder', 'system': 'urn:local', 'code': 'mystery', 'validFrom': '%s'}, {'patientId': 'uncoded', 'recordId': 'k', 'revision': 1, 'type': 'lab', 'system': 'http://loinc.org', 'code': '2823-3', 'value': 6.5, 'unit': 'mmol/L', 'validFrom': '%1$s'}]}"
            .formatted(node.getSystemTime()));
    node.post("/v1/devices/uncoded/sync", node.putDevice("uncoded", "uncoded"), "{}");
    assertThat(
            node.post(SERVICE, ADMIN, formatCall("uncoded"))
                .listTexts("/cards", "detail")
                .getLast())
        .contains("Unknown code", "mystery");
  }

  @Test
  void evidenceShowsQualifiersSupplyAndEnd() {
    TestPatient patient = new TestPatient(node, "qualified");
    node.post(
        "/v1/sources/qualified-lab/observations",
        patient.labToken,
        "{'observations': [{'patientId': 'qualified', 'recordId': 'fill', 'revision': 1, 'type': 'medicationDispense', 'system': 'http://www.nlm.nih.gov/research/umls/rxnorm', 'code': '860975', 'daysSupply': 30, 'qualifiers': ['partial', 'mailed'], 'validFrom': '%s', 'validTo': '2099-02'}]}"
            .formatted(node.getSystemTime()));
    node.post("/v1/devices/qualified/sync", node.putDevice("qualified", "qualified"), "{}");
    assertThat(
            node.post(SERVICE, ADMIN, formatCall("qualified"))
                .getText("/cards/0/detail")
                .replace("\\", ""))
        .contains("(partial, mailed)", "for 30 days", " to 2099-02)");
  }

  @Test
  void aDevicesCardCountsTheEvidenceThatItOmits() {
    TestPatient patient = new TestPatient(node, "counted");
    String time = node.getSystemTime();
    node.post(
        "/v1/sources/counted-lab/observations",
        patient.labToken,
        IntStream.range(0, 2000)
            .mapToObj(index ->
                "{'patientId': 'counted', 'recordId': 'result-%d', 'revision': 1, 'type': 'lab', 'system': 'http://loinc.org', 'code': '33914-3', 'value': 20, 'unit': 'mL/min/{1.73_m2}', 'validFrom': '%s'}"
                    .formatted(index, time))
            .collect(Collectors.joining(",", "{'observations': [", "]}")));

    assertThat(
            node.post(SERVICE, node.putDevice("cds-counted", "counted"), formatCall("counted"))
                .getText("/cards/0/detail"))
        .contains("and 1981 more");
  }

  @Test
  void callRecordsOnlyThePackageThatItShows() {
    new TestPatient(node, "opened");
    new TestPatient(node, "unopened");
    String token = node.putDevice("cds-opened", "unopened");
    node.post("/v1/devices/cds-opened/access", token, "{'memberId': 'opened', 'reason': 'Urgent'}");

    node.post(SERVICE, token, formatCall("opened"));

    assertThat(node.get("/v1/members/opened/packages", ADMIN).json().required("packages"))
        .hasSize(1);
    assertThat(node.get("/v1/members/unopened/packages", ADMIN).json().required("packages"))
        .isEmpty();
  }

  @Test
  void aCardThatTakesFeedbackOffersOverrideReasons() {
    new TestPatient(node, "offered");
    Response reply =
        node.post(SERVICE, node.putDevice("cds-offered", "offered"), formatCall("offered"));

    assertThat(reply.listTexts("/cards/0/overrideReasons", "display"))
        .contains("The prescriber is aware", "Another reason");
  }

  @Test
  void repeatedFeedbackIsSavedOnce() {
    new TestPatient(node, "overridden");
    String token = node.putDevice("cds-overridden", "overridden");
    String feedback =
        formatFeedback(
            node.post(SERVICE, token, formatCall("overridden")),
            "'outcome': 'overridden', 'overrideReason': {'reason': {'system': 'urn:reasons', 'code': 'known'}, 'userComment': 'Dose reduced'}");
    Stream.generate(() ->
            CompletableFuture.runAsync(
                () -> node.post(SERVICE + "/feedback", token, feedback),
                Thread::startVirtualThread))
        .limit(4)
        .toList()
        .forEach(CompletableFuture::join);
    node.post(SERVICE + "/feedback", token, feedback);

    Response actions = node.get("/v1/members/overridden/actions", ADMIN);
    assertThat(actions.listTexts("/actions", "outcome")).containsExactly("applied");
    assertThat(actions.json().at("/actions/0").toString())
        .contains("dismiss", "urn:reasons|known", "Dose reduced");
    assertThat(node.post(SERVICE, token, formatCall("overridden")).listTexts("/cards", "indicator"))
        .doesNotContain("critical");
  }

  /** A restore can lose the member of a card that the EHR still shows. */
  @Test
  void feedbackOnAnUnknownMemberDoesNotRefuseTheOtherItems() {
    new TestPatient(node, "retained");
    String token = node.putDevice("cds-retained", "retained");
    String card = node.post(SERVICE, token, formatCall("retained")).getText("/cards/0/uuid");
    String lostCard =
        Base64.getUrlEncoder()
            .encodeToString(
                ("lost-" + new String(Base64.getUrlDecoder().decode(card), UTF_8)).getBytes(UTF_8));
    String item =
        "{'card': '%s', 'outcomeTimestamp': '2027-01-06T15:04:00Z', 'outcome': 'accepted'}";
    String feedback =
        "{'feedback': [" + item.formatted(lostCard) + ", " + item.formatted(card) + "]}";

    assertThat(node.post(SERVICE + "/feedback", token, feedback).listTexts("/results", "outcome"))
        .containsExactly("rejected", "applied");
    assertThat(node.post(SERVICE + "/feedback", token, feedback).listTexts("/results", "outcome"))
        .containsExactly("rejected", "applied");
    assertThat(node.post(SERVICE + "/feedback", token, feedback).listTexts("/results", "sequence"))
        .containsExactly("1", "2");
  }

  @Test
  void feedbackOnSupersededCardConflicts() {
    TestPatient patient = new TestPatient(node, "superseded");
    String token = node.putDevice("cds-superseded", "superseded");
    Response cards = node.post(SERVICE, token, formatCall("superseded"));
    patient.reportEgfr(2, 40);
    String feedback =
        formatFeedback(
            cards,
            "'outcome': 'accepted', 'acceptedSuggestions': [{'id': '%s'}]"
                .formatted(cards.getText("/cards/0/suggestions/0/uuid")));
    assertThat(node.post(SERVICE + "/feedback", token, feedback).getText("/results/0/reason"))
        .isEqualTo("superseded");
  }

  @Test
  void refusesRatherThanReturningNoCards() {
    new TestPatient(node, "unvisited");
    node.tryPost(SERVICE, ADMIN, formatCall("unknown")).assertProblem(412, "patientUnavailable");
    node.tryPost(SERVICE, node.putDevice("cds-unassigned", "unassigned"), formatCall("unvisited"))
        .assertProblem(412, "patientUnavailable");
    node.tryPost(SERVICE, node.putDevice("tablet", "unvisited"), formatCall("unvisited"))
        .assertProblem(403, "forbidden");
    node.tryPost(SERVICE, ADMIN, formatCall("unvisited").replace("patient-view", "order-sign"))
        .assertProblem(400, "invalidRequest");
  }

  @Test
  void aPatientIdOfTheCallerIsNeverTakenForAnotherMembersId() {
    new TestPatient(node, "k13");
    node.putSource("ehr", "clinic");
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': 'intended', 'name': 'Al Roe', 'birthDate': '1985-03-04', 'sex': 'male', 'identifiers': [{'sourceId': 'ehr', 'patientId': 'k13'}]}]}");
    String call = formatCall("k13");
    String described =
        call.replace(
            "'context'",
            "'prefetch': {'patient': {'birthDate': '1985-03-04', 'gender': 'male'}}, 'context'");

    assertThat(node.post("/cds/ehr" + SERVICE, ADMIN, call).getText("/cards/0/detail"))
        .startsWith("For Al Roe");
    assertThat(node.post(SERVICE, ADMIN, described).getText("/cards/0/detail"))
        .startsWith("For Al Roe");
    node.tryPost(SERVICE, ADMIN, call).assertProblem(412, "patientUnavailable");
    node.tryPost("/cds/k13-lab" + SERVICE, ADMIN, described)
        .assertProblem(412, "patientUnavailable");
  }

  @ParameterizedTest
  @ValueSource(strings = {"guesser", "cds-guesser"})
  void deviceLearnsNothingAboutAMemberOutsideItsCaseload(String deviceId) {
    String memberId = new TestPatient(node, "target-of-" + deviceId).memberId;
    String token = node.putDevice(deviceId, deviceId);
    String unknownReply = node.tryPost(SERVICE, token, formatCall("nobody")).http().body();
    assertThat(List.of("{'birthDate': '1948'}", "{'birthDate': '1949'}", "{'gender': 'male'}"))
        .map(patient -> node.tryPost(SERVICE, token, formatCall(memberId, patient)).http().body())
        .containsOnly(unknownReply);
  }

  @Test
  void deviceCannotProbeAMemberThatSharesAnIdWithOneInItsCaseload() {
    new TestPatient(node, "shared");
    node.putSource("other-ehr", "clinic");
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': 'outside', 'name': 'Bo Poe', 'birthDate': '1948-07-01', 'sex': 'male', 'identifiers': [{'sourceId': 'other-ehr', 'patientId': 'shared'}]}]}");
    String token = node.putDevice("cds-shared", "shared");

    for (String patient :
        List.of("{'birthDate': '1948'}", "{'birthDate': '1948-03'}", "{'gender': 'female'}")) {
      node.tryPost(SERVICE, token, formatCall("shared", patient))
          .assertProblem(412, "patientUnavailable");
    }
    node.post(SERVICE, token, formatCall("shared", "{'birthDate': '1948-03-05'}"));
    node.post("/cds/shared-lab" + SERVICE, token, formatCall("shared"));
  }

  @Test
  @KnownIssue(value = "G6", failure = "the cards after another member got the id")
  void deviceCannotTellThatAnotherMemberHasItsPatientId() {
    new TestPatient(node, "g6");
    node.putSource("g6-ehr", "clinic");
    String token = node.putDevice("cds-g6", "g6");
    String call = formatCall("g6", "{'birthDate': '1948-03-05'}");
    List<String> summaries = node.post(SERVICE, token, call).listTexts("/cards", "summary");
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': 'g6-outside', 'name': 'Bo Poe', 'birthDate': '1960-01-01', 'sex': 'male', 'identifiers': [{'sourceId': 'g6-ehr', 'patientId': 'g6'}]}]}");

    assertThat(node.post(SERVICE, token, call).listTexts("/cards", "summary"))
        .as("the cards after another member got the id")
        .isEqualTo(summaries);
  }

  @Test
  void comparesAPatientThatIsPrefetchedInABundle() {
    new TestPatient(node, "bundled");
    String entry = "{'resource': {'resourceType': 'Patient', 'birthDate': '%s'}}";
    String call =
        formatCall(
            "bundled",
            "{'resourceType': 'Bundle', 'entry': [{'resource': {'resourceType': 'Practitioner', 'gender': 'male'}}, %s]}");
    node.post(SERVICE, ADMIN, call.formatted(entry.formatted("1948-03-05")));
    for (String entries :
        List.of(
            entry.formatted("1961-09-17"),
            entry.formatted("1948-03-05") + ", " + entry.formatted("1961-09-17"))) {
      node.tryPost(SERVICE, ADMIN, call.formatted(entries))
          .assertProblem(412, "patientUnavailable");
    }
  }

  static String formatCall(String patientId, String patient) {
    return formatCall(patientId)
        .replace("'context'", "'prefetch': {'patient': " + patient + "}, 'context'");
  }

  private static String formatCall(String patientId) {
    return "{'hook': 'patient-view', 'hookInstance': '%s', 'context': {'userId': 'Practitioner/1', 'patientId': '%s'}}"
        .formatted(UUID.randomUUID(), patientId);
  }

  private static String formatFeedback(Response cards, String outcome) {
    return "{'feedback': [{'card': '%s', 'outcomeTimestamp': '2027-01-06T15:04:00Z', %s}]}"
        .formatted(cards.getText("/cards/0/uuid"), outcome);
  }
}
