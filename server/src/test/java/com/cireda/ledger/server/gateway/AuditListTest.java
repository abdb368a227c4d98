package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import java.util.ArrayList;
import java.util.List;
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
        ADMIN,
        "{'members': [%s, %s]}".formatted(member.formatted("a"), member.formatted("b")));

    assertThat(node.get("/v1/audit?memberId=batched-a", ADMIN).getText("/records/0/detail"))
        .contains(
            "linked batched-lab/number-a to batched-a", "linked batched-lab/number-b to batched-b");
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
