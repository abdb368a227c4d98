package com.cireda.ledger.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.runAsync;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.ApiException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A short history that writes all that {@link FixtureCoverage} expects, and the reads that show it.
 * Each member is named after what happens to it.
 */
final class FixtureWorkload {
  private static final List<String> SOURCE_KINDS =
      List.of("lab", "pharmacy", "clinic", "claims", "adt", "home");
  private static final List<String> VISITED_IDS =
      List.of("unchanged", "corrected", "retracted", "merged", "survivor", "split");
  private static final List<String> UNVISITED_IDS =
      List.of("revised", "indeterminate", "timer", "recovered", "deceased");
  private static final int RACE_COUNT = 20;
  private static final int PENDING_MEMBER_COUNT = 200;

  private final FixtureClient client;
  private final FixtureNode node;
  private final FixturePeers peers;
  private final AdminClient admin;
  private final Instant start;
  private final FixtureFacts facts;
  private final FixtureSourceWorkload sourceWorkload;
  private final FixtureMatchWorkload matchWorkload;
  private final FixtureRecordWorkload recordWorkload;
  private final FixtureRelationWorkload relationWorkload;
  private List<MemberPackage> firstPackages;

  FixtureWorkload(FixtureClient client, FixtureNode node, FixturePeers peers) {
    this.client = client;
    this.node = node;
    this.peers = peers;
    admin = client.getAdmin();
    start = client.readSystemTime();
    facts = new FixtureFacts(start);
    sourceWorkload = new FixtureSourceWorkload(client, facts);
    matchWorkload = new FixtureMatchWorkload(client, facts);
    recordWorkload = new FixtureRecordWorkload(client, node, facts);
    relationWorkload = new FixtureRelationWorkload(client, facts);
  }

  /** Records answers of which none depends on the time at which it is requested. */
  void writeHistory() {
    node.waitUntilLogged("cireda.ArchiveProgress.restorable_time");
    registerAll();
    sendOriginalFacts();
    decideOnTwoDevices();
    Instant beforeChanges = recordMembers(VISITED_IDS);

    reviseFacts();
    changeIdentities();
    client.recordUpload("tablet", createActions(firstPackages, "dismiss"));
    List<MemberPackage> laterPackages = client.downloadPackages("tablet", firstPackages);
    var restored = List.of(new Identifier("clinic", "merged"));
    admin.splitMember(new Split("split-2", "survivor", restored, "merged", "wrong merge"));
    String reviewId = admin.get("/v1/reviews").requiredAt("/items/0/reviewId").asText();
    admin.post("/v1/reviews/" + reviewId + "/resolution", Map.of("note", "called the clinician"));
    quarantineRows();
    sendUnknownRecords();
    describePatients();
    sealChartSegment();
    writeLongHistories();
    changeCredentials();
    misuseDevice();
    enrollMembers(List.of("routed"));
    node.repeatUntilLogged("cireda.Slice.routed_by_catalog", this::sendFactsDuringLinkChanges);
    syncPendingMember();
    renewPackages();
    enrollMembers(List.of("examined", "twin", "referred"));
    new FixtureVisitWorkload(client, facts).writeHistory();
    recordCatalog();

    recoverSourcesAfterSilence();
    activateNewRuleVersion();
    client.recordUpload(
        "tablet", createActions(client.downloadPackages("tablet", laterPackages), "defer"));
    recordMembers(VISITED_IDS);
    recordMembers(UNVISITED_IDS);
    Instant end = recordMembers(List.of("target", "late", "routed"));
    recordCatalog();
    Stream.concat(VISITED_IDS.stream(), Stream.of("timer", "late", "synced"))
        .forEach(memberId -> recordVersions(memberId, "metformin-renal", end));
    recordVersions("recovered", "statin-gap", end);
    for (MemberPackage shown : firstPackages) {
      String member = "/v1/members/" + shown.memberId();
      client.recordRead(member + "/packages/" + shown.packageId() + "?asOf=" + end);
    }
    Stream.of(
            "/v1/members/corrected/changes?from=" + beforeChanges + "&",
            "/v1/sources/lab/patients/unlinked/facts?",
            "/v1/identity/changes/merge-1/trace?",
            "/v1/identity/changes/split-1/trace?",
            "/v1/identity/changes/split-2/trace?",
            "/v1/reviews?status=all&",
            "/v1/rules?",
            "/v1/devices?",
            "/v1/members/corrected/packages?",
            "/v1/audit?")
        .forEach(path -> client.recordRead(path + "asOf=" + end));
    client.recordRead("/.well-known/jwks.json");
    sourceWorkload.writeHistory();
    matchWorkload.writeHistory();
    recordWorkload.writeHistory();
    relationWorkload.writeHistory();
    new FixtureChartWorkload(client, facts).writeHistory();
    updateAndResolveReview();
    repeatCorrection();
    undermineManyActions();
    exceedActionLimit();
    exceedNoticeLimit();
    new FixtureAccessWorkload(client, node, peers).writeHistory();
    recordDecisionCounts();
  }

