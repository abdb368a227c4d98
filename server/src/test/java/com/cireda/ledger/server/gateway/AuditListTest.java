package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The order and filters of the lists that an auditor or a steward reads. */
@ExtendWith(TestNode.Resolver.class)
class AuditListTest {
  private final TestNode node;

  AuditListTest(TestNode node) {
    this.node = node;
  }

  @Test
  void auditTrailIsListedNewestFirstWithinATimeRange() {
    String token = node.putUser("ordered", "auditor");
    // The members are unknown, but their reads are audited in each partition.
    for (int index = 0; index < 120; index++) {
      node.send("GET", "/v1/members/ordered-" + index, token, null);
    }
    String uri = "/v1/audit?actor=user:ordered&limit=7";
    List<String> times = listTimes(uri, "/records");
    assertThat(times).hasSize(120).isSorted();

    assertThat(listTimes(uri + "&order=newestFirst", "/records")).isEqualTo(times.reversed());
    String range = uri + "&since=" + times.get(10) + "&until=" + times.get(99);
    assertThat(listTimes(range, "/records")).isEqualTo(times.subList(10, 100));
    assertThat(listTimes(range + "&order=newestFirst", "/records"))
        .isEqualTo(times.subList(10, 100).reversed());
    assertThat(listTimes(uri + "&since=2999-01-01T00:00:00Z", "/records")).isEmpty();
    node.send("GET", "/v1/members?order=newestFirst", ADMIN, null)
        .assertProblem(400, "invalidRequest");
  }

  @Test
  void packagesAreListedNewestFirstAndByClinician() {
    var patient = new TestPatient(node, "repackaged");
    String token = node.putDevice("repackaged", "repackaged");
    for (int revision = 2; revision < 5; revision++) {
      patient.reportEgfr(revision, 20 + revision);
      node.post("/v1/devices/repackaged/sync", token, "{}");
    }
    String uri = "/v1/members/repackaged/packages?limit=2";
    List<String> times = listTimes(uri, "/packages");
    assertThat(times).hasSize(3).isSorted();

    assertThat(
            listTimes(
                uri + "&order=newestFirst&clinicianId=repackaged&until=" + times.get(1),
                "/packages"))
        .containsExactly(times.get(1), times.get(0));
    assertThat(listTimes(uri + "&clinicianId=other", "/packages")).isEmpty();
  }

  @Test
  void editsNameTheirActorAndWhereIdentifiersWent() {
    var patient = new TestPatient(node, "edited");
    node.post(
        "/v1/sources/edited-lab/patients",
        patient.labToken,
        "{'patients': [{'patientId': 'edited', 'birthDate': '1948-03-05', 'deceasedAt': '2020-01-01'}]}");
    node.post(
        "/v1/identity/splits",
        node.putUser("editor", "steward"),
        """
        {'changeId': 'edited', 'memberId': 'edited', 'intoMemberId': 'edited-b', 'reason': 'x',
         'identifiers': [{'sourceId': 'edited-lab', 'patientId': 'edited'}]}
        """);

    Response edits = node.get("/v1/members/edited/edits", ADMIN);
    assertThat(edits.listTexts("/edits", "actor"))
        .containsExactly("user:editor", "source:edited-lab", "root");
    assertThat(edits.getText("/edits/0/changeId")).isEqualTo("edited");
    assertThat(edits.getText("/edits/0/unlinked/0/otherMemberId")).isEqualTo("edited-b");
    assertThat(edits.getText("/edits/0/unlinked/0/stated/birthDate")).isEqualTo("1948-03-05");
    assertThat(
            node.get("/v1/members/edited-b/edits", ADMIN)
                .getText("/edits/0/linked/0/otherMemberId"))
        .isEqualTo("edited");
    assertThat(listTimes("/v1/members/edited/edits?limit=1", "/edits"))
        .isEqualTo(edits.listTexts("/edits", "systemTime"));
  }

  @Test
  void theRecordOfABatchNamesTheMemberOfEachPatientId() {
    var _ = new TestPatient(node, "batched");
    String member =
        "{'memberId': 'batched-%1$s', 'name': 'Ann %1$s', 'birthDate': '1950', 'sex': 'female', 'identifiers': [{'sourceId': 'batched-lab', 'patientId': 'number-%1$s'}]}";
    node.post(
        "/v1/members",
        node.putUser("batcher", "steward"),
        "{'members': [%s, %s]}".formatted(member.formatted("a"), member.formatted("b")));

    assertThat(listDetails("actor=user:batcher", "enrolMembers"))
        .singleElement(InstanceOfAssertFactories.STRING)
        .contains(
            "linked batched-lab/number-a to batched-a", "linked batched-lab/number-b to batched-b");
  }

  @Test
  void aMembersTrailHasOnlyItsOwnChangesOfABatch() {
    var _ = new TestPatient(node, "own");
    postBatch(
        "/v1/members",
        "{'members': [%s]}",
        "{'memberId': 'own-#', 'name': 'Ann Roe', 'birthDate': '1950', 'sex': 'female', 'identifiers': [{'sourceId': 'own-lab', 'patientId': 'number-#'}]}");
    postBatch(
        "/v1/identity/links",
        "{'links': [%s], 'reason': 'By phone'}",
        "{'memberId': 'own-#', 'sourceId': 'own-lab', 'patientId': 'second-#'}");
    postBatch(
        "/v1/sources/own-lab/patients",
        "{'patients': [%s], 'confirm': true}",
        "{'patientId': 'number-#', 'purpose': 'update', 'name': 'Ann Roe', 'birthDate': '1950-02-03', 'sex': 'female'}");
    String visit =
        "{'visitId': 'own-#', 'clinicianId': 'own-nurse', 'memberId': 'own-#', 'start': '2101-01-01T09:00:00Z', 'cancelled': %s}";
    postBatch("/v1/visits", "{'visits': [%s]}", visit.formatted(false));
    postBatch("/v1/visits", "{'visits': [%s]}", visit.formatted(true));

    String filter = "memberId=own-11";
    assertThat(listDetails(filter, "enrolMembers"))
        .containsExactly("among 12 members; enrolled; linked own-lab/number-11");
    assertThat(listDetails(filter, "linkPatients"))
        .containsExactly("12 patients: By phone; linked own-lab/second-11");
    assertThat(listDetails(filter, "confirmPatients"))
        .containsExactly("own-lab; changed birthDate");
    assertThat(listDetails(filter, "putVisits"))
        .containsExactly(
            "among 12 members; visit own-11 of own-nurse",
            "among 12 members; cancelled visit own-11 of own-nurse");
  }

  /** Sends 12 copies of {@code item}, with each one's index in place of its number signs. */
  private void postBatch(String path, String body, String item) {
    node.post(
        path,
        ADMIN,
        body.formatted(
            IntStream.range(0, 12)
                .mapToObj(index -> item.replace("#", Integer.toString(index)))
                .collect(Collectors.joining(", "))));
  }

  private List<String> listDetails(String filter, String operation) {
    return Streams.stream(node.get("/v1/audit?" + filter, ADMIN).json().path("records"))
        .filter(record -> record.path("operation").asText().equals(operation))
        .map(record -> record.path("detail").asText())
        .toList();
  }

  /** Returns the system times of the items of all pages. */
  private List<String> listTimes(String uri, String pointer) {
    var times = new ArrayList<String>();
    for (String next = uri; next != null; ) {
      Response page = node.get(next, ADMIN);
      times.addAll(page.listTexts(pointer, "systemTime"));
      next = page.json().path("next").textValue();
    }
    return times;
  }
}
