package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.sync.ContentTag;
import com.cireda.ledger.service.sync.RenewalOffer;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.Staleness;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One entry renews exactly those packages whose content is unchanged, and reads no chart. */
class RenewalTest {
  private static final long HOUR = FactNotation.DAY / 24;
  private static final List<String> MEMBER_IDS = List.of("a", "b", "c", "d");
  private static final List<String> FACTS =
      List.of(
          "e lab loinc:33914-3 2 value=24",
          "e lab loinc:33914-3 1 value=70",
          "sodium lab loinc:2951-2 1 value=140",
          "unknown fill local:1 1 supply=30",
          "short order rx:197361 1 to=-1.3",
          "planned order rx:314076 -2.1");

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final Map<String, PackageView> heldPackages = new TreeMap<>();
  private final List<Action> queuedActions = new ArrayList<>();
  private Principal device;
  private int recordCount;
  private long lastSequence;
  private boolean includesCharts = true;

  @BeforeEach
  void enrollMembers() {
    for (String memberId : MEMBER_IDS) {
      scenario.enrollMember(memberId);
      scenario.ingestFacts(
          memberId, "d fill rx:860975 10 supply=90; e lab loinc:33914-3 3 value=25");
    }
    device = scenario.ledger.getAccess().putDevice(Principal.ROOT, "tablet", "nurse").principal();
  }

  @Test
  void renewalReadsNothingAtAnotherGateway() {
    assertThat(syncDevice(0)).isEqualTo(MEMBER_IDS);
    scenario.advanceClock(0);
    int readCount = scenario.cluster.getReadCount();

    assertThat(syncDevice(0)).isEmpty();
    assertThat(scenario.cluster.getReadCount()).isEqualTo(readCount);
  }

  @Test
  void factThatNoRuleReadsIssuesOnlyItsPackageAgain() {
    syncDevice(0);
    scenario.ingestFacts("b", "sodium lab loinc:2951-2 1 value=140");

    assertThat(syncDevice(0)).containsExactly("b");
    assertThat(syncDevice(0)).isEmpty();
  }

  @Test
  void factThatNoRuleReadsSendsNoSliceToAWorker() {
    syncDevice(0);
    syncDevice(0);
    scenario.ingestFacts("b", "sodium lab loinc:2951-2 1 value=140");
    applyAllEntries();
    long missCount = CacheCounter.HEADS.getMissCount();

    assertThat(syncDevice(0)).containsExactly("b");
    applyAllEntries();
    assertThat(CacheCounter.HEADS.getMissCount()).isEqualTo(missCount);
  }