  /** The caller must then stop the node. */
  void markMembersPending() throws ReflectiveOperationException {
    node.stopRecomputation();
    List<String> memberIds =
        IntStream.range(0, PENDING_MEMBER_COUNT).mapToObj(index -> "pending-" + index).toList();
    enrollMembers(memberIds);
    client.sendFacts(
        "clinic", memberIds.stream().map(facts::createMetforminOrder).toArray(Observation[]::new));
  }

  /** Each write is decided by the record directory, a register or a stored package. */
  void writeFollowUp() {
    client.recordFacts("lab", facts.createReissuedEgfr(40, 31), facts.createReissuedEgfr(50, 33));
    client.recordFacts("lab", facts.createEgfrBuilder("timer", "misfiled", 3, 70).build());
    client.recordFacts("lab", facts.createEgfrBuilder("merged", "wrong-patient", 1, 71).build());
    client.recordFacts("lab", Observation.ofPrefixRetraction("timer", "order-1/", 2));
    client.recordFacts(
        "lab",
        facts.createEgfrBuilder("revised", "order-2/egfr", 1, 73).groupPrefix("order-2/").build());
    client.recordFacts("claims", facts.createDiabetesClaim("revised", "claim-7/line-3", 1));
    client.recordUpload("tablet", createActions(List.of(findFirstPackage("split")), "accept"));
    sourceWorkload.writeFollowUp();
    matchWorkload.writeFollowUp();
    recordWorkload.writeFollowUp();
    relationWorkload.writeFollowUp();
  }

  void readFollowUp() {
    Stream.of("revised", "indeterminate", "timer", "survivor")
        .forEach(id -> client.recordRead("/v1/members/" + id + "/facts?history=true"));
    client.recordRead("/v1/members/revised/facts");
    client.recordRead("/v1/members/split/actions");
    sourceWorkload.readFollowUp();
    matchWorkload.readFollowUp();
    recordWorkload.readFollowUp();
    relationWorkload.readFollowUp();
  }

  /** Seals a chart segment and archives a member's earlier versions. */
  private void writeLongHistories() {
    enrollMembers(List.of("long"));
    Instant enrolledAt = client.readSystemTime();
    client.sendFacts(
        "lab",
        IntStream.range(0, 5)
            .mapToObj(index ->
                facts
                    .createEgfrBuilder("long", "long-" + index, 1, 80)
                    .display("d".repeat(16_000))
                    .build())
            .toArray(Observation[]::new));
    for (int index = 0; index < 30; index++) {
      admin.post(
          "/v1/members",
          Map.of("members", List.of(Map.of("memberId", "long", "name", "n".repeat(1000) + index))));
    }
    client.recordRead("/v1/members/long?asOf=" + enrolledAt);
    client.recordRead("/v1/members/long/facts?asOf=" + client.readSystemTime());
  }

  private void describePatients() {
    client.sendAsAdmin("PUT", "/v1/sources/rural", Map.of("kind", "clinic", "mayEnroll", true));
    for (String patientId : List.of("described", "duplicate")) {
      var statement =
          new PatientStatement(
              patientId,
              "A",
              List.of(new PatientStatement.PatientNumber(patientId + "-2", "B")),
              "update",
              "Jo Doe",
              "1950-01-02",
              "female",
              null,
              null,
              start.toString(),
              "1EG4TE5MK73",
              null);
      client.postAs(
          "rural",
          "/v1/sources/rural/patients",
          Map.of("patients", List.of(statement), "enroll", true));
    }
    for (int revision : List.of(2, 3)) {
      client.sendFacts(
          "rural",
          facts
              .createEgfrBuilder("described", "filed", 1, 70)
              .namespace(new Observation.Namespace("A", "exact"))
              .reissueRevision(revision)
              .restatementRevision(revision)
              .build());
    }
    client.recordRead("/v1/identity/duplicates?asOf=" + client.readSystemTime());
  }

