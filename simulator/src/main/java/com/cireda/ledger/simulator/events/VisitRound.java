package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.SyncReport;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.Meter;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Random findings, retractions, feed rows, merges, splits and filings for two people and one
 * tablet. Every verdict, chart and review is compared with a model. Each fact has a code of its
 * own.
 */
final class VisitRound {
  private static final int STEP_COUNT = 40;
  private static final double STEP_SECONDS = 0.05;
  private static final String SYSTEM = "urn:cireda:simulation";

  /** {@code isConflict} once the identity has changed after the action's package. */
  private record QueuedAction(Action action, boolean isConflict) {
    String getCode() {
      return Objects.requireNonNull(action.observation()).code();
    }
  }

  private final String survivorId;
  private final String mergedId;
  private final String sourceId;
  private final Transport transport;
  private final AdminClient admin;
  private final RandomGenerator random;
  private final Meter meter;
  private final String counterPrefix;
  private final Tablet tablet;

  private final Map<String, String> ownersByCode = new TreeMap<>();
  private final Set<String> codesFiledWhileMerged = new TreeSet<>();
  private final Set<String> reviewedCodes = new TreeSet<>();
  private final List<Finding> retractableFindings = new ArrayList<>();
  private final List<QueuedAction> queue = new ArrayList<>();
  private boolean isMerged;
  private boolean hasOutdatedPackages;

  VisitRound(
      String id,
      String sourceId,
      Transport transport,
      AdminClient admin,
      RandomGenerator random,
      Meter meter,
      String counterPrefix) {
    survivorId = id + "-a";
    mergedId = id + "-b";
    this.sourceId = sourceId;
    this.transport = transport;
    this.admin = admin;
    this.random = random;
    this.meter = meter;
    this.counterPrefix = counterPrefix;
    for (String memberId : List.of(survivorId, mergedId)) {
      admin.post(
          "/v1/members",
          Map.of(
              "members",
              List.of(
                  Map.of(
                      "memberId",
                      memberId,
                      "name",
                      memberId,
                      "birthDate",
                      "1950-01-02",
                      "sex",
                      "female",
                      "identifiers",
                      List.of(new Identifier(sourceId, memberId))))));
      admin.scheduleVisits(
          List.of(
              new Visit(
                  memberId,
                  id,
                  memberId,
                  Watermarks.readClusterTime(admin).plus(Duration.ofDays(2)),
                  false)));
    }
    tablet =
        new Tablet(
            new DeviceClient(transport, id, admin.registerDevice(id, id)),
            new MemoryTabletStorage(),
            InstantSource.system());
  }

  void runSteps() throws InterruptedException {
    syncAndCheck();
    for (int step = 0; step < STEP_COUNT; step++) {
      String code = survivorId + "-" + step;
      switch (random.nextInt(9)) {
        case 0, 1, 2 -> recordFinding(code);
        case 3 -> retractFinding();
        case 4 -> sendRow(code);
        case 5 -> changeIdentity(code);
        default -> syncAndCheck();
      }
      meter.sleepFor(STEP_SECONDS);
    }
    syncAndCheck();
    syncAndCheck();
  }

  private String chooseMemberId() {
    return random.nextBoolean() ? survivorId : mergedId;
  }

  private String resolveMerge(String memberId) {
    return isMerged ? survivorId : memberId;
  }

  private void recordFinding(String code) {
    List<PackageView> held = tablet.getPackages();
    MemberPackage shown = held.get(random.nextInt(held.size())).payload();
    queue.add(
        new QueuedAction(
            tablet.recordFinding(shown, Finding.ofVital(new Coding(SYSTEM, code, null), 1, "1")),
            hasOutdatedPackages));
  }

  /** Syncs at once, so that the retraction is never a conflict. */
  private void retractFinding() {
    syncAndCheck();
    retractableFindings.removeIf(finding -> !ownersByCode.containsKey(finding.code()));
    if (!retractableFindings.isEmpty()) {
      Finding finding = retractableFindings.remove(random.nextInt(retractableFindings.size()));
      String memberId = resolveMerge(Objects.requireNonNull(ownersByCode.get(finding.code())));
      queue.add(
          new QueuedAction(
              tablet.retractFinding(tablet.findPackage(memberId).orElseThrow().payload(), finding),
              false));
      syncAndCheck();
    }
  }

