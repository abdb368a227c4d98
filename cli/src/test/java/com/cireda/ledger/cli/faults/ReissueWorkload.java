package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The revisions and quarantine items that the ledger derives do not depend on arrival order. */
record ReissueWorkload(Feed lab) implements Workload {
  private static final int RETRACTED_VALUE = 24;
  private static final int NEW_VALUE = 80;

  @Override
  public void runRound(Round round) {
    sendReportsConcurrently(round);
    sendOriginalLast(round);
    retractGroupOfAnotherPatient(round);
  }

  /** After a retraction, a new report takes effect and a repeated one is disputed. */
  private void sendReportsConcurrently(Round round) {
    String memberId = round.enrollMember("m", lab);
    Facts facts = lab.createFacts(memberId);
    List<Request> requests = new ArrayList<>();
    requests.add(createReport(facts, RETRACTED_VALUE, 10));
    requests.add(lab.createRequest(facts.createRetraction("egfr", 20)));
    requests.add(createReport(facts, RETRACTED_VALUE, 40));
    boolean hasNewReport = round.random().nextBoolean();
    if (hasNewReport) {
      requests.add(createReport(facts, NEW_VALUE, round.random().nextBoolean() ? 30 : 50));
    }
    Collections.shuffle(requests, round.random());
    round.client().sendConcurrently(requests).forEach(Outcome::requireBody);

    round.checkNowAndFinally(() ->
        assertThat(round.readFacts(memberId))
            .as("effective values after a retraction")
            .extracting(fact -> fact.required("value").asInt())
            .containsExactly(hasNewReport ? NEW_VALUE : RETRACTED_VALUE));
    round.checkNowAndFinally(() ->
        assertThat(readItems(round, memberId))
            .as("items of a repeated report")
            .hasSize(hasNewReport ? 0 : 1));
    String historyPath = "/v1/members/" + memberId + "/facts?history=true";
    List<JsonNode> history = round.client().readList(historyPath, "facts");
    round.client().sendConcurrently(requests).forEach(Outcome::requireBody);
    round.checkNowAndFinally(() ->
        assertThat(round.client().readList(historyPath, "facts"))
            .as("history after redelivery")
            .isEqualTo(history));
  }

  /** The repeat has one quarantine item, with or without the original, until a later revision. */
  private void sendOriginalLast(Round round) {
    RecordingClient client = round.client();
    String memberId = round.enrollMember("late", lab);
    Facts facts = lab.createFacts(memberId);
    Request resend = createReport(facts, RETRACTED_VALUE, 40);
    Request retraction = lab.createRequest(facts.createRetraction("egfr", 20));

    client.sendConcurrently(List.of(resend, retraction, resend)).forEach(Outcome::requireBody);
    assertThat(readItems(round, memberId)).as("items of an ambiguous report").hasSize(1);

    client
        .sendConcurrently(List.of(createReport(facts, RETRACTED_VALUE, 10), resend))
        .forEach(Outcome::requireBody);
    assertThat(readItems(round, memberId)).as("items after the original").hasSize(1);
    assertThat(round.readFacts(memberId))
        .as("facts after the original")
        .extracting(fact -> fact.required("value").asInt())
        .containsExactly(RETRACTED_VALUE);

    client
        .sendConcurrently(List.of(lab.createRequest(facts.createRetraction("egfr", 60)), resend))
        .forEach(Outcome::requireBody);
    round.checkNowAndFinally(() ->
        assertThat(readItems(round, memberId)).as("items after a later retraction").isEmpty());
    round.checkNowAndFinally(() -> assertThat(round.readFacts(memberId)).isEmpty());
  }

  private void retractGroupOfAnotherPatient(Round round) {
    String memberId = round.enrollMember("group", lab);
    String prefix = memberId + "-";
    Observation result =
        lab.createFacts(memberId)
            .createBuilder("egfr", 1, "lab", Facts.LOINC, "33914-3")
            .groupPrefix(prefix)
            .build();
    Observation retraction = Observation.ofPrefixRetraction(round.id() + "-other", prefix, 2);

    round
        .client()
        .sendConcurrently(List.of(lab.createRequest(result), lab.createRequest(retraction)))
        .forEach(Outcome::requireBody);

    round.checkNowAndFinally(
        () -> assertThat(round.readFacts(memberId)).as("facts of a retracted group").isEmpty());
  }

  private List<JsonNode> readItems(Round round, String memberId) {
    return round.client().readList(lab.getPath() + "/quarantine", "items").stream()
        .filter(item -> item.requiredAt("/patientIds/0").asText().equals(memberId))
        .toList();
  }

  private Request createReport(Facts facts, int value, long reissueRevision) {
    return lab.createRequest(
        facts
            .createBuilder("egfr", 1, "lab", Facts.LOINC, "33914-3")
            .value(value, "mL/min/{1.73_m2}")
            .reissueRevision(reissueRevision)
            .build());
  }
}