  private void registerAll() {
    SOURCE_KINDS.forEach(kind -> client.putSource(kind, Source.of(kind)));
    client.putSource("rural", new Source("clinic", Duration.ofDays(9), "linked", "America/Denver"));
    sendWatermarks();
    enrollMembers(VISITED_IDS);
    enrollMembers(UNVISITED_IDS);
    var identifiers = List.of(new Identifier("rural", "deceased"));
    admin.enrollMembers(
        List.of(new Member("deceased", "Zoë", "1931", "other", "2026-03-05", identifiers)));
    client.registerDevice("tablet", "nurse");
    client.registerDevice("spare", "nurse");
    Instant visitStart = start.plus(Duration.ofDays(2));
    admin.scheduleVisits(
        VISITED_IDS.stream()
            .map(memberId -> new Visit("visit-" + memberId, "nurse", memberId, visitStart, false))
            .toList());
    // A resend of the first request must get its original system time, and not restore the visit.
    for (boolean cancelled : List.of(false, true)) {
      var visit = new Visit("cancelled", "nurse", "timer", visitStart, cancelled);
      client.recordAnswer("/v1/visits", null, Map.of("visits", List.of(visit)), 200, "");
    }
  }

  private void sendOriginalFacts() {
    for (String patientId :
        Stream.concat(VISITED_IDS.stream(), Stream.of("indeterminate", "timer", "late")).toList()) {
      client.sendFacts("clinic", facts.createMetforminOrder(patientId));
    }
    VISITED_IDS.forEach(id -> client.sendFacts("lab", facts.createEgfr(id, 0, 24)));
    String earlier = start.minus(Duration.ofDays(1)).toString();
    String later = start.plus(Duration.ofDays(1)).toString();
    client.sendFacts(
        "lab",
        facts.createEgfrBuilder("unchanged", "contradicting", 1, 60).validFrom(earlier).build(),
        facts.createEgfrBuilder("timer", "future", 1, 40).validFrom(later).build(),
        facts.createEgfr("indeterminate", 1, "not measurable"),
        facts.createEgfr("late", 1, 40),
        facts.createEgfr("unlinked", 1, 40));
    client.sendFacts("rural", facts.createEveryType("deceased"));
    enrollMembers(List.of("late"));
  }

  private void decideOnTwoDevices() {
    firstPackages = client.downloadPackages("tablet", List.of());
    List<MemberPackage> sparePackages = client.downloadPackages("spare", List.of());
    client.recordUpload("tablet", createActions(firstPackages, "accept"));
    client.recordUpload("spare", createActions(sparePackages.subList(0, 1), "dismiss"));
    client.recordUpload(
        "spare", createActions(client.downloadPackages("spare", sparePackages), "defer"));
    MemberPackage shown = findFirstPackage("unchanged");
    String recommendationId = shown.recommendations().getFirst().recommendationId();
    client.recordUpload(
        "tablet",
        List.of(
            createAction("unchanged", "no-such-package", recommendationId, 1, "accept"),
            createAction("unchanged", shown.packageId(), recommendationId, 99, "accept"),
            createAction("unchanged", shown.packageId(), recommendationId, 1, "no-such-kind")));
  }

  private void reviseFacts() {
    client.sendFacts(
        "lab", facts.createEgfr("corrected", 1, 26), facts.createEgfr("corrected", 1, 27));
    client.sendFacts("lab", Observation.ofRetraction("retracted", "egfr-retracted", 1));
    client.sendFacts("lab", facts.createReissuedEgfr(10, 31));
    client.sendFacts("lab", Observation.ofRetraction("revised", "reissued", 20));
    client.sendFacts("lab", facts.createReissuedEgfr(30, 32));
    client.sendFacts("lab", facts.createEgfrBuilder("revised", "misfiled", 1, 70).build());
    String earlier = start.minus(Duration.ofDays(200)).toString();
    client.sendFacts(
        "lab",
        facts.createEgfrBuilder("indeterminate", "misfiled", 2, 70).validFrom(earlier).build());
    client.sendFacts("lab", Observation.ofWrongPatient("survivor", "wrong-patient", 2));
    client.sendFacts(
        "lab",
        facts.createEgfrBuilder("revised", "order-1/egfr", 1, 72).groupPrefix("order-1/").build());
    client.sendFacts("lab", Observation.ofPrefixRetraction("timer", "order-2/", 2));
    client.sendFacts(
        "claims",
        facts.createDiabetesClaim("revised", "claim-7/line-1", 1),
        facts.createDiabetesClaim("revised", "claim-7/line-2", 1));
    client.sendFacts(
        "claims",
        Observation.ofPrefixRetraction("revised", "claim-7/", 2),
        facts.createDiabetesClaim("revised", "claim-7/line-1", 2));
  }

