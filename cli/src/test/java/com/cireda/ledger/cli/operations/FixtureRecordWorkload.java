package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.tablet.Tablet;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** The part of {@link FixtureWorkload} in which the ledger derives, disputes and restores facts. */
record FixtureRecordWorkload(FixtureClient client, FixtureNode node, FixtureFacts facts) {
  private static final String SOURCE_ID = "ward";
  private static final String CLAIMS_ID = "payer";
  private static final List<String> MEMBER_IDS =
      List.of("admitted", "unordered", "restored", "withdrawing", "billed", "rebilled", "third");
  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";

  void writeHistory() {
    client.putSource(SOURCE_ID, new Source("clinic", null, "linked", "America/Denver"));
    client.putSource(CLAIMS_ID, new Source("claims", null, "linked", "UTC"));
    enrollMembers(MEMBER_IDS);
    sendEvents();
    sendListEvents();
    sendFiledEvents();
    sendRelatedEvents();
    disputeOrder();
    restoreBySplit();
    recordReads();
    resolveDisputes();
    restoreClaim();
    recordReads();
    splitDuringWrites();
  }

  /** Each row is reduced with a stored row log, or meets a stored restoration. */
  void writeFollowUp() {
    client.recordFacts(
        SOURCE_ID,
        createEvent("admitted", "visit", "reopen", 9).build(),
        createEvent("admitted", "order", "change", 2).directions("Outdated").build(),
        createListItem("first", "snapshot", 9));
    client.recordFacts(SOURCE_ID, Observation.ofRetraction("withdrawing", "egfr-restored", 3));
  }

  void readFollowUp() {
    Stream.of("admitted", "restored")
        .forEach(id -> client.recordRead("/v1/members/" + id + "/facts?history=true"));
  }

  private void sendEvents() {
    client.sendFacts(
        SOURCE_ID, createEvent("admitted", "visit", "start", 0).build().withSentPatientId("alias"));
    var discharge = new Observation.Event("visit", "change", null, "east", true);
    client.sendFacts(
        SOURCE_ID,
        createEvent("admitted", "visit", "change", 1)
            .event(discharge)
            .inherits("start")
            .validFrom(getTime(-24).toString().substring(0, 10))
            .validTo(getTime(1).toString())
            .build());
    client.sendFacts(SOURCE_ID, createEvent("admitted", "visit", "reopen", 2).build());
    client.sendFacts(
        SOURCE_ID, createEvent("admitted", "visit", "cancel", 3).status("retracted").build());

    Observation.Builder order = createEvent("admitted", "order", "start", 0);
    client.sendFacts(
        SOURCE_ID,
        createEvent("admitted", "order", "mention", 1).directions("Daily").build(),
        order.build());
    client.sendFacts(SOURCE_ID, order.order(createOrder(getTime(2))).build());
    client.sendFacts(
        SOURCE_ID,
        createEvent("admitted", "order", "end", 2).validTo(getTime(2000).toString()).build());
    // Nothing orders these two changes, so both stay effective.
    for (String code : List.of("861004", "861007")) {
      Observation change = createEvent("admitted", "order", "change", 3).code(RXNORM, code).build();
      client.sendFacts(SOURCE_ID, change.withDelivery(new Observation.Delivery(code, 1)));
    }
  }

  /** A row log keeps the namespace and the tie of each row. */
  private void sendFiledEvents() {
    var tie = new Observation.Tie(1, 100, "arrival", "visit", getTime(0), getTime(1));
    for (String match : List.of("implied", "hint", "strict")) {
      client.sendFacts(
          SOURCE_ID,
          createEvent("billed", "visit", "start", 0)
              .namespace(new Observation.Namespace("A", match))
              .tie(tie)
              .build());
    }
  }

  /** A row log also keeps the relation of each row, which no other stored row has. */
  private void sendRelatedEvents() {
    var relations =
        List.of(
            Observation.Relation.of("sibling", "related/"),
            Observation.Relation.ofChange("related/", List.of("860975")),
            Observation.Relation.of("line", "related/"),
            new Observation.Relation(
                "version",
                "related/",
                null,
                List.of("urn:ward|1"),
                List.of("urn:ward|2"),
                1L,
                getTime(0).toString(),
                List.of("kept/")));
    for (Observation.Relation relation : relations) {
      client.sendFacts(
          SOURCE_ID,
          createRow("billed", "related/" + relation.role(), 0)
              .type("medicationOrder")
              .code(RXNORM, "860975")
              .event(new Observation.Event("order", "start", null, "east", null, "20260101", 30))
              .tie(new Observation.Tie(1, 100, "transaction"))
              .relation(relation)
              .build());
    }
    client.sendFacts(
        SOURCE_ID,
        createEvent("billed", "visit", "plan", 1).status("retracted").build(),
        createRow("billed", "weight", 0)
            .type("vital")
            .code("http://loinc.org", "29463-7")
            .value(80, "kg")
            .instance(Observation.Instance.of("original", "", "80 kg"))
            .event(new Observation.Event("measurement", "start", null, "east", null))
            .build());
  }

