package com.cireda.ledger.cli.demo;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.SyncReport;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.feeds.Watermarks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Synthetic members with readable charts for the web applications: one wrongly merged, one with a
 * corrected result and an open review, and one whose pharmacy is behind.
 */
final class SampleData {
  static final String USER_ID = "demo-admin";
  static final String DEVICE_ID = "demo-tablet";
  static final String MERGED_MEMBER_ID = "demo-1";
  static final String CLINIC = "northside-clinic";
  static final String LAB = "northside-lab";
  static final String PHARMACY = "northside-pharmacy";

  private static final String CLINICIAN_ID = "demo-clinician";
  private static final String OTHER_LAB = "riverside-lab";
  private static final String SILENT_PHARMACY = "riverside-pharmacy";
  private static final String CLAIMS = "county-claims";
  private static final Duration SILENT_PHARMACY_LAG = Duration.ofHours(36);

  /** Separates the batches on the console's system time axis. */
  private static final Duration ARRIVAL_INTERVAL = Duration.ofMinutes(23);

  private final Transport transport;
  private final AdminClient admin;
  private final Instant now;
  private final Map<String, FeedClient> feeds = new HashMap<>();

  SampleData(Transport transport, AdminClient admin) {
    this.transport = transport;
    this.admin = admin;
    now = Watermarks.readClusterTime(admin).truncatedTo(ChronoUnit.HOURS);
    for (String sourceId : List.of(CLINIC, LAB, PHARMACY, OTHER_LAB, SILENT_PHARMACY, CLAIMS)) {
      String kind = sourceId.substring(sourceId.indexOf('-') + 1);
      String token = admin.putSource(sourceId, new Source(kind, null, "linked", null));
      feeds.put(sourceId, new FeedClient(transport, sourceId, token));
    }
  }

  void sendHeartbeats() {
    Instant time = Watermarks.readClusterTime(admin).truncatedTo(ChronoUnit.SECONDS);
    feeds.forEach((sourceId, feed) ->
        feed.sendWatermark(
            sourceId.equals(SILENT_PHARMACY) ? time.minus(SILENT_PHARMACY_LAG) : time));
  }

  /**
   * Also registers {@link #USER_ID}, and {@link #DEVICE_ID}, whose clinician visits each member.
   */
  void loadMembers() throws IOException {
    sendHeartbeats();
    loadMergedMember();
    loadCorrectedMember();
    loadStaleMember();
    var unreadableRow =
        new QuarantineItem(
            "demo-row",
            "claims.csv",
            1843,
            "service_date \"2026-13-04\" is not a date",
            "csv",
            "patient_id,claim_id,service_date,diagnosis\n40117,C-88213,2026-13-04,E11.9");
    getFeed(CLAIMS).sendBatch(new ObservationBatch(List.of(), null, List.of(unreadableRow), null));
    admin.registerDevice(DEVICE_ID, CLINICIAN_ID);
    admin.registerUser(USER_ID, "admin");
  }

  private void loadMergedMember() {
    SampleChart chart =
        enrollMember(
            MERGED_MEMBER_ID, "Maria Alvarez", "1951-03-14", "female", CLINIC, LAB, PHARMACY);
    sendFacts(
        CLINIC,
        chart.createCondition("44054006", "Type 2 diabetes mellitus", 340),
        chart.createOrder("860975", "Metformin ER 500 mg tablet", 300));
    sendFacts(
        PHARMACY,
        chart.createFill("860975", "Metformin ER 500 mg tablet", 110, 90),
        chart.createFill("860975", "Metformin ER 500 mg tablet", 20, 90));
    sendFacts(LAB, chart.createEgfr(74, 210), chart.createEgfr(71, 45), chart.createHba1c(7.1, 45));
    scheduleVisit(MERGED_MEMBER_ID, 6);

    SampleChart otherChart =
        enrollMember("demo-4", "Mario Alvarez", "1951-04-13", "male", OTHER_LAB);
    sendFacts(OTHER_LAB, otherChart.createEgfr(29, 130), otherChart.createEgfr(24, 4));
    admin.mergeMembers(
        new Merge("demo-merge", "demo-4", MERGED_MEMBER_ID, "Similar name and birth date"));
  }

  /** A second tablet decides offline while the lab corrects the result, which opens a review. */
  private void loadCorrectedMember() throws IOException {
    String memberId = "demo-2";
    SampleChart chart = enrollMember(memberId, "Walter Nguyen", "1944-09-02", "male", CLINIC, LAB);
    sendFacts(CLINIC, chart.createOrder("314076", "Lisinopril 10 mg tablet", 200));
    sendFacts(LAB, chart.createPotassium(1, 4.6, 60), chart.createPotassium(1, 5.6, 2));
    scheduleVisit(memberId, 8);

    Tablet tablet = createTablet("demo-second-tablet", CLINICIAN_ID);
    syncTablet(tablet);
    MemberPackage shown = tablet.findPackage(memberId).orElseThrow().payload();
    tablet.recordDecision(
        shown,
        shown.recommendations().getFirst(),
        new Decision("dismiss", "Mild elevation", "Recheck at the next visit.", null));
    sendFacts(LAB, chart.createPotassium(2, 6.3, 2));
    syncTablet(tablet);
  }

  private void loadStaleMember() {
    String memberId = "demo-3";
    SampleChart chart =
        enrollMember(memberId, "Dorothy Okafor", "1958-12-21", "female", CLINIC, SILENT_PHARMACY);
    sendFacts(CLINIC, chart.createOrder("197806", "Ibuprofen 600 mg tablet", 9));
    sendFacts(SILENT_PHARMACY, chart.createFill("1364445", "Apixaban 5 mg tablet", 18, 30));
    scheduleVisit(memberId, 27);
  }

  private SampleChart enrollMember(
      String memberId, String name, String birthDate, String sex, String... sourceIds) {
    String patientId = memberId.replace("demo-", "P-4011");
    List<Identifier> identifiers =
        Stream.of(sourceIds).map(sourceId -> new Identifier(sourceId, patientId)).toList();
    admin.enrollMembers(List.of(new Member(memberId, name, birthDate, sex, null, identifiers)));
    return new SampleChart(patientId, now);
  }

  private void scheduleVisit(String memberId, int hoursAhead) {
    Instant start = now.plus(Duration.ofHours(hoursAhead));
    admin.scheduleVisits(List.of(new Visit(memberId, CLINICIAN_ID, memberId, start, false)));
  }

  Tablet createTablet(String deviceId, String clinicianId) {
    var client = new DeviceClient(transport, deviceId, admin.registerDevice(deviceId, clinicianId));
    return new Tablet(client, new MemoryTabletStorage(), () -> Watermarks.readClusterTime(admin));
  }

  static SyncReport syncTablet(Tablet tablet) throws IOException {
    SyncReport report = tablet.sync();
    Exception failure = report.failure();
    if (failure != null) {
      throw new IOException("the sample tablet's sync failed: " + failure.getMessage(), failure);
    }
    return report;
  }

  void sendFacts(String sourceId, Observation... facts) {
    admin.advanceClock(ARRIVAL_INTERVAL);
    getFeed(sourceId).sendBatch(ObservationBatch.of(List.of(facts), null));
  }

  private FeedClient getFeed(String sourceId) {
    return Objects.requireNonNull(feeds.get(sourceId));
  }
}