  private void changeIdentities() {
    admin.mergeMembers(new Merge("merge-1", "merged", "survivor", "same person"));
    assertThrows(
        ApiException.class,
        () -> admin.mergeMembers(new Merge("refused", "merged", "survivor", "same person")));
    admin.post(
        "/v1/identity/splits",
        Map.of(
            "changeId", "split-1",
            "memberId", "split",
            "identifiers", List.of(new Identifier("lab", "split")),
            "intoMemberId", "target",
            "reason", "two people",
            "member", Map.of("name", "Other", "birthDate", "1960-04", "sex", "male")));
  }

  private void quarantineRows() {
    List<QuarantineItem> items =
        Stream.of("replayed", "resolved", "open")
            .map(id -> new QuarantineItem(id, "weights.csv", 2, "no date", "csv", "a,b"))
            .toList();
    var archived =
        List.of(
            new ObservationBatch.ArchivedMessage("schedule", "MSH|^~\\&|", List.of("scheduled")));
    client.sendBatch("home", new ObservationBatch(List.of(), null, items, null, archived));
    var dependency = Map.of("recordId", "r", "targetId", "t", "targetVersion", "1", "content", "c");
    client.postAs(
        "home", "/v1/sources/home/dependencies", Map.of("dependencies", List.of(dependency)));
    client.sendBatch("home", new ObservationBatch(List.of(), null, null, List.of("replayed")));
    admin.post("/v1/sources/home/quarantine/resolved/resolution", Map.of("reason", "a total row"));
  }

  /** Gives one member a record for each reason of {@code cannotAssess}, and then maps a code. */
  private void sendUnknownRecords() {
    enrollMembers(List.of("unknown"));
    var item =
        new QuarantineItem(
            "named", "a.hl7", 1, "no date", "hl7v2", "", List.of("unknown"), List.of("lab"));
    List<Observation> rows =
        List.of(
            facts.createMetforminOrder("unknown", "2001-01-01"),
            facts.createEgfr("unknown", 1, "cancelled"),
            Observation.builder("unknown", "local", 1)
                .type("medicationStatement")
                .code("urn:local", "1")
                .otherCoding("urn:other", "2", "tablets")
                .validFrom(start.toString())
                .build());
    client.sendBatch("clinic", new ObservationBatch(rows, null, List.of(item), null));
    waitUntilEvaluated("unknown");
    recordMembers(List.of("unknown"));
    client.recordRead("/v1/sources/clinic/unclassified-codes?asOf=" + client.readSystemTime());
    var mapping = Map.of("system", "urn:local", "code", "1", "ignore", true);
    client.sendAsAdmin("PUT", "/v1/sources/clinic/code-map", Map.of("mappings", List.of(mapping)));
    waitUntilEvaluated("unknown");
    recordMembers(List.of("unknown"));
  }

  /** A block of 64 KiB is always compacted. The correction after it stays in the chart's tail. */
  private void sealChartSegment() {
    enrollMembers(List.of("sealed"));
    client.sendFacts("lab", facts.createEgfr("sealed", 1, 40));
    client.sendFacts("clinic", facts.createLargeOrders("sealed"));
    client.sendFacts("lab", facts.createEgfr("sealed", 2, 24));
    waitUntilEvaluated("sealed");
    String asOf = "asOf=" + client.readSystemTime();
    for (String field : List.of("severity", "supportingOmitted", "contradictingOmitted")) {
      client.recordAnswer(
          "/v1/members/sealed/recommendations?" + asOf,
          null,
          null,
          200,
          "/recommendations/0/" + field);
    }
    client.recordAnswer(
        "/v1/members/sealed/facts?history=true&" + asOf, null, null, 200, "/facts/21/recordId");
  }

