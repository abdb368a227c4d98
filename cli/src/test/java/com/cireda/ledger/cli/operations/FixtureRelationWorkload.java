package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.Observation.Delivery;
import com.cireda.ledger.client.api.Observation.Instance;
import com.cireda.ledger.client.api.Observation.Relation;
import com.cireda.ledger.client.api.Source;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The part of {@link FixtureWorkload} in which a row concerns the records with other ids. */
record FixtureRelationWorkload(FixtureClient client, FixtureFacts facts) {
  private static final String ID = "related";
  private static final long TIE_FROM = 100;

  void writeHistory() {
    client.putSource(ID, new Source("clinic", null, "linked", "UTC"));
    var identifiers = List.of(new Identifier(ID, ID));
    client
        .getAdmin()
        .enrollMembers(List.of(new Member(ID, "Pat Kin", "1948-02-01", "male", null, identifiers)));
    sendCancellations();
    sendUnmatchedChange();
    sendLines();
    sendClaims();
    sendTransactions();
    String asOf = "asOf=" + client.readSystemTime();
    Stream.of(
            "/v1/members/related/facts?",
            "/v1/members/related/facts?history=true&",
            "/v1/sources/related/quarantine?")
        .forEach(path -> client.recordRead(path + asOf));
  }

  /** Each row meets a stored cancellation, change, claim or tie log. */
  void writeFollowUp() {
    client.recordFacts(
        ID,
        createResult("panel/late", 1).build(),
        createRow("fill/reversed", 1).relation(Relation.of("sibling", "fill/")).build(),
        createClaim("claim-3/", 5, List.of(), List.of("urn:payer|2")),
        createTransaction(2, 9, 45));
  }

  void readFollowUp() {
    client.recordRead("/v1/members/related/facts?history=true");
  }

  /** A cancellation is stored with its whole filing. */
  private void sendCancellations() {
    client.sendFacts(ID, createResult("panel/egfr", 1).build());
    String time = facts.start().toString();
    long second = facts.start().getEpochSecond();
    for (String zone : List.of("source", "message", "own")) {
      client.sendFacts(
          ID,
          Observation.builder(ID, "panel/", 4 * second)
              .status("retracted")
              .prefix()
              .instance(
                  new Instance("update", null, null, time, null, null, null, null, "renal", "a"))
              .order(new Observation.Order(0, 0, null, null, time, null))
              .clock(new Observation.Clock(second, zone, "panel/", time, true, 60))
              .build()
              .withDelivery(new Delivery("results.hl7", 3, true, facts.start())));
      second++;
    }
  }

  private Observation.Builder createResult(String recordId, long revision) {
    String time = facts.start().plus(Duration.ofMinutes(1)).toString();
    String groupTime = facts.start().toString();
    return createRow(recordId, revision)
        .groupPrefix("panel/")
        .instance(
            new Instance(
                "original", null, "eGFR", time, null, null, null, groupTime, "renal", "a"));
  }

  private void sendUnmatchedChange() {
    client.sendFacts(
        ID, createRow("fill/other", 1).relation(Relation.of("sibling", "fill/")).build());
    client.sendFacts(
        ID,
        Observation.builder(ID, "fill/reversed", 2)
            .status("retracted")
            .relation(Relation.of("change", "fill/"))
            .build());
  }

  /** The second file has the same revision, but lacks a line. */
  private void sendLines() {
    client.sendFacts(ID, createLine(1, "first.csv"), createLine(2, "first.csv"));
    client.sendFacts(ID, createLine(1, "second.csv"));
  }

  private Observation createLine(int number, String deliveryId) {
    return createRow("lines/" + number + "/result", 1)
        .relation(Relation.of("line", "lines/"))
        .build()
        .withDelivery(new Delivery(deliveryId, number));
  }

  private void sendClaims() {
    client.sendFacts(ID, createClaim("claim-1/", 1, List.of("urn:payer|1"), List.of()));
    client.sendFacts(
        ID, createClaim("claim-2/", 3, List.of("urn:payer|2"), List.of("urn:payer|1")));
  }

  private Observation createClaim(
      String prefix, long revision, List<String> aliases, List<String> replaces) {
    return createRow(prefix + "line", revision)
        .namespace(new Observation.Namespace("A", "exact"))
        .relation(new Relation("version", prefix, null, aliases, replaces, revision, null, null))
        .build();
  }

  /** A bill, its reversal, a rebill and an adjustment on one day follow an earlier version. */
  private void sendTransactions() {
    client.sendFacts(ID, createRow("bill", 1).build());
    client.sendFacts(
        ID,
        createTransaction(1, 1, 41),
        createTransaction(3, 2, 41),
        createTransaction(1, 3, 43),
        createTransaction(2, 4, 44));
  }

  /** {@code rank} is 1 for an original, 2 for an adjustment and 3 for a cancellation. */
  private Observation createTransaction(int rank, int offset, int value) {
    return createRow("bill", TIE_FROM + rank)
        .value(value, "mL/min/{1.73_m2}")
        .status(rank == 3 ? "retracted" : "active")
        .tie(new Observation.Tie(TIE_FROM, 2 * TIE_FROM, "transaction"))
        .build()
        .withDelivery(new Delivery("bills.csv", offset));
  }

  private Observation.Builder createRow(String recordId, long revision) {
    return facts.createEgfrBuilder(ID, recordId, revision, 70);
  }
}
