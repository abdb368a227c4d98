package com.cireda.ledger.cli.demo;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.MatchClient;
import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Chart;
import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.MatchCounts;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.feeds.Watermarks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A synthetic member whom only patient matching joins with two feeds, and one offline visit. */
final class SampleVisit {
  private static final String MEMBER_ID = "demo-5";
  private static final String CLINICIAN_ID = "demo-nurse";
  private static final String BIRTH_DATE = "1947-06-19";
  private static final String MEDICARE_NUMBER = "4KT7WN2HD58";
  private static final Coding WEIGHT = new Coding("http://loinc.org", "29463-7", "Body weight");
  private static final Duration MATCH_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** What the cluster has linked, and what it offers to a steward. */
  record Matches(long automaticLinkCount, int candidateCount) {}

  /** What the tablet and the event feed have returned. */
  record Outcome(
      String summary,
      List<String> verdicts,
      int vitalCountBefore,
      int vitalCountAfter,
      List<String> eventActionKinds) {}

  private final Transport transport;
  private final AdminClient admin;
  private final MatchClient matches;
  private final SampleData sampleData;

  SampleVisit(Transport transport, String adminToken, SampleData sampleData) {
    this.transport = transport;
    this.sampleData = sampleData;
    admin = new AdminClient(transport, adminToken);
    matches = new MatchClient(transport, adminToken);
  }

  /** The lab states the member's Medicare number; the pharmacy has none and misspells the name. */
  Matches loadMember() throws IOException, InterruptedException {
    Instant now = Watermarks.readClusterTime(admin);
    var clinicChart = new SampleChart("P-40115", now);
    List<Identifier> identifiers =
        List.of(new Identifier(SampleData.CLINIC, clinicChart.patientId()));
    admin.enrollMembers(
        List.of(
            new Member(
                MEMBER_ID,
                "Evelyn Brooks",
                BIRTH_DATE,
                "female",
                null,
                identifiers,
                MEDICARE_NUMBER,
                null)));
    sampleData.sendFacts(
        SampleData.CLINIC, clinicChart.createOrder("314076", "Lisinopril 10 mg tablet", 90));

    SampleChart labChart =
        registerPatient(SampleData.LAB, "L-904", "BROOKS EVELYN", MEDICARE_NUMBER);
    sampleData.sendFacts(SampleData.LAB, labChart.createPotassium(1, 6.2, 1));

    SampleChart pharmacyChart = registerPatient(SampleData.PHARMACY, "7731", "Evelin Brooks", null);
    sampleData.sendFacts(
        SampleData.PHARMACY,
        pharmacyChart.createFill("1364445", "Apixaban 5 mg tablet", 12, 30),
        pharmacyChart.createFill("197806", "Ibuprofen 600 mg tablet", 3, 30));

    admin.scheduleVisits(List.of(new Visit(MEMBER_ID, CLINICIAN_ID, MEMBER_ID, now, false)));
    return awaitMatches();
  }

  /** The matcher works in the background. */
  private Matches awaitMatches() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(MATCH_TIMEOUT);
    while (true) {
      var result =
          new Matches(
              matches.listCounts().stream().mapToLong(MatchCounts::automaticLinkCount).sum(),
              matches.listCandidates(SampleData.PHARMACY).size());
      if (result.automaticLinkCount() > 0 && result.candidateCount() > 0) {
        return result;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "expected a link and a candidate within %s, found %s".formatted(MATCH_TIMEOUT, result));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Downloads the package, accepts its alert and records a weight offline, and syncs again. */
  Outcome runVisit() throws IOException {
    Instant start = Watermarks.readClusterTime(admin);
    Tablet tablet = sampleData.createTablet("demo-nurse-tablet", CLINICIAN_ID);
    SampleData.syncTablet(tablet);
    MemberPackage shown = getPackage(tablet);
    Recommendation alert = shown.recommendations().getFirst();
    tablet.recordDecision(shown, alert, Decision.of("accept"));
    tablet.recordFinding(shown, Finding.ofVital(WEIGHT, 68.2, "kg"));
    List<SyncReply.Result> results = SampleData.syncTablet(tablet).results();

    String eventPath = Request.formatPath("/v1/events?types=action.applied&since=%s", start);
    return new Outcome(
        alert.summary(),
        results.stream().map(SyncReply.Result::outcome).toList(),
        countVitals(shown),
        countVitals(getPackage(tablet)),
        admin.getAllPages(eventPath, "events").stream()
            .map(event -> event.requiredAt("/action/kind").asText())
            .toList());
  }

  private SampleChart registerPatient(
      String sourceId, String patientId, String name, @Nullable String medicareNumber) {
    var statement =
        new PatientStatement(
            patientId,
            null,
            null,
            null,
            name,
            BIRTH_DATE,
            "female",
            null,
            null,
            null,
            medicareNumber,
            null);
    new PatientClient(transport, sourceId, admin.getSourceToken(sourceId))
        .registerPatients(List.of(statement), /* enroll= */ false, /* confirm= */ false);
    return new SampleChart(patientId, Watermarks.readClusterTime(admin));
  }

  private static MemberPackage getPackage(Tablet tablet) {
    return tablet.findPackage(MEMBER_ID).orElseThrow().payload();
  }

  private static int countVitals(MemberPackage memberPackage) {
    Chart chart = Objects.requireNonNull(memberPackage.chart());
    return chart.vitals().items().size();
  }
}