  /** The second correction gives the result a code that no rule reads. */
  private void updateAndResolveReview() {
    acceptRecommendation("reviewed", "reviewed", 1, "");
    client.sendFacts("lab", facts.createEgfr("reviewed", 2, 26));
    waitUntilEvaluated("reviewed");
    client.sendFacts(
        "lab",
        facts
            .createEgfrBuilder("reviewed", "egfr-reviewed", 3, 26)
            .code("http://loinc.org", "718-7")
            .value(13, "g/dL")
            .build());
    waitUntilEvaluated("reviewed");
    String reviewId = recordLastReview().required("reviewId").asText();
    admin.post("/v1/reviews/" + reviewId + "/resolution", Map.of("note", "called the clinician"));
    client.recordRead("/v1/reviews?status=all&limit=1000&asOf=" + client.readSystemTime());
  }

  /** From the fourth correction on, an action's notices derive from the series. */
  private void repeatCorrection() {
    acceptRecommendation("recorrected", "recorrected", 2, "");
    for (int revision = 2; revision <= 6; revision++) {
      client.sendFacts("lab", facts.createEgfr("recorrected", revision, 24 - revision));
      waitUntilEvaluated("recorrected");
    }
    client.recordRead("/v1/reviews?memberId=recorrected&asOf=" + client.readSystemTime());
  }

  /** Past 1 MiB of actions, a merge and a review abridge the notes of the earlier ones. */
  private void undermineManyActions() {
    acceptRecommendation("decided", "busy", 70, "n".repeat(16_000));
    mergeAndRetract("decided", "inheriting");
    recordLastReview();
  }

  /** Past 4 MiB, actions are only counted. */
  private void exceedActionLimit() {
    acceptRecommendation("counted", "flooded", 6000, "\u20ac".repeat(200));
    Instant beforeRetraction = client.readSystemTime();
    mergeAndRetract("counted", "counting");
    client.recordRead(
        "/v1/members/counting/changes?limit=3&from=%s&asOf=%s"
            .formatted(beforeRetraction, client.readSystemTime()));
    client.recordRead("/v1/reviews?limit=3&memberId=counting&asOf=" + client.readSystemTime());
  }

  /** A reply has 500 notices, so it ends within the three of the last member. */
  private void exceedNoticeLimit() {
    List<String> memberIds = IntStream.range(0, 167).mapToObj(index -> "noticed-" + index).toList();
    enrollMembers(memberIds);
    client.registerDevice("noticed", "district-nurse");
    Instant visitStart = client.readSystemTime().plus(Duration.ofDays(1));
    admin.scheduleVisits(
        memberIds.stream()
            .map(id -> new Visit(id, "district-nurse", id, visitStart, false))
            .toList());
    client.sendFacts(
        "clinic", memberIds.stream().map(facts::createMetforminOrder).toArray(Observation[]::new));
    for (int value : List.of(24, 23, 22)) {
      client.sendFacts(
          "lab",
          memberIds.stream()
              .map(id ->
                  facts
                      .createEgfrBuilder(id, id + "-" + value, 1, value)
                      .validFrom(start.plusSeconds(30 - value).toString())
                      .build())
              .toArray(Observation[]::new));
      memberIds.forEach(this::waitUntilEvaluated);
      client.sendUpload(
          "noticed", createActions(client.downloadPackages("noticed", List.of()), "accept"));
    }
    Instant beforeRetraction = client.readSystemTime();
    client.sendFacts(
        "clinic",
        memberIds.stream()
            .map(id -> Observation.ofRetraction(id, "metformin-" + id, 2))
            .toArray(Observation[]::new));
    memberIds.forEach(this::waitUntilEvaluated);
    var request = new SyncRequest(List.of(), List.of(), null, beforeRetraction);
    EmbeddedCluster.POLLING.waitForValue(
        "the device has 500 notices",
        () -> client.sendSync("noticed", request).notices().size(),
        count -> count == 500);
  }

  private void recordDecisionCounts() {
    node.waitUntilLogged("cireda.DecisionCounts.Count.reason");
    client.recordRead("/v1/reports/decisions?asOf=" + client.readSystemTime());
  }