  private void applyAllEntries() {
    long index = scenario.cluster.getLastPosition().index();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      for (int partition = 0; partition < SimulatedNode.PARTITION_COUNT; partition++) {
        node.getReplica(partition).advanceTo(index);
      }
    }
  }

  @Test
  void unknownDrugIssuesAPackageWithoutAChartAgain() {
    includesCharts = false;
    syncDevice(0);
    scenario.ingestFacts("b", "sodium lab loinc:2951-2 1 value=140");
    scenario.ingestFacts("c", "u fill local:1 5 supply=900");
    evaluateMembers();
    assertThat(syncDevice(0)).containsExactly("c");
    scenario.ingestFacts("c", "v fill local:2 5 supply=900");
    evaluateMembers();
    assertThat(syncDevice(0)).containsExactly("c");
    assertRenewalsAreCurrent();
  }

  @Test
  void restartedNodesRenewTheSamePackages() {
    syncDevice(0);
    scenario.ingestFacts("b", "sodium lab loinc:2951-2 1 value=140");
    scenario.cluster.getNodes().forEach(SimulatedNode::restart);

    assertThat(syncDevice(0)).containsExactly("b");
  }

  @Test
  void sourceThatFallsBehindAfterThePlanPreventsEveryRenewal() {
    syncDevice(0);
    scenario.advanceClock(0);
    syncDevice(23 * HOUR);

    assertThat(syncDevice(2 * HOUR)).isEqualTo(MEMBER_IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void renewedPackagesEqualThoseThatWouldBeIssued(int seed) {
    var random = new Random(seed);
    includesCharts = seed % 4 != 0;
    int issuedCount = 0;
    int syncCount = 80;
    for (int index = 0; index < syncCount; index++) {
      issuedCount += syncDevice(random.nextInt(4) == 0 ? random.nextLong(3 * HOUR) : 0).size();
      assertRenewalsAreCurrent();
      for (int count = random.nextInt(3); count > 0; count--) {
        applyRandomChange(random);
      }
      scenario.cluster.runBackgroundStep();
    }
    assertThat(issuedCount).isBetween(syncCount / 4, syncCount * MEMBER_IDS.size() / 2);
  }

  private void applyRandomChange(Random random) {
    String memberId = MEMBER_IDS.get(random.nextInt(MEMBER_IDS.size()));
    switch (random.nextInt(10)) {
      case 0, 1, 2 ->
          scenario.ingestFacts(
              memberId, "r" + recordCount++ + FACTS.get(random.nextInt(FACTS.size())));
      case 3 -> scenario.advanceClock(0, "pharmacy");
      case 4 -> scenario.advanceClock(0, "lab", "adt");
      case 5 ->
          scenario.cluster.getLog().appendProposal(new Proposal(), 1 + random.nextLong(4 * HOUR));
      case 6 -> renameMember(memberId);
      case 7, 8 -> evaluateMembers();
      default -> deferRecommendation(memberId, 1 + random.nextLong(5 * HOUR));
    }
  }

  /** A pending member's package is always issued again, which would hide the other conditions. */
  private void evaluateMembers() {
    scenario.syncDevice("other", List.of(), scenario.getTime());
  }

  private void renameMember(String memberId) {
    Member member = scenario.readAdvice(memberId).member();
    Demographics renamed =
        member.getDemographics().toBuilder().setName("Name " + recordCount++).build();
    scenario
        .ledger
        .getSetup()
        .enrollMembers(
            Principal.ROOT, List.of(member.toBuilder().setDemographics(renamed).build()));
  }

  private void deferRecommendation(String memberId, long durationMicros) {
    PackageView view = heldPackages.get(memberId);
    if (view != null && !view.advice().recommendations().isEmpty()) {
      var id = view.advice().recommendations().getFirst().id();
      queuedActions.add(
          Action.newBuilder()
              .setSequence(++lastSequence)
              .setMemberId(memberId)
              .setPackageId(view.issued().getPackageId())
              .setRecommendationId(memberId + ":" + id.ruleId())
              .setRecommendationVersion(id.version())
              .setKind(Action.Kind.DEFER)
              .setDeferUntil(scenario.getTime() + durationMicros)
              .build());
    }
  }

  /** Compares the held packages with those that another device gets at once. */
  private void assertRenewalsAreCurrent() {
    Principal reference =
        scenario.ledger.getAccess().putDevice(Principal.ROOT, "reference", "nurse").principal();
    SyncReply expected = scenario.ledger.getSync().syncDevice(reference, createRequest(List.of()));
    assertThat(Maps.transformValues(heldPackages, RenewalTest::listContent))
        .isEqualTo(
            Maps.transformValues(
                Maps.uniqueIndex(expected.packages(), RenewalTest::getMemberId),
                RenewalTest::listContent));
  }

  /**
   * Syncs through a gateway with a current catalog, whose entry commits {@code delayMicros} after
   * its plan. Returns the members with a new package.
   */
  private List<String> syncDevice(long delayMicros) {
    var admittedTimes = new ArrayList<Long>();
    Cluster gateway =
        scenario.cluster.connectGateway(
            admittedTimes::add,
            () -> scenario.cluster.getLog().appendProposal(new Proposal(), 1 + delayMicros));
    gateway.awaitCatalog(scenario.cluster.getLastPosition().index());
    Map<String, RenewalOffer.TaggedPackage> offered =
        Map.copyOf(Maps.transformValues(heldPackages, RenewalTest::tagPackage));
    SyncReply reply =
        new Ledger(gateway)
            .getSync()
            .syncDevice(
                device,
                createRequest(List.copyOf(queuedActions)),
                new RenewalOffer(offered, 0),
                _ -> {});
    queuedActions.clear();

    assertThat(admittedTimes).containsExactly(reply.systemTime());
    heldPackages.keySet().retainAll(Lists.transform(reply.packages(), RenewalTest::getMemberId));
    var issuedIds = new ArrayList<String>();
    for (PackageView view : reply.packages()) {
      if (view.isRenewed()) {
        assertThat(
                ContentTag.hasDigest(
                    offered.get(getMemberId(view)).contentTag(), view.inputsDigest()))
            .as("the gateway releases the renewal of %s without a second entry", getMemberId(view))
            .isTrue();
      } else {
        heldPackages.put(getMemberId(view), view);
        issuedIds.add(getMemberId(view));
      }
    }
    return issuedIds.stream().sorted().toList();
  }

  private SyncService.Request createRequest(List<Action> actions) {
    return new SyncService.Request(actions, List.of(), true).withCharts(includesCharts);
  }

  private static RenewalOffer.TaggedPackage tagPackage(PackageView view) {
    long expiresAt = view.chart() == null ? Long.MAX_VALUE : view.chart().chart().expiresAt();
    return new RenewalOffer.TaggedPackage(
        view.issued().getPackageId(),
        ContentTag.encodeTag(view.inputsDigest(), view.getSystemTime(), expiresAt));
  }

  private static String getMemberId(PackageView view) {
    return view.advice().member().getMemberId();
  }

  private static List<Object> listContent(PackageView view) {
    Advice advice = view.advice();
    return List.of(
        advice.member().getDemographics(),
        advice.reassessAt(),
        listReasons(advice.staleness()),
        Lists.transform(advice.cannotAssess(), item -> List.of(item.ruleId(), item.records())),
        Lists.transform(
            advice.recommendations(),
            item -> List.of(item.id(), item.disposition(), listReasons(item.staleness()))),
        view.chart() == null
            ? List.of()
            : List.of(
                view.chart().chart().decodeSummary().sections(),
                Maps.transformValues(view.chart().stalenesses(), RenewalTest::listReasons)));
  }

  private static List<Object> listReasons(Staleness staleness) {
    return List.of(
        Lists.transform(staleness.behindSources(), source -> source.getSourceId()),
        staleness.missingKinds());
  }
}
