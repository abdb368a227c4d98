package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of {@link FixtureWorkload} in which a chart rolls over, and then becomes full. */
record FixtureChartWorkload(FixtureClient client, FixtureFacts facts) {
  private static final String ID = "monitored";
  private static final int ROWS_PER_REQUEST = 200;

  /** 18 MB of readings, of which a rollover keeps 2,500. */
  private static final int READING_COUNT = 3000;

  /** With the kept readings, these exceed the 32 MiB of one identifier. */
  private static final int PROCEDURE_COUNT = 1300;

  void writeHistory() {
    client.putSource(ID, new Source("home", null, "linked", "UTC"));
    var identifiers = List.of(new Identifier(ID, ID));
    client
        .getAdmin()
        .enrollMembers(List.of(new Member(ID, "Kim Long", "1939", "female", null, identifiers)));
    sendRows(IntStream.range(0, READING_COUNT / 2).mapToObj(this::createReading));
    recordFirstFacts();
    sendRows(IntStream.range(READING_COUNT / 2, READING_COUNT).mapToObj(this::createReading));
    recordFirstFacts();

    sendRows(
        IntStream.range(0, PROCEDURE_COUNT)
            .mapToObj(index ->
                Observation.builder(ID, "procedure-" + index, 1)
                    .type("procedure")
                    .code("urn:local", "1")
                    .display("d".repeat(16_000))
                    .validFrom(facts.start().toString())
                    .build()));
    EmbeddedCluster.POLLING.waitUntil(
        "the catalog has counted the refused rows",
        () ->
            client
                .readMetrics()
                .lines()
                .anyMatch(line -> line.matches("cireda_source_refused_rows.* [1-9].*")));
    String asOf = "asOf=" + client.readSystemTime();
    client.recordRead("/v1/sources/" + ID + "?" + asOf);
    client.recordRead("/v1/sources/" + ID + "/quarantined-facts?limit=1&" + asOf);
    client.recordRead("/v1/members/" + ID + "/recommendations?" + asOf);
  }

  private Observation createReading(int index) {
    return Observation.builder(ID, "pulse-" + index, 1)
        .type("vital")
        .code("http://loinc.org", "8867-4")
        .value(60 + index % 20, "/min")
        .display("d".repeat(6000))
        .validFrom(facts.start().minus(Duration.ofHours(READING_COUNT - index)).toString())
        .build();
  }

  private void sendRows(Stream<Observation> rows) {
    Lists.partition(rows.toList(), ROWS_PER_REQUEST)
        .forEach(batch -> client.sendBatch(ID, ObservationBatch.of(batch, null)));
  }

  private void recordFirstFacts() {
    String path = "/v1/members/" + ID + "/facts?limit=1&asOf=" + client.readSystemTime();
    client.recordRead(path);
    client.recordRead(path + "&history=true");
  }
}
