package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Concurrent writes to different gateways take effect as if one at a time. */
record CompetingWriterWorkload(Feed lab, Feed claims) implements Workload {
  @Override
  public void runRound(Round round) {
    enrollOneIdentifierThreeTimes(round);
    correctPatientDuringEnrollment(round);
    sendVersionsWithPrefixRetractions(round, round.random().nextBoolean() ? lab : claims);
    mergeInBothDirections(round);
  }

  private void enrollOneIdentifierThreeTimes(Round round) {
    List<String> memberIds = List.of(round.id() + "-e1", round.id() + "-e2", round.id() + "-e3");
    List<Outcome> outcomes =
        round
            .client()
            .sendConcurrently(
                memberIds.stream().map(id -> round.createEnrollment(id, round.id(), lab)).toList());
    List<Integer> statuses = outcomes.stream().map(Outcome::status).toList();
    assertThat(statuses)
        .as("enrollments of one identifier")
        .containsExactlyInAnyOrder(200, 409, 409);
    round
        .client()
        .send(lab.createRequest(lab.createFacts(round.id()).createEgfr(1, 90)))
        .requireBody();

    String enrolledId = memberIds.get(statuses.indexOf(200));
    round.checkNowAndFinally(() -> {
      for (String memberId : memberIds) {
        if (memberId.equals(enrolledId)) {
          assertThat(round.readFacts(memberId)).hasSize(1);
        } else {
          assertThat(round.client().read("/v1/members/" + memberId).status()).isEqualTo(404);
        }
      }
    });
  }

  private void correctPatientDuringEnrollment(Round round) {
    List<String> memberIds = List.of(round.id() + "-c1", round.id() + "-c2", round.id() + "-c3");
    List<Observation> revisions = new ArrayList<>();
    for (int revision = 1; revision <= 6; revision++) {
      String patientId = memberIds.get(round.random().nextInt(memberIds.size()));
      revisions.add(
          round.random().nextInt(5) == 0
              ? Observation.ofRetraction(patientId, round.id(), revision)
              : createResult(patientId, round.id(), revision));
    }
    List<Instant> times =
        round
            .client()
            .sendConcurrently(
                Stream.concat(
                        revisions.stream().map(lab::createRequest),
                        memberIds.stream().map(id -> round.createEnrollment(id, id, lab)))
                    .toList())
            .stream()
            .map(Outcome::requireSystemTime)
            .toList();

    // From an acknowledgement on, the record has that revision or a higher one, with one patient.
    int index = round.random().nextInt(revisions.size());
    Instant enrollmentTime = Collections.max(times.subList(revisions.size(), times.size()));
    Instant asOf = Collections.max(List.of(enrollmentTime, times.get(index)));
    assertThat(readRevisions(round, memberIds, "?asOf=" + asOf))
        .as("the record as of %s", asOf)
        .isIn(revisions.stream().skip(index).map(CompetingWriterWorkload::listIfActive).toList());
    round.checkNowAndFinally(() ->
        assertThat(readRevisions(round, memberIds, ""))
            .as("the corrected record")
            .isEqualTo(listIfActive(revisions.getLast())));
  }

  private void sendVersionsWithPrefixRetractions(Round round, Feed feed) {
    String memberId = round.enrollMember("p", feed);
    List<Request> requests = new ArrayList<>();
    List<String> lastLines = new ArrayList<>();
    for (int revision = 1; revision <= 3; revision++) {
      List<Observation> rows = new ArrayList<>();
      for (int line : round.random().ints(3, 0, 5).distinct().toArray()) {
        rows.add(createResult(memberId, memberId + "/" + line, revision));
      }
      lastLines.clear();
      rows.forEach(row -> lastLines.addAll(listIfActive(row)));
      rows.add(Observation.ofPrefixRetraction(memberId, memberId + "/", revision));
      requests.add(feed.createRequest(ObservationBatch.of(rows, null)));
    }
    round.client().sendConcurrently(requests).forEach(Outcome::requireBody);

    round.checkNowAndFinally(() ->
        assertThat(readRevisions(round, List.of(memberId), ""))
            .as("lines after prefix retractions")
            .containsExactlyInAnyOrderElementsOf(lastLines));
  }

  private void mergeInBothDirections(Round round) {
    String first = round.enrollMember("m1", lab);
    String second = round.enrollMember("m2", lab);
    RecordingClient client = round.client();
    List<Outcome> outcomes =
        client.sendConcurrently(
            List.of(
                client.createAdminPost(
                    "/v1/identity/merges", new Merge(first, first, second, "same")),
                client.createAdminPost(
                    "/v1/identity/merges", new Merge(second, second, first, "same")),
                lab.createRequest(createResult(first, first, 1)),
                lab.createRequest(createResult(second, second, 1))));
    assertThat(outcomes.subList(0, 2))
        .as("opposite merges")
        .extracting(Outcome::status)
        .containsExactlyInAnyOrder(200, 409);

    boolean isFirstMerged = outcomes.getFirst().status() == 200;
    round.checkNowAndFinally(() -> {
      assertThat(Round.listValues(round.readFacts(isFirstMerged ? second : first), "recordId"))
          .containsExactlyInAnyOrder(first, second);
      assertThat(round.readFacts(isFirstMerged ? first : second)).isEmpty();
    });
  }

  private static Observation createResult(String patientId, String recordId, long revision) {
    return Observation.builder(patientId, recordId, revision)
        .type("lab")
        .code(Facts.LOINC, "33914-3")
        .value(60 + revision, "mL/min/{1.73_m2}")
        .validFrom("2026-01-05")
        .build();
  }

  private static List<String> listIfActive(Observation row) {
    return row.type() == null
        ? List.of()
        : List.of(row.patientId() + " " + row.recordId() + " " + row.revision());
  }

  private static List<String> readRevisions(Round round, List<String> memberIds, String query) {
    List<String> revisions = new ArrayList<>();
    for (String memberId : memberIds) {
      for (JsonNode fact :
          round.client().readList("/v1/members/" + memberId + "/facts" + query, "facts")) {
        revisions.add(
            memberId + " " + fact.path("recordId").asText() + " " + fact.path("revision"));
      }
    }
    return revisions;
  }
}