  /** Enrolls the member with a recommendation, which a new device accepts repeatedly. */
  private void acceptRecommendation(
      String memberId, String deviceId, int actionCount, String note) {
    enrollMembers(List.of(memberId));
    client.sendFacts("clinic", facts.createMetforminOrder(memberId));
    client.sendFacts("lab", facts.createEgfr(memberId, 1, 24));
    client.registerDevice(deviceId, "pharmacist-" + deviceId);
    String devicePath = "/v1/devices/" + deviceId;
    client.postAs(
        deviceId, devicePath + "/access", Map.of("memberId", memberId, "reason", "urgent"));
    MemberPackage shown = client.downloadPackages(deviceId, List.of()).getFirst();
    Action acceptance = createActions(List.of(shown), "accept").getFirst();
    List<ObjectNode> actions =
        IntStream.rangeClosed(1, actionCount)
            .mapToObj(
                sequence -> Json.MAPPER.<ObjectNode>valueToTree(acceptance.withSequence(sequence)))
            .map(action -> action.put("note", note))
            .toList();
    var batches = new ArrayList<>(List.of(actions.subList(0, 1)));
    batches.addAll(Lists.partition(actions.subList(1, actionCount), 1000));
    for (List<ObjectNode> batch : batches) {
      client.postAs(deviceId, devicePath + "/sync", Map.of("packages", "none", "actions", batch));
    }
  }

  private void mergeAndRetract(String memberId, String survivorId) {
    enrollMembers(List.of(survivorId));
    admin.mergeMembers(new Merge("merge-" + memberId, memberId, survivorId, "same person"));
    client.sendFacts("lab", Observation.ofRetraction(memberId, "egfr-" + memberId, 2));
    waitUntilEvaluated(survivorId);
  }

  private JsonNode recordLastReview() {
    String path = "/v1/reviews?limit=1000&asOf=" + client.readSystemTime();
    JsonNode items = admin.get(path).required("items");
    client.recordAnswer(path, null, null, 200, "/items/" + (items.size() - 1));
    return items.required(items.size() - 1);
  }

  private void changeCredentials() {
    for (String role : List.of("auditor", "steward", "admin")) {
      client.recordAnswer("/v1/status", admin.registerUser(role, role), null, 200, "/nodeId");
    }
    admin.post(
        "/v1/users",
        Map.of("userId", "scheduler", "role", "scheduler", "expiresAt", "2100-01-01T00:00:00Z"));
    String revokedToken = admin.registerUser("former", "auditor");
    admin.post("/v1/credentials/revocations", Map.of("kind", "user", "id", "former"));
    client.recordAnswer("/v1/sources", revokedToken, null, 401, "/code");
    int generation = admin.get("/.well-known/jwks.json").required("generation").asInt() + 1;
    admin.post(
        "/v1/admin/signing-keys", Map.of("generation", generation, "revokeBefore", generation));
  }

  /** Opens more members than is usual, and misspells a field of an action. */
  private void misuseDevice() {
    client.registerDevice("misused", "locum");
    Stream.concat(VISITED_IDS.stream(), UNVISITED_IDS.stream())
        .forEach(id ->
            client.postAs(
                "misused",
                "/v1/devices/misused/access",
                Map.of("memberId", id, "reason", "covering")));
    client.postAs(
        "misused",
        "/v1/devices/misused/sync",
        Map.of(
            "packages",
            "none",
            "actions",
            List.of(Map.of("sequence", 1, "memberId", "unchanged", "notes", "text"))));
  }

  /** Only a batch that link changes have voided twice is routed by the catalog. */
  private void sendFactsDuringLinkChanges(int round) {
    List<String> memberIds =
        IntStream.range(round * RACE_COUNT, (round + 1) * RACE_COUNT)
            .mapToObj(index -> "duplicate-" + index)
            .toList();
    enrollMembers(memberIds);
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (String id : memberIds) {
      var merge = new Merge(id, id, "routed", "same");
      writes.add(runAsync(() -> admin.mergeMembers(merge), Thread::startVirtualThread));
      Observation claim = facts.createDiabetesClaim(id, "claim-" + id, 1);
      writes.add(runAsync(() -> client.sendFacts("claims", claim), Thread::startVirtualThread));
    }
    writes.forEach(CompletableFuture::join);
  }

  /** A sync evaluates a member only if it overtakes the background recomputation. */
  private void syncPendingMember() {
    enrollMembers(List.of("synced"));
    client.registerDevice("on-call", "doctor");
    client.postAs(
        "on-call", "/v1/devices/on-call/access", Map.of("memberId", "synced", "reason", "urgent"));
    client.sendFacts("clinic", facts.createMetforminOrder("synced"));
    for (int revision = 1; revision <= RACE_COUNT; revision++) {
      client.sendFacts("lab", facts.createEgfr("synced", revision, revision % 2 == 0 ? 40 : 60));
      client.downloadPackages("on-call", List.of());
    }
  }

