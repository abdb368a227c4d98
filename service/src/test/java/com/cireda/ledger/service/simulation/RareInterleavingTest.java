package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Recomputation;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Verdict.Reason;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.advice.StandingVersions;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.service.view.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences that {@link SimulationTest}'s default seeds rarely reach. Member a has an alert. */
class RareInterleavingTest {
  private static final long START_TIME = TimeUnit.DAYS.toMicros(20_000);
  private static final Fact ALLERGY =
      Fact.newBuilder()
          .setSourceId("clinic")
          .setPatientId("a")
          .setRecordId("allergy")
          .setRevision(1)
          .setType(Fact.Type.ALLERGY)
          .setSystem("urn:drugs")
          .setCode("1")
          .build();
  private static final Fact ORDER =
      ALLERGY.toBuilder()
          .setRecordId("order")
          .setType(Fact.Type.MEDICATION_ORDER)
          .setValidFrom(START_TIME - TimeUnit.DAYS.toMicros(100))
          .build();

  private final Random random = new Random(0);
  private final SimulatedCluster cluster =
      new SimulatedCluster(random, new Scheduler(random), new Coverage(), START_TIME);
  private final Cluster gateway = cluster.connectGateway(_ -> {});
  private final Ledger ledger = new Ledger(gateway);
  private Principal clinic;
  private Principal device;

