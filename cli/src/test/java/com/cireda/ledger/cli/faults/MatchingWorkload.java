package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.PatientLink;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Automatic links and stewards' links race on different gateways, and each patient gets one member.
 */
record MatchingWorkload(Feed lab) implements Workload {
  private static final Polling MATCHING =
      new Polling(Duration.ofMillis(200), Duration.ofMinutes(3));

  @Override
  public void runRound(Round round) {
    String number = Long.toString(round.random().nextLong(1L << 40, 1L << 50));
    String birthDate = LocalDate.of(1920, 1, 1).plusDays(round.random().nextInt(30_000)).toString();
    String familyName = "N" + number;
    String numberedId = round.id() + "-numbered";
    String otherId = round.id() + "-other";
    RecordingClient client = round.client();
    client
        .send(createEnrollment(round, otherId, "Rose " + familyName, birthDate, ""))
        .requireBody();

    Map<String, String> givenNames =
        Map.of(round.id() + "-exact", "Margaret ", round.id() + "-middle", "Margaret Ann ");
    List<PatientLink> links =
        givenNames.keySet().stream()
            .filter(_ -> round.random().nextBoolean())
            .map(patientId -> new PatientLink(otherId, lab.sourceId(), patientId))
            .toList();
    var requests = new ArrayList<Request>();
    requests.add(
        client
            .createAdminPost(
                "/v1/identity/links", Map.of("links", links, "confirm", true, "reason", "Called"))
            .withIdempotencyKey(otherId));
    requests.add(createEnrollment(round, numberedId, "Margaret " + familyName, birthDate, number));
    givenNames.forEach((patientId, givenName) -> {
      requests.add(createStatement(patientId, givenName + familyName, birthDate, number));
      requests.add(lab.createRequest(lab.createFacts(patientId).createEgfr(1, 90)));
    });
    List<Outcome> outcomes = client.sendConcurrently(requests);
    outcomes.forEach(Outcome::requireBody);
    var chosenIds = new ArrayList<String>();
    for (int index = 0; index < links.size(); index++) {
      if (outcomes
          .getFirst()
          .body()
          .requiredAt("/links/" + index + "/status")
          .asText()
          .equals("linked")) {
        chosenIds.add(links.get(index).patientId());
      }
    }

    // A steward's link gives the number to both members, which may prevent the other patient's.
    if (chosenIds.isEmpty()) {
      MATCHING.waitUntil(
          "both patients are linked", () -> listPatientIds(round, numberedId, "").size() == 2);
    }
    round.checkNowAndFinally(() -> {
      String asOf =
          "?asOf=" + client.read("/v1/members/" + otherId).requireBody().required("asOf").asText();
      assertThat(listPatientIds(round, otherId, asOf))
          .containsExactlyInAnyOrderElementsOf(chosenIds);
      assertThat(listPatientIds(round, numberedId, asOf)).noneMatch(chosenIds::contains);
      for (String memberId : List.of(numberedId, otherId)) {
        List<JsonNode> facts =
            client.readList("/v1/members/" + memberId + "/facts" + asOf, "facts");
        assertThat(Round.listValues(facts, "patientId"))
            .containsExactlyInAnyOrderElementsOf(listPatientIds(round, memberId, asOf));
      }
    });
    client.readList("/v1/identity/candidates?sourceId=" + lab.sourceId(), "candidates");
    sendPatientAfterSharedNumber(round, familyName, birthDate, number);
  }

  /** The statement may reach a gateway that has not yet applied the husband's enrollment. */
  private void sendPatientAfterSharedNumber(
      Round round, String familyName, String birthDate, String number) {
    String patientId = round.id() + "-late";
    RecordingClient client = round.client();
    client
        .send(
            createEnrollment(
                round, round.id() + "-husband", "Joe " + familyName, "1919-05-06", number))
        .requireBody();
    client
        .send(createStatement(patientId, "Margaret " + familyName, birthDate, number))
        .requireBody();
    Request lookup =
        client.createAdminPost(
            "/v1/identity/lookups",
            Map.of("identifiers", List.of(new Identifier(lab.sourceId(), patientId))));
    round.checkNowAndFinally(() ->
        assertThat(client.send(lookup).requireBody().at("/links/0/memberId").textValue())
            .as("the member of a patient with a shared number")
            .isNull());
  }

  private static Request createEnrollment(
      Round round, String memberId, String name, String birthDate, String number) {
    var member = new Member(memberId, name, birthDate, "unknown", null, List.of(), number, null);
    return round.client().createAdminPost("/v1/members", Map.of("members", List.of(member)));
  }

  private Request createStatement(String patientId, String name, String birthDate, String number) {
    var patient =
        Map.of(
            "patientId", patientId, "name", name, "birthDate", birthDate, "medicareNumber", number);
    return Request.of(
        "POST", lab.getPath() + "/patients", lab.token(), Map.of("patients", List.of(patient)));
  }

  private static List<String> listPatientIds(Round round, String memberId, String query) {
    return Round.listValues(
        round.client().readList("/v1/members/" + memberId + query, "identifiers"), "patientId");
  }
}