  /** The last sync is committed twice, because it carries an unscheduled access. */
  private void renewPackages() {
    client.sendAsAdmin("PUT", "/v1/clinicians/doctor/access-limit", Map.of("maxCount", 250));
    Tablet tablet = client.createTablet("on-call");
    for (int count = 0; count < 3; count++) {
      tablet.sync();
    }
    Member member = createMember("synced");
    admin.enrollMembers(
        List.of(
            new Member(
                member.memberId(),
                "Renamed",
                member.birthDate(),
                member.sex(),
                null,
                member.identifiers())));
    tablet.sync();
    tablet.syncWithAccess(UNVISITED_IDS.getFirst(), "on call");
  }

  /** The rules that conclude from absence fire for "recovered" only after the silence. */
  private void recoverSourcesAfterSilence() {
    admin.advanceClock(Duration.ofHours(36));
    client.sendFacts("claims", facts.createDiabetesClaim("recovered", "claim-1", 1));
    waitUntilEvaluated("recovered");
    waitUntilEvaluated("timer");
    recordMembers(List.of("recovered"));
    sendWatermarks();
    waitUntilEvaluated("recovered");
  }

  private void activateNewRuleVersion() {
    String bundle = admin.get("/v1/rules").required("bundle").asText();
    String changed = bundle.replaceFirst("(id: metformin-renal\\s+version: )", "$11");
    admin.post("/v1/rules/activate", changed.getBytes(UTF_8));
  }

  private void waitUntilEvaluated(String memberId) {
    EmbeddedCluster.POLLING.waitUntil(
        memberId + " is evaluated",
        () ->
            !admin
                .get("/v1/members/" + memberId + "/recommendations")
                .toString()
                .contains("pendingRecompute"));
  }

  private void sendWatermarks() {
    var heartbeat = ObservationBatch.of(List.of(), client.readSystemTime());
    SOURCE_KINDS.forEach(sourceId -> client.sendBatch(sourceId, heartbeat));
  }

  /** Returns the system time of the reads. */
  private Instant recordMembers(List<String> memberIds) {
    Instant asOf = client.readSystemTime();
    for (String memberId : memberIds) {
      String member = "/v1/members/" + memberId;
      Stream.of("?", "/facts?", "/facts?history=true&", "/recommendations?", "/actions?")
          .forEach(resource -> client.recordRead(member + resource + "asOf=" + asOf));
    }
    return asOf;
  }

  private void recordVersions(String memberId, String ruleId, Instant asOf) {
    client.recordRead(
        "/v1/members/%s/recommendations/%s:%s/versions?asOf=%s"
            .formatted(memberId, memberId, ruleId, asOf));
  }

  private void recordCatalog() {
    Instant asOf = client.readSystemTime();
    Stream.of("/v1/sources?", "/v1/sources/home/quarantine?", "/v1/identity/changes?")
        .forEach(path -> client.recordRead(path + "asOf=" + asOf));
  }

  private MemberPackage findFirstPackage(String memberId) {
    return firstPackages.stream()
        .filter(shown -> shown.memberId().equals(memberId))
        .findFirst()
        .orElseThrow();
  }

  private List<Action> createActions(List<MemberPackage> packages, String kind) {
    List<Action> actions = new ArrayList<>();
    for (MemberPackage shown : packages) {
      for (Recommendation item : shown.recommendations()) {
        actions.add(
            createAction(
                shown.memberId(),
                shown.packageId(),
                item.recommendationId(),
                item.version(),
                kind));
      }
    }
    return actions;
  }

  private Action createAction(
      String memberId, String packageId, String recommendationId, int version, String kind) {
    return new Action(
        0,
        memberId,
        packageId,
        recommendationId,
        version,
        kind,
        start,
        kind.equals("dismiss") ? "known" : null,
        "Zoë",
        kind.equals("defer") ? start.plus(Duration.ofDays(30)) : null);
  }

  private void enrollMembers(List<String> memberIds) {
    admin.enrollMembers(memberIds.stream().map(FixtureWorkload::createMember).toList());
  }

  private static Member createMember(String memberId) {
    List<Identifier> identifiers =
        Stream.of("lab", "clinic", "claims").map(id -> new Identifier(id, memberId)).toList();
    return new Member(memberId, "Patient " + memberId, "1960-01-02", "female", null, identifiers);
  }
}
