package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.Tablet;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Visits with findings and decisions, for members with charts of about 1,000 facts. */
final class ReleasedVisits {
  static final List<String> MEMBER_IDS = List.of("long-renal", "long-cardiac", "long-stopped");

  private static final List<String> SOURCE_KINDS =
      List.of("lab", "pharmacy", "clinic", "claims", "adt", "home");
  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  private static final String LOINC = "http://loinc.org";
  private static final String ICD = "http://hl7.org/fhir/sid/icd-10-cm";
  private static final Coding METFORMIN = new Coding(RXNORM, "860975", null);
  private static final Coding WARFARIN = new Coding(RXNORM, "855332", null);
  private static final Coding IBUPROFEN = new Coding(RXNORM, "197805", null);
  private static final Coding LEVOTHYROXINE = new Coding(RXNORM, "966222", null);
  private static final Coding UNKNOWN_DRUG = new Coding("urn:local", "drops", null);

  private final FixtureClient client;
  private final Instant start;
  private final Tablet tablet;
  private int visitNumber;

  /** Writes the charts, and downloads their packages. */
  ReleasedVisits(FixtureClient client, Instant start) {
    this.client = client;
    this.start = start;
    SOURCE_KINDS.forEach(kind -> client.putSource(kind, Source.of(kind)));
    MEMBER_IDS.forEach(this::writeChart);
    client.sendFacts("clinic", createRow("long-cardiac", "condition", ICD, "I50.9", 900).build());
    client.sendFacts(
        "clinic",
        createRow("long-stopped", "medicationStatement", RXNORM, METFORMIN.code(), 2)
            .qualifier("stopped")
            .validTo(formatDaysAgo(-1))
            .build());
    client.sendFacts(
        "pharmacy",
        createRow("long-renal", "medicationDispense", RXNORM, IBUPROFEN.code(), 65).build());
    SOURCE_KINDS.forEach(kind -> client.sendBatch(kind, ObservationBatch.of(List.of(), start)));
    client.registerDevice("long", "long");
    tablet = client.createTablet("long");
    syncTablet();
  }

  /** Returns the system time after each of the {@code syncCount} syncs. */
  List<Instant> uploadVisits(int syncCount) {
    var syncTimes = new ArrayList<Instant>();
    while (syncTimes.size() < syncCount) {
      recordVisits();
      syncTablet();
      syncTimes.add(client.readSystemTime());
    }
    return syncTimes;
  }

  /** Records one visit per member. Successive calls cycle through four kinds of visit. */
  private void recordVisits() {
    visitNumber++;
    for (String memberId : MEMBER_IDS) {
      MemberPackage shown = tablet.findPackage(memberId).orElseThrow().payload();
      Instant now = client.readSystemTime();
      Instant end = now.plus(Duration.ofDays(30));
      List<Finding> findings =
          switch (visitNumber % 4) {
            case 0 -> List.of(Finding.ofStopped(WARFARIN), Finding.ofTaking(UNKNOWN_DRUG, end));
            case 1 -> List.of(Finding.ofTaking(METFORMIN, end), Finding.ofTaking(WARFARIN, end));
            case 2 -> List.of(Finding.ofTaking(LEVOTHYROXINE, end));
            default -> List.of(Finding.ofTaking(IBUPROFEN, end), Finding.ofAllergy(IBUPROFEN));
          };
      for (Recommendation item : shown.recommendations()) {
        tablet.recordDecision(shown, item, new Decision("dismiss", "notApplicable", null, null));
      }
      Finding pulse = Finding.ofVital(new Coding(LOINC, "8867-4", null), 60 + visitNumber, "/min");
      tablet.recordFinding(shown, pulse);
      tablet.recordFinding(
          shown, Finding.ofVital(new Coding(LOINC, "29463-7", null), 80 + 2 * visitNumber, "kg"));
      findings.forEach(finding -> tablet.recordFinding(shown, finding));
      if (visitNumber % 3 == 0) {
        tablet.retractFinding(shown, pulse);
      }
      for (Recommendation item : shown.recommendations()) {
        tablet.recordDecision(shown, item, Decision.of("accept"));
      }
    }
  }

  private void syncTablet() {
    assertThat(tablet.sync().failure()).isNull();
  }

  private void writeChart(String memberId) {
    List<Identifier> identifiers =
        SOURCE_KINDS.stream().map(kind -> new Identifier(kind, memberId)).toList();
    client
        .getAdmin()
        .enrollMembers(
            List.of(new Member(memberId, memberId, "1960", "female", null, identifiers)));
    var visit =
        Map.of(
            "visitId",
            memberId,
            "clinicianId",
            "long",
            "memberId",
            memberId,
            "start",
            formatDaysAgo(-1));
    client.getAdmin().post("/v1/visits", Map.of("visits", List.of(visit)));
    client.sendFacts("clinic", createRow(memberId, "condition", ICD, "E11.9", 3000).build());
    for (Coding drug : List.of(METFORMIN, WARFARIN, LEVOTHYROXINE)) {
      sendSeries(
          "pharmacy",
          55,
          70,
          days ->
              createRow(memberId, "medicationDispense", RXNORM, drug.code(), days).daysSupply(30));
    }
    sendSeries(
        "lab",
        20,
        180,
        days ->
            createRow(memberId, "lab", LOINC, "33914-3", days).value(28 + days / 100, "mL/min"));
    sendSeries(
        "home",
        7,
        300,
        days -> createRow(memberId, "vital", LOINC, "29463-7", days).value(80, "kg"));
    sendSeries(
        "home",
        7,
        300,
        days -> createRow(memberId, "vital", LOINC, "8867-4", days).value(70, "/min"));
  }

  private void sendSeries(
      String sourceId,
      int intervalDays,
      int rowCount,
      IntFunction<Observation.Builder> rowByAgeDays) {
    client.sendFacts(
        sourceId,
        IntStream.range(0, rowCount)
            .mapToObj(index -> rowByAgeDays.apply(5 + index * intervalDays).build())
            .toArray(Observation[]::new));
  }

  private Observation.Builder createRow(
      String memberId, String type, String system, String code, int ageDays) {
    return Observation.builder(memberId, memberId + "-" + code + "-" + ageDays, 1)
        .type(type)
        .code(system, code)
        .validFrom(formatDaysAgo(ageDays));
  }

  private String formatDaysAgo(int days) {
    return start.minus(Duration.ofDays(days)).toString();
  }
}