  private void sendRow(String code) {
    String patientId = chooseMemberId();
    Observation row =
        Observation.builder(patientId, code, 1)
            .type("vital")
            .code(SYSTEM, code)
            .value(1, "1")
            .validFrom(Watermarks.readClusterTime(admin).toString())
            .build();
    transport.execute(
        Request.of(
            "POST",
            "/v1/sources/" + sourceId + "/observations",
            admin.getSourceToken(sourceId),
            Map.of("observations", List.of(row))));
    ownersByCode.put(code, patientId);
  }

  private void changeIdentity(String changeId) {
    if (isMerged) {
      admin.splitMember(
          new Split(
              changeId,
              survivorId,
              List.of(new Identifier(sourceId, mergedId)),
              mergedId,
              "Different people"));
      codesFiledWhileMerged.stream().filter(ownersByCode::containsKey).forEach(reviewedCodes::add);
    } else {
      admin.mergeMembers(new Merge(changeId, mergedId, survivorId, "Probable duplicate"));
    }
    isMerged = !isMerged;
    hasOutdatedPackages = true;
    queue.replaceAll(queued -> new QueuedAction(queued.action(), true));
  }

  private void syncAndCheck() {
    SyncReport report = tablet.sync();
    expectEqual("the sync's failure", report.failure(), null);
    expectEqual(
        "outcomes",
        report.results().stream().map(SyncReply.Result::outcome).toList(),
        queue.stream().map(queued -> queued.isConflict() ? "conflict" : "applied").toList());
    for (QueuedAction queued : queue) {
      if (queued.action().kind().equals("retract")) {
        ownersByCode.remove(queued.getCode());
      } else if (queued.isConflict()) {
        reviewedCodes.add(queued.getCode());
      } else {
        fileInModel(queued.getCode(), queued.action().memberId());
      }
      retractableFindings.add(queued.action().observation());
    }
    meter.addCount(counterPrefix + ".findingCount", queue.size());
    queue.clear();
    hasOutdatedPackages = false;
    checkCharts();
    fileReviewedFindings();
  }

  private void checkCharts() {
    for (String memberId : new TreeSet<>(List.of(survivorId, resolveMerge(mergedId)))) {
      expectEqual(
          "the chart of " + memberId,
          Objects.requireNonNull(tablet.findPackage(memberId).orElseThrow().payload().chart())
              .vitals()
              .items()
              .stream()
              .map(item -> item.fact().code() + (item.disputed() ? " disputed" : ""))
              .sorted()
              .toList(),
          ownersByCode.entrySet().stream()
              .filter(owner -> resolveMerge(owner.getValue()).equals(memberId))
              .map(owner ->
                  owner.getKey() + (reviewedCodes.contains(owner.getKey()) ? " disputed" : ""))
              .sorted()
              .toList());
      meter.addCount(counterPrefix + ".chartCount", 1);
    }
  }

  private void fileReviewedFindings() {
    var reviewIdsByCode = new TreeMap<String, String>();
    for (String memberId : List.of(survivorId, mergedId)) {
      admin
          .getAllPages("/v1/reviews?memberId=" + memberId, "items")
          .forEach(review ->
              reviewIdsByCode.put(
                  review.at("/action/observation/code").asText(), review.get("reviewId").asText()));
    }
    expectEqual("the findings in review", reviewIdsByCode.keySet(), reviewedCodes);
    reviewIdsByCode.forEach((code, reviewId) -> {
      String memberId = resolveMerge(chooseMemberId());
      admin.post(
          "/v1/reviews/" + reviewId + "/resolution",
          Map.of("note", "Asked the nurse", "fileUnder", memberId));
      String ownerId = ownersByCode.get(code);
      if (ownerId == null || !resolveMerge(ownerId).equals(memberId)) {
        fileInModel(code, memberId);
      }
    });
    meter.addCount(counterPrefix + ".reviewCount", reviewIdsByCode.size());
    reviewedCodes.clear();
  }

  private void fileInModel(String code, String memberId) {
    ownersByCode.put(code, memberId);
    if (isMerged) {
      codesFiledWhileMerged.add(code);
    } else {
      codesFiledWhileMerged.remove(code);
    }
  }

  private void expectEqual(String subject, @Nullable Object actual, @Nullable Object expected) {
    if (!Objects.equals(actual, expected)) {
      meter.addFailure(
          "Visit of %s: %s is %s, expected %s".formatted(survivorId, subject, actual, expected));
    }
  }
}