  @BeforeEach
  void setUp() {
    ledger.getRules().bootstrapRules(RuleBundles.readBundledSource());
    var source =
        Source.newBuilder()
            .setSourceId("clinic")
            .setKind(Source.Kind.CLINIC)
            .setMaxLagMicros(TimeUnit.DAYS.toMicros(1));
    clinic = ledger.getAccess().putSource(ROOT, source.build()).principal();
    device = ledger.getAccess().putDevice(ROOT, "first", "clinician").principal();
    for (String id : List.of("a", "b", "c")) {
      var identifier = Identifier.newBuilder().setSourceId("clinic").setPatientId(id);
      ledger
          .getSetup()
          .enrollMembers(
              ROOT,
              List.of(Member.newBuilder().setMemberId(id).addIdentifiers(identifier).build()));
    }
    var visit =
        Visit.newBuilder()
            .setVisitId("visit")
            .setClinicianId("clinician")
            .setMemberId("a")
            .setStart(START_TIME);
    ledger.getSetup().putVisits(ROOT, List.of(visit.build()));
    ingestFacts(OptionalLong.empty(), ALLERGY, ORDER);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reviewsARetractionOnceWhereverMergesMovedTheFact(int mergeCountBeforeRetraction) {
    assertThat(uploadAcceptance(device, 1, downloadPackage(device))).isEqualTo(Reason.APPLIED);
    List<String> memberIds = List.of("a", "b", "c");
    for (int index = 0; index < memberIds.size(); index++) {
      if (index == mergeCountBeforeRetraction) {
        retractAllergy(2);
      }
      if (index + 1 < memberIds.size()) {
        var merge =
            IdentityChange.newBuilder()
                .setChangeId("merge" + index)
                .setFromMemberId(memberIds.get(index));
        ledger
            .getIdentity()
            .commitChange(ROOT, merge.setIntoMemberId(memberIds.get(index + 1)).build());
      }
    }
    downloadPackage(device);
    assertOneRetractionReview();
  }

  @Test
  void readsTheUncachedStandingVersionsOfEachDeviceOnce() {
    downloadPackage(device);
    ledger.getAccess().putDevice(ROOT, "second", "clinician");
    downloadPackage(device);
    var versions = new StandingVersions(gateway, true);
    assertThat(versions.readNextDevice(_ -> true))
        .toIterable()
        .map(version -> version.getRuleId())
        .containsExactly("drug-allergy");
    assertThat(versions.readNextDevice(_ -> false)).isExhausted();
    assertThat(versions.readNextDevice(_ -> true)).isNull();
  }

  @Test
  void reviewsARetractionOnceWhenASplitReturnsTheFactToItsMember() {
    assertThat(uploadAcceptance(device, 1, downloadPackage(device))).isEqualTo(Reason.APPLIED);
    var change = IdentityChange.newBuilder().setChangeId("merge");
    ledger
        .getIdentity()
        .commitChange(ROOT, change.setFromMemberId("a").setIntoMemberId("b").build());
    retractAllergy(2);
    change
        .setChangeId("split")
        .setKind(IdentityChange.Kind.SPLIT)
        .addIdentifiers(Identifier.newBuilder().setSourceId("clinic").setPatientId("a"));
    ledger
        .getIdentity()
        .commitChange(ROOT, change.setFromMemberId("b").setIntoMemberId("a").build());
    downloadPackage(device);
    assertOneRetractionReview();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reviewsADecisiveCorrectionThatAMergeMovesBeforeItsEvaluation(boolean isRefuted) {
    assertThat(uploadAcceptance(device, 1, downloadPackage(device))).isEqualTo(Reason.APPLIED);
    ingestFacts(
        OptionalLong.empty(), ALLERGY.toBuilder().setRevision(2).setNegated(isRefuted).build());
    var merge = IdentityChange.newBuilder().setChangeId("merge");
    ledger
        .getIdentity()
        .commitChange(ROOT, merge.setFromMemberId("a").setIntoMemberId("b").build());
    assertThat(listOpenReviews()).hasSize(isRefuted ? 1 : 0);
  }

  @Test
  void reviewsARetractionOnceWhenALaterRevisionRepeatsIt() {
    assertThat(uploadAcceptance(device, 1, downloadPackage(device))).isEqualTo(Reason.APPLIED);
    retractAllergy(2);
    downloadPackage(device);
    retractAllergy(3);
    ingestFacts(OptionalLong.empty(), ORDER.toBuilder().setRecordId("another order").build());
    downloadPackage(device);
    assertOneRetractionReview();
  }

  /** Member a acted on a fact of identifier a, and was then merged into b, and b into c. */
  @ParameterizedTest
  @CsvSource({
    "a, d, true, true",
    "a, a, false, true",
    "a, b, false, true",
    "b, d, false, false",
    "b, a, true, true",
    "b, b, true, true"
  })
  void aSplitReviewsAndTracesTheActionsOfMergedMembers(
      String movedPatientId, String intoMemberId, boolean isReviewed, boolean isTraced) {
    assertThat(uploadAcceptance(device, 1, downloadPackage(device))).isEqualTo(Reason.APPLIED);
    var change = IdentityChange.newBuilder();
    ledger
        .getIdentity()
        .commitChange(
            ROOT, change.setChangeId("first").setFromMemberId("a").setIntoMemberId("b").build());
    ledger
        .getIdentity()
        .commitChange(
            ROOT, change.setChangeId("second").setFromMemberId("b").setIntoMemberId("c").build());
    change
        .setChangeId("split")
        .setKind(IdentityChange.Kind.SPLIT)
        .addIdentifiers(Identifier.newBuilder().setSourceId("clinic").setPatientId(movedPatientId));
    ledger
        .getIdentity()
        .commitChange(ROOT, change.setFromMemberId("c").setIntoMemberId(intoMemberId).build());

    assertThat(listOpenReviews())
        .extracting(ReviewView::cause, review -> review.action().getMemberId())
        .isEqualTo(isReviewed ? List.of(tuple(ReviewItem.Cause.SPLIT, "a")) : List.of());
    Trace trace =
        ledger
            .getIdentity()
            .traceChange(ROOT, "split", new PageRequest(OptionalLong.empty(), "", 1000))
            .value();
    assertThat(trace.actions())
        .extracting(ActionView::getMemberId)
        .isEqualTo(isTraced ? List.of("a") : List.of());
  }

  @Test
  void anUnrelatedCorrectionKeepsAWarningWhoseFillLapsedWhileThePharmacyIsBehind() {
    long day = TimeUnit.DAYS.toMicros(1);
    for (Source.Kind kind : List.of(Source.Kind.LAB, Source.Kind.PHARMACY, Source.Kind.CLAIMS)) {
      var source = Source.newBuilder().setSourceId(kind.name()).setKind(kind);
      source.setMaxLagMicros(kind == Source.Kind.PHARMACY ? day : 365 * day);
      Principal principal = ledger.getAccess().putSource(ROOT, source.build()).principal();
      var heartbeat =
          new IngestionService.Batch(
              kind.name(), List.of(), OptionalLong.of(START_TIME), List.of(), List.of());
      ledger.getIngestion().ingestBatch(principal, kind.name(), _ -> heartbeat);
    }
    Fact.Builder warfarinFill =
        ORDER.toBuilder()
            .setRecordId("fill")
            .setType(Fact.Type.MEDICATION_DISPENSE)
            .setSystem("http://www.nlm.nih.gov/research/umls/rxnorm")
            .setCode("855332")
            .setValidFrom(START_TIME - 59 * day)
            .setDaysSupply(30);
    Fact.Builder inr =
        ORDER.toBuilder()
            .setRecordId("inr")
            .setType(Fact.Type.LAB)
            .setSystem("http://loinc.org")
            .setCode("6301-6")
            .setValue(2.5)
            .setValidFrom(START_TIME - 100 * day);
    ingestFacts(OptionalLong.empty(), warfarinFill.build(), inr.build());
    assertThat(listRuleIds(downloadPackage(device))).contains("inr-overdue");

    ledger.getSetup().advanceClock(ROOT, 2 * day);
    ledger.getSetup().grantUnscheduledAccess(device, "a", "follow-up");
    ingestFacts(OptionalLong.empty(), inr.setRevision(2).setDisplay("INR").build());
    assertThat(listRuleIds(downloadPackage(device))).contains("inr-overdue");

    ingestFacts(OptionalLong.empty(), inr.setRevision(3).setValidFrom(START_TIME).build());
    assertThat(listRuleIds(downloadPackage(device))).doesNotContain("inr-overdue");
  }

  private static List<String> listRuleIds(PackageView shown) {
    return shown.advice().recommendations().stream().map(view -> view.id().ruleId()).toList();
  }

  private List<ReviewView> listOpenReviews() {
    return ledger
        .getReviews()
        .listReviews(ROOT, "", true, new PageRequest(OptionalLong.empty(), "", 10))
        .items()
        .stream()
        .map(item -> ((ExplainedReview) item).review())
        .toList();
  }

  private void retractAllergy(int revision) {
    ingestFacts(
        OptionalLong.empty(),
        ALLERGY.toBuilder().setRevision(revision).setStatus(Fact.Status.RETRACTED).build());
  }

  private void assertOneRetractionReview() {
    assertThat(listOpenReviews())
        .extracting(ReviewView::cause, review -> review.action().getMemberId())
        .containsExactly(tuple(ReviewItem.Cause.RETRACTION, "a"));
  }

  @Test
  void withdrawsARefutedAllergyWhileASourceIsBehind() {
    PackageView shown = downloadPackage(device);
    ingestFacts(OptionalLong.empty(), ALLERGY.toBuilder().setRevision(2).setNegated(true).build());
    assertThat(uploadAcceptance(device, 1, shown)).isEqualTo(Reason.WITHDRAWN);
  }

  @Test
  void ownDecisionDoesNotHideAnotherDevicesFromAnOlderPackage() {
    Principal other = ledger.getAccess().putDevice(ROOT, "second", "clinician").principal();
    PackageView older = downloadPackage(device);
    assertThat(uploadAcceptance(other, 1, downloadPackage(other))).isEqualTo(Reason.APPLIED);
    assertThat(uploadAcceptance(device, 1, downloadPackage(device))).isEqualTo(Reason.APPLIED);
    assertThat(uploadAcceptance(device, 2, older)).isEqualTo(Reason.ALREADY_DECIDED);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "100, true"})
  void reportsATimerUntilItsMemberIsEvaluated(long delayMinutes, boolean isSetAfterScan) {
    var replica =
        cluster.pickNode().getReplica(Keys.getPartition("a", SimulatedNode.PARTITION_COUNT));
    downloadPackage(device);
    if (isSetAfterScan) {
      assertThat(listOutdatedMembers(replica)).isEmpty();
    }
    long delayMicros = TimeUnit.MINUTES.toMicros(delayMinutes);
    ingestFacts(
        OptionalLong.empty(),
        ORDER.toBuilder().setRevision(2).setValidTo(START_TIME + delayMicros).build());
    downloadPackage(device);
    assertThat(listOutdatedMembers(replica)).isEmpty();

    ledger.getSetup().advanceClock(ROOT, delayMicros);

    assertThat(listOutdatedMembers(replica)).containsExactly("a");
    assertThat(listOutdatedMembers(replica)).containsExactly("a");
    downloadPackage(device);
    assertThat(listOutdatedMembers(replica)).isEmpty();
  }

  private List<String> listOutdatedMembers(SimulatedReplica replica) {
    replica.advanceTo(cluster.getLastPosition().index());
    return List.copyOf(replica.findOutdatedMembers());
  }

  @Test
  void anIdleScannerNoticesASourcesRecovery() {
    downloadPackage(device);
    var replica =
        cluster.pickNode().getReplica(Keys.getPartition("a", SimulatedNode.PARTITION_COUNT));
    replica.advanceTo(cluster.getLastPosition().index());
    assertThat(replica.findOutdatedMembers()).isEmpty();
    ingestFacts(OptionalLong.of(START_TIME));
    replica.advanceTo(cluster.getLastPosition().index());
    assertThat(replica.findOutdatedMembers()).contains("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decodesAgainWhenTheLocalTimeZoneIsOutdated(boolean invalidInOldZone) {
    var source = Source.newBuilder().setSourceId("clinic").setKind(Source.Kind.CLINIC);
    var zones = new ArrayList<String>();
    ledger
        .getIngestion()
        .ingestBatch(
            clinic,
            "clinic",
            zone -> {
              zones.add(zone);
              if (zone.isEmpty()) {
                ledger.getAccess().putSource(ROOT, source.setTimeZone("Asia/Tokyo").build());
                if (invalidInOldZone) {
                  throw new IllegalArgumentException("validTo must not precede validFrom");
                }
              }
              return new IngestionService.Batch(
                  "clinic", List.of(ORDER), OptionalLong.empty(), List.of(), List.of());
            });
    assertThat(zones).containsExactly("", "Asia/Tokyo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "fact", "sync", "timer", "rules", "recovery", "restart"})
  void replicasAgreeAfterChangeBetweenPreparingAndApplyingMemo(String change) {
    int partition = Keys.getPartition("a", SimulatedNode.PARTITION_COUNT);
    long hour = TimeUnit.HOURS.toMicros(1);
    ingestFacts(
        OptionalLong.empty(),
        ORDER.toBuilder().setRevision(2).setValidTo(START_TIME + hour).build());
    var replica = cluster.getNodes().getLast().getReplica(partition);
    replica.advanceTo(cluster.getLastPosition().index());
    Recomputation memo = replica.prepareRecomputation("a", replica.getAppliedIndex());
    assertThat(memo.getResult().getVersionsList()).hasSize(1);

    switch (change) {
      case "fact" ->
          ingestFacts(
              OptionalLong.empty(), ALLERGY.toBuilder().setRevision(2).setNegated(true).build());
      case "sync" -> downloadPackage(device);
      case "timer" ->
          cluster.connectGateway(_ -> {}).submitProposal(new Proposal().advanceClock(2 * hour));
      case "rules" -> {
        var activation = new Proposal();
        activation.editCatalog().setRuleBundle(RuleBundles.readBundledSource());
        cluster.connectGateway(_ -> {}).submitProposal(activation);
      }
      case "recovery" -> ingestFacts(OptionalLong.of(START_TIME));
      case "restart" -> {
        downloadPackage(device);
        replica.advanceTo(cluster.getLastPosition().index());
        cluster.getNodes().getLast().restart();
      }
      default -> {}
    }
    var proposal = new Proposal();
    proposal.editSlice(partition).addRecomputations(memo);
    cluster.connectGateway(_ -> {}).submitProposal(proposal);

    // The first node ignores memos.
    assertThat(cluster.getNodes().getLast().dumpRows())
        .isEqualTo(cluster.getNodes().getFirst().dumpRows());
    assertThat(cluster.getCoverage().getCounts())
        .containsKey(change.equals("none") ? "memo applied" : "memo rejected");
  }

  @Test
  void restartedReplicaAcceptsTheSameMemoAsARunningOne() {
    int partition = Keys.getPartition("a", SimulatedNode.PARTITION_COUNT);
    ingestFacts(
        OptionalLong.empty(), ORDER.toBuilder().setRevision(2).setDisplay("corrected").build());
    SimulatedNode running = cluster.getNodes().get(1);
    SimulatedNode restarted = cluster.getNodes().get(2);
    assertThat(restarted.dumpRows()).isEqualTo(running.dumpRows());
    var wrongMemo =
        running
            .getReplica(partition)
            .prepareRecomputation("a", cluster.getLastPosition().index())
            .toBuilder();
    wrongMemo.getResultBuilder().getVersionsBuilder(0).setSummary("planted");

    restarted.restart();
    var proposal = new Proposal();
    proposal.editSlice(partition).addRecomputations(wrongMemo);
    cluster.connectGateway(_ -> {}).submitProposal(proposal);

    assertThat(restarted.dumpRows()).isEqualTo(running.dumpRows());
  }

  @Test
  void findsNextVisitWhetherStoredBeforeOrAfterRestart() {
    SimulatedNode node = cluster.pickNode();
    node.advanceCatalog(cluster.getLastPosition().index());
    node.restart();
    var schedule = node.getCatalog().getSchedule();
    long systemTime = cluster.getLastPosition().systemTime();
    assertThat(schedule.findNextVisitStart("a", systemTime)).isEqualTo(START_TIME);
    assertThat(schedule.findNextVisitStart("b", systemTime)).isEqualTo(Long.MAX_VALUE);

    var visit = Visit.newBuilder().setVisitId("later").setClinicianId("clinician").setMemberId("b");
    ledger.getSetup().putVisits(ROOT, List.of(visit.setStart(START_TIME + 1).build()));
    node.advanceCatalog(cluster.getLastPosition().index());
    assertThat(schedule.findNextVisitStart("b", cluster.getLastPosition().systemTime()))
        .isEqualTo(START_TIME + 1);
  }

  private void ingestFacts(OptionalLong watermark, Fact... facts) {
    ledger
        .getIngestion()
        .ingestBatch(
            clinic,
            "clinic",
            _ ->
                new IngestionService.Batch(
                    "clinic", List.of(facts), watermark, List.of(), List.of()));
  }

  private PackageView downloadPackage(Principal principal) {
    return ledger
        .getSync()
        .syncDevice(principal, new SyncService.Request(List.of(), List.of(), true))
        .packages()
        .getFirst();
  }

  private Reason uploadAcceptance(Principal principal, long sequence, PackageView shown) {
    Action action =
        Action.newBuilder()
            .setSequence(sequence)
            .setMemberId("a")
            .setPackageId(shown.issued().getPackageId())
            .setRecommendationId("a:drug-allergy")
            .setRecommendationVersion(1)
            .setKind(Action.Kind.ACCEPT)
            .build();
    return ledger
        .getSync()
        .syncDevice(principal, new SyncService.Request(List.of(action), List.of(), false))
        .results()
        .getFirst()
        .verdict()
        .getReason();
  }
}