  /** The first item precedes the list's row log, which starts from it. */
  private void sendListEvents() {
    client.sendFacts(
        SOURCE_ID,
        createAllergy("first", 0).restatementRevision(4 * getTime(0).getEpochSecond()).build());
    var delivery = new Observation.Delivery("list.hl7", 2);
    client.sendFacts(
        SOURCE_ID,
        createListItem("first", "snapshot", 1).withDelivery(delivery),
        createListItem("second", "snapshot", 1).withDelivery(delivery));
    for (String action : List.of("dispute", "clear")) {
      client.sendFacts(
          SOURCE_ID,
          createAllergy("none", 2)
              .event(new Observation.Event("list", action, "allergies/", "east", null))
              .status("retracted")
              .build());
    }
  }

  /** The version with the higher counter has the earlier time. */
  private void disputeOrder() {
    for (long counter : List.of(1L, 2L)) {
      client.sendFacts(
          SOURCE_ID,
          facts
              .createEgfrBuilder("unordered", "unordered", 10 - counter, 22 * counter)
              .order(new Observation.Order(0, 0, counter, true, null, null))
              .build()
              .withSentPatientId("alias"));
    }
  }

  private void resolveDisputes() {
    String path = "/v1/sources/" + SOURCE_ID + "/quarantine";
    for (JsonNode item : client.getAdmin().get(path).required("items")) {
      String itemPath = path + "/" + item.required("quarantineId").asText();
      JsonNode readings = client.getAdmin().get(itemPath + "/readings").required("readings");
      client.recordRead(itemPath + "/readings?asOf=" + client.readSystemTime());
      if (!readings.isEmpty()) {
        client
            .getAdmin()
            .post(
                itemPath + "/resolution",
                Map.of(
                    "reason", "asked the source",
                    "choice", "withdraw",
                    "readingIds", List.of(readings.get(0).required("readingId"))));
      }
    }
  }

  /** While two members are one, rows of one withdraw and change the records of the other. */
  private void restoreBySplit() {
    var instance = Observation.Instance.of("original", "", "eGFR");
    client.sendFacts(
        SOURCE_ID,
        facts.createEgfrBuilder("restored", "egfr-restored", 1, 24).instance(instance).build(),
        createEvent("restored", "order", "start", 0).build());
    client.getAdmin().mergeMembers(new Merge("merge-ward", "restored", "withdrawing", "same"));
    client.sendFacts(
        SOURCE_ID,
        Observation.builder("withdrawing", "egfr-restored", 2)
            .status("retracted")
            .instance(instance)
            .build(),
        createEvent("withdrawing", "order", "cancel", 1).status("retracted").build());
    splitMember("split-ward", "withdrawing", "restored");
    var merge =
        Map.of(
            "kind",
            "merge",
            "patientId",
            "withdrawing",
            "otherPatientId",
            "third",
            "occurredAt",
            getTime(1).toString());
    client.postAs(SOURCE_ID, "/v1/sources/" + SOURCE_ID + "/identity-events", merge);
    client.sendFacts(SOURCE_ID, createEvent("third", "order", "change", 2).build());
  }

  /** A third use of a claim id undoes its move to the second patient. */
  private void restoreClaim() {
    client.sendFacts(CLAIMS_ID, createClaim("billed", 1, "original", "E11.9").build());
    client.sendFacts(CLAIMS_ID, createClaim("rebilled", 2, "correction", "E11.9").build());
    client.sendFacts(CLAIMS_ID, createClaim("third", 3, "correction", "I10").build());
    long second = client.readSystemTime().plus(Duration.ofHours(2)).getEpochSecond();
    client.sendFacts(
        CLAIMS_ID,
        createClaim("billed", 4 * second, "correction", "E11.8")
            .clock(new Observation.Clock(second, "own", null, null, null))
            .build());
  }

