package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The part of {@link FixtureWorkload} with charts, findings and the event feed. */
record FixtureVisitWorkload(FixtureClient client, FixtureFacts facts) {
  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  private static final Coding LOCAL_DRUG = new Coding("urn:local", "2", null);

  /** Enough for a checkpoint of the chart. */
  private static final int RESULT_COUNT = 600;

  /** The members "examined", "twin" and "referred" must be enrolled. */
  void writeHistory() {
    Instant start = client.readSystemTime();
    // No event is that late, so no cluster calls the receiver.
    client.sendAsAdmin(
        "PUT",
        "/v1/subscriptions/idle",
        Map.of(
            "url",
            "https://receiver.invalid/",
            "types",
            List.of("action.applied"),
            "sourceId",
            "clinic",
            "skipEventId",
            "skipped",
            "since",
            "2200-01-01T00:00:00Z"));
    client.sendFacts(
        "clinic",
        Observation.builder("examined", "metformin-examined", 1)
            .type("medicationOrder")
            .code(RXNORM, "860975")
            .validFrom(start.minusSeconds(60).toString())
            .directions("Twice daily")
            .prescriber("The family doctor")
            .details("Hold before a scan with contrast")
            .build(),
        Observation.builder("examined", "local-examined", 1)
            .type("medicationOrder")
            .code(LOCAL_DRUG.system(), LOCAL_DRUG.code())
            .validFrom(start.minusSeconds(60).toString())
            .build());
    client.sendFacts("lab", facts.createEgfr("examined", 1, 24));
    client.sendFacts(
        "lab",
        IntStream.range(0, RESULT_COUNT)
            .mapToObj(index ->
                facts
                    .createEgfrBuilder("examined", "earlier-" + index, 1, 80)
                    .validFrom(start.minus(Duration.ofDays(400 + index)).toString())
                    .build())
            .toArray(Observation[]::new));
    client.registerDevice("examining", "examiner");
    Tablet tablet = client.createTablet("examining");
    tablet.syncWithAccess("examined", "a visit");
    recordFindings(tablet, start);
    retractAmbiguousFinding(tablet);
    fileConflicts(tablet);
    readNotices(tablet);
    relayAction();
    referFinding();
    reportErasure();

    Instant end = client.readSystemTime();
    String packageId = tablet.findPackage("examined").orElseThrow().payload().packageId();
    client.recordRead("/v1/members/examined/packages/" + packageId + "?asOf=" + end);
    client.recordRead("/v1/events?since=" + start + "&asOf=" + end);
  }

  private static void recordFindings(Tablet tablet, Instant start) {
    MemberPackage shown = tablet.findPackage("examined").orElseThrow().payload();
    tablet.recordDecision(
        shown,
        shown.recommendations().getFirst(),
        new Decision("dismiss", "prescriberAware", null, null));
    tablet.recordFinding(
        shown,
        Finding.ofTaking(new Coding(RXNORM, "860975", null), start.plus(Duration.ofDays(30)))
            .withDefaultTime(start));
    tablet.recordFinding(shown, Finding.ofTaking(LOCAL_DRUG, start.plus(Duration.ofDays(30))));
    tablet.recordFinding(shown, createPulse(60));
    tablet.retractFinding(shown, createPulse(60));
    tablet.retractFinding(shown, createPulse(61));
    tablet.sync();
  }

  /** The retraction states no time, so it fits both readings. */
  private void retractAmbiguousFinding(Tablet tablet) {
    MemberPackage shown = tablet.findPackage("examined").orElseThrow().payload();
    Instant now = client.readSystemTime();
    tablet.recordFinding(shown, createPulse(65).withDefaultTime(now.minus(Duration.ofHours(2))));
    Action meant =
        tablet.recordFinding(
            shown, createPulse(65).withDefaultTime(now.minus(Duration.ofHours(1))));
    tablet.retractFinding(shown, createPulse(65));
    tablet.sync();
    AdminClient admin = client.getAdmin();
    String reviewId =
        admin.get("/v1/reviews?memberId=examined").requiredAt("/items/0/reviewId").asText();
    admin.post(
        "/v1/reviews/" + reviewId + "/resolution",
        Map.of(
            "note", "asked", "fileUnder", "examined", "recordId", "examining/" + meant.sequence()));
  }

  /** A finding for a member that was merged since its package flags the survivor. */
  private void referFinding() {
    client.registerDevice("referring", "examiner");
    Tablet tablet = client.createTablet("referring");
    tablet.syncWithAccess("referred", "a visit");
    tablet.recordFinding(tablet.findPackage("referred").orElseThrow().payload(), createPulse(90));
    client
        .getAdmin()
        .mergeMembers(new Merge("merge-referred", "referred", "examined", "duplicate"));
    tablet.sync();
    client.recordRead("/v1/reviews?memberId=examined&asOf=" + client.readSystemTime());
  }

  private void reportErasure() {
    JsonNode keys = client.postAs("examining", "/v1/devices/examining/storage-key", Map.of());
    client.post(
        "/v1/sealed-actions",
        null,
        Map.of(
            "uploadGrant",
            keys.required("uploadGrant"),
            "actions",
            List.of(),
            "packagesErased",
            true));
  }

  private void fileConflicts(Tablet tablet) {
    MemberPackage shown = tablet.findPackage("examined").orElseThrow().payload();
    tablet.recordFinding(shown, createPulse(70));
    tablet.recordFinding(shown, createPulse(71));
    AdminClient admin = client.getAdmin();
    admin.mergeMembers(new Merge("merge-twin", "twin", "examined", "duplicate"));
    tablet.sync();
    var choices =
        new ArrayDeque<>(
            List.of(
                Map.of("note", "asked", "fileUnder", "examined"),
                Map.of("note", "unknown", "discard", true)));
    for (JsonNode review : admin.get("/v1/reviews?memberId=examined").required("items")) {
      if (review.at("/action/observation").isObject()) {
        admin.post(
            "/v1/reviews/" + review.get("reviewId").asText() + "/resolution", choices.remove());
      }
    }
    tablet.sync();
  }

  private static void readNotices(Tablet tablet) {
    EmbeddedCluster.POLLING.waitUntil(
        "the tablet has a conflict",
        () -> tablet.sync().failure() == null && !tablet.getUnreadConflicts().isEmpty());
    tablet.markNoticeRead(tablet.getUnreadConflicts().getFirst());
    tablet.sync();
  }

  /** The next user of a tablet uploads a finding that the previous one left. */
  private void relayAction() {
    client.registerDevice("left", "examiner");
    var storage = new MemoryTabletStorage();
    Tablet tablet = client.createTablet("left", storage);
    tablet.syncWithAccess("examined", "a visit");
    tablet.recordFinding(tablet.findPackage("examined").orElseThrow().payload(), createPulse(80));
    client.registerDevice("relaying", "successor");
    assertThat(client.createTablet("relaying").relayActions(storage).failure()).isNull();
  }

  private static Finding createPulse(int value) {
    return Finding.ofVital(new Coding("http://loinc.org", "8867-4", null), value, "/min");
  }
}