  /** Only a previewed split that a concurrent write has voided takes a lease. */
  private void splitDuringWrites() {
    enrollMembers(List.of("leased", "leasing", "updated"));
    client.registerDevice("leasing", "lessee");
    Tablet tablet = client.createTablet("leasing");
    var isDone = new AtomicBoolean();
    CompletableFuture<?> writes =
        CompletableFuture.runAsync(
            () -> {
              for (int revision = 1; !isDone.get(); revision++) {
                client.sendFacts(SOURCE_ID, facts.createEgfr("updated", revision, 70));
              }
            },
            Thread::startVirtualThread);
    try {
      node.repeatUntilLogged(
          "cireda.SplitLease.PackageHolders.device_ids",
          index -> {
            client
                .getAdmin()
                .mergeMembers(new Merge("lease-" + index, "leased", "leasing", "same"));
            tablet.syncWithAccess("leasing", "a visit");
            splitMember("lease-split-" + index, "leasing", "leased");
          });
    } finally {
      isDone.set(true);
    }
    writes.join();
  }

  private void splitMember(String changeId, String memberId, String patientId) {
    client
        .getAdmin()
        .post(
            "/v1/identity/splits",
            Map.of(
                "changeId",
                changeId,
                "memberId",
                memberId,
                "identifiers",
                listIdentifiers(patientId),
                "intoMemberId",
                patientId,
                "reason",
                "two people",
                "previewAsOf",
                client.readSystemTime()));
  }

  /** The orders of all patients but "admitted" share one number. */
  private Observation.Builder createEvent(String patientId, String kind, String action, int hour) {
    String recordId = kind + (patientId.equals("admitted") ? "-1" : "-2");
    Observation.Builder row =
        createRow(patientId, recordId, hour)
            .event(new Observation.Event(kind, action, null, "east", null));
    return kind.equals("visit")
        ? row.type("encounter").code("http://terminology.hl7.org/CodeSystem/v3-ActCode", "IMP")
        : row.type("medicationOrder").code(RXNORM, "860975");
  }

  private Observation createListItem(String code, String action, int hour) {
    return createAllergy(code, hour)
        .event(new Observation.Event("list", action, "allergies/", "east", null))
        .build();
  }

  private Observation.Builder createAllergy(String code, int hour) {
    return createRow("admitted", "allergies/" + code, hour)
        .groupPrefix("allergies/")
        .type("allergy")
        .code("urn:local", "allergen-" + code);
  }

  private Observation.Builder createRow(String patientId, String recordId, int hour) {
    long second = getTime(hour).getEpochSecond();
    return Observation.builder(patientId, recordId, 4 * second)
        .validFrom(getTime(0).toString())
        .order(createOrder(getTime(hour)))
        .clock(new Observation.Clock(second, "source", null, null, true, 60));
  }

  private static Observation.Order createOrder(Instant sentAt) {
    return new Observation.Order(0, 0, null, null, sentAt.toString(), null);
  }

  private Observation.Builder createClaim(
      String patientId, long revision, String role, String code) {
    return Observation.builder(patientId, "claim-9", revision)
        .type("claim")
        .code("http://hl7.org/fhir/sid/icd-10-cm", code)
        .validFrom(getTime(0).toString())
        .instance(Observation.Instance.of(role, "", ""));
  }

  /** Hour 0 is ten days before the workload's start. */
  private Instant getTime(int hour) {
    return facts.start().minus(Duration.ofDays(10)).plus(Duration.ofHours(hour));
  }

  private void enrollMembers(List<String> memberIds) {
    client
        .getAdmin()
        .enrollMembers(
            Lists.transform(
                memberIds,
                id -> new Member(id, "Lee Ward", "1955-04-03", "male", null, listIdentifiers(id))));
  }

  private static List<Identifier> listIdentifiers(String patientId) {
    return List.of(new Identifier(SOURCE_ID, patientId), new Identifier(CLAIMS_ID, patientId));
  }

  private void recordReads() {
    String asOf = "asOf=" + client.readSystemTime();
    for (String memberId : MEMBER_IDS) {
      Stream.of("/facts?", "/facts?history=true&", "/recommendations?")
          .forEach(path -> client.recordRead("/v1/members/" + memberId + path + asOf));
    }
    Stream.of(SOURCE_ID, CLAIMS_ID)
        .forEach(id -> client.recordRead("/v1/sources/" + id + "/quarantine?" + asOf));
  }
}
