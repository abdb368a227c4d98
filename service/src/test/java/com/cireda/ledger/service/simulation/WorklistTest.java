package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.engine.rules.FactNotation.DAY;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.outbound.DecisionReport;
import com.cireda.ledger.service.outbound.MemberExport;
import com.cireda.ledger.service.outbound.Worklist;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The worklist and the reports describe the time of their {@code asOf}. */
class WorklistTest {
  private static final Worklist.Filter UNDELIVERED =
      new Worklist.Filter(Severity.CRITICAL, null, false);

  private ScenarioLedger scenario = new ScenarioLedger();
  private List<HeldPackage> held = List.of();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cancel",
        "move",
        "revoke",
        "reassign",
        "clearStorage",
        "endVisits",
        "rebookAfterSync",
        "expirePackage"
      })
  void anAlertReturnsOnceNoTabletHoldsItForAVisit(String change) {
    enrollWithAlert("a");
    Principal device = scenario.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    syncHeld(device);
    assertThat(listUndeliveredIds()).containsExactly("a");
    syncHeld(device);
    long deliveredAt = scenario.getTime();
    assertThat(listUndeliveredIds()).isEmpty();
    pruneKeys();
    syncHeld(device);
    syncHeld(device);
    assertThat(listUndeliveredIds()).isEmpty();

    switch (change) {
      case "cancel" -> putVisits("nurse", /* isCancelled= */ true);
      case "move" -> putVisits("other", /* isCancelled= */ false);
      case "rebookAfterSync" -> {
        putVisits("nurse", /* isCancelled= */ true);
        syncHeld(device);
        putVisits("nurse", /* isCancelled= */ false);
      }
      case "expirePackage" -> {
        scenario.advanceClock(4);
        putVisits("nurse", /* isCancelled= */ false);
      }
      case "revoke" ->
          scenario.ledger.getAccess().revokeCredential(ROOT, Credential.Kind.DEVICE, "tablet");
      case "reassign" -> scenario.ledger.getAccess().putDevice(ROOT, "tablet", "other");
      case "clearStorage" -> {
        held = List.of();
        syncHeld(device);
      }
      default -> scenario.advanceClock(7);
    }

    assertThat(listUndeliveredIds()).containsExactly("a");
    assertThat(createWorklist().measureUndeliveredMicros()).isGreaterThanOrEqualTo(DAY);
    assertThat(listUndelivered(OptionalLong.of(deliveredAt))).isEmpty();
  }

  @Test
  void aPackageCountsWhileItsTabletIsOffline() {
    enrollWithHeldAlert();

    scenario.advanceClock(3);

    assertThat(listUndeliveredIds()).isEmpty();
  }

  @Test
  void theGaugeCountsFromTheVersionThatReplacedAHeldOne() {
    enrollWithHeldAlert();
    scenario.advanceClock(2);
    reportEgfr("a", 23);
    assertThat(listUndeliveredIds()).containsExactly("a");
    assertThat(measureUndeliveredDays()).isZero();

    scenario.advanceClock(1);
    reportEgfr("a", 22);
    enrollWithAlert("b");

    assertThat(measureUndeliveredDays()).isEqualTo(1);
    assertThat(listWaitingDays()).containsExactly(3L, 0L);
  }

  @Test
  void theGaugeLooksPastAnOlderItemThatWasJustDelivered() {
    enrollWithHeldAlert();
    scenario.advanceClock(1);
    enrollWithAlert("b");
    scenario.advanceClock(2);
    reportEgfr("a", 23);

    assertThat(listUndeliveredIds()).containsExactly("a", "b");
    assertThat(measureUndeliveredDays()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"withoutAlert", "withNewerAlert", "split"})
  void anIdentityChangeKeepsTheAgeAndThePosition(String receiver) {
    enrollWithAlert("old");
    scenario.advanceClock(1);
    enrollWithAlert("new");
    scenario.advanceClock(1);
    var change =
        IdentityChange.newBuilder().setChangeId("c").setFromMemberId("old").setIntoMemberId("to");
    switch (receiver) {
      case "withoutAlert" -> scenario.enrollMember("to");
      case "withNewerAlert" -> enrollWithAlert("to");
      default ->
          change
              .setKind(IdentityChange.Kind.SPLIT)
              .addAllIdentifiers(
                  scenario.readAdvice("old").member().getIdentifiersList().stream()
                      .filter(identifier -> !identifier.getSourceId().equals("pharmacy"))
                      .toList());
    }
    long earlierTime = scenario.getTime();
    List<Worklist.Item> earlierItems = listUndelivered(OptionalLong.of(earlierTime));

    scenario.ledger.getIdentity().commitChange(ROOT, change.build());

    long changeTime = scenario.getTime();
    assertThat(listUndelivered(OptionalLong.of(earlierTime))).isEqualTo(earlierItems);
    pruneDueKeys();
    assertThat(listUndeliveredIds()).containsExactly("to", "new");
    assertThat(listWaitingDays()).containsExactly(2L, 1L);
    List<Worklist.Item> changedItems = listUndelivered(OptionalLong.of(changeTime));
    reportEgfr("old", 20);
    pruneKeys();
    assertThat(listUndeliveredIds()).containsExactly("to", "new");
    assertThat(measureUndeliveredDays()).isEqualTo(3);
    assertThat(listUndelivered(OptionalLong.of(earlierTime))).isEqualTo(earlierItems);
    assertThat(listUndelivered(OptionalLong.of(changeTime))).isEqualTo(changedItems);
  }

  @Test
  void aPackageCountsHoweverLateItIsListed() {
    enrollWithAlert("a");
    Principal device = scenario.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    syncHeld(device);
    IntStream.range(0, 20).forEach(_ -> scenario.createAcceptances("tablet"));
    syncHeld(device);

    assertThat(listUndeliveredIds()).isEmpty();
  }

  @Test
  void anAlertReturnsWhenItsDeferralEnds() {
    enrollWithAlert("a");
    Action deferral =
        scenario.createAcceptances("tablet").getFirst().toBuilder()
            .setKind(Action.Kind.DEFER)
            .setDeferUntil(scenario.getTime() + DAY / 2)
            .build();
    scenario.syncDevice("tablet", List.of(deferral), 0);
    assertThat(listUndeliveredIds()).isEmpty();

    scenario.advanceClock(2);

    assertThat(listUndeliveredIds()).containsExactly("a");
    assertThat(measureUndeliveredDays()).isEqualTo(1);
    reportEgfr("a", 23);
    assertThat(listWaitingDays()).containsExactly(2L);
    assertThat(measureUndeliveredDays()).isEqualTo(1);
  }

  @Test
  void newEvidenceKeepsTheAgeAndThePositionUntilADecision() {
    enrollWithAlert("old");
    long issuedAt = listUndelivered(OptionalLong.empty()).getFirst().version().getSystemTime();
    scenario.advanceClock(1);
    enrollWithAlert("new");
    for (int value = 23; value > 20; value--) {
      reportEgfr("old", value);
      pruneKeys();
    }
    long asOf = scenario.getTime();
    List<Worklist.Item> items = listUndelivered(OptionalLong.of(asOf));
    assertThat(items)
        .map(item -> item.version().getMemberId() + item.version().getVersion())
        .containsExactly("old4", "new1");
    assertThat(items.getFirst().waitingSince()).isEqualTo(issuedAt);
    assertThat(createWorklist().measureUndeliveredMicros() / DAY).isEqualTo(4);

    scenario.syncDevice(
        "tablet",
        scenario.createAcceptances("tablet").stream()
            .filter(action -> action.getMemberId().equals("old"))
            .toList(),
        0);
    reportEgfr("old", 19);
    pruneKeys();

    assertThat(listUndeliveredIds()).containsExactly("new", "old");
    assertThat(listUndelivered(OptionalLong.of(asOf))).isEqualTo(items);
  }

  @Test
  void anItemHasTheFlagsOfItsMembersOwnRead() {
    enrollWithAlert("a");
    assertThat(listUndelivered(OptionalLong.empty()).getFirst().staleness().isStale()).isFalse();
    scenario.ingestFacts("a", "ea lab loinc:33914-3 1 value=90 unit=mL/min revision=2");
    assertThat(
            listUndelivered(OptionalLong.of(scenario.getTime()))
                .getFirst()
                .staleness()
                .pendingRecompute())
        .isTrue();

    scenario.ingestFacts("a", "ea lab loinc:33914-3 1 value=22 unit=mL/min revision=3");
    scenario.advanceClock(2, "pharmacy");
    scenario.createAcceptances("tablet");

    Worklist.WorklistPage page =
        createWorklist().listRecommendations(ROOT, UNDELIVERED, ScenarioLedger.FIRST_PAGE);
    assertThat(page.sources().behindSources()).map(Source::getSourceId).containsExactly("pharmacy");
    assertThat(page.items().items().getFirst().staleness())
        .isEqualTo(scenario.readAdvice("a").recommendations().getFirst().staleness())
        .matches(staleness -> staleness.isSourceBehind());
  }

  @Test
  void anUpgradeKeepsTheOrderAndSaysFromWhenDecisionsCount() {
    assertThat(findCountingStart()).isEmpty();
    scenario = new ScenarioLedger(3, RuleBundles.readBundledSource());
    for (String memberId : List.of("z", "y", "x")) {
      enrollWithAlert(memberId);
      scenario.advanceClock(1);
    }
    long earlierTime = scenario.getTime();
    scenario.cluster.getLog().raiseEngineVersion(5);
    scenario.ingestFacts("x", "k order rx:314076 1");
    reportEgfr("y", 20);
    long asOf = scenario.getTime();

    assertThat(listUndeliveredIds()).containsExactly("z", "y", "x");
    assertThat(createWorklist().measureUndeliveredMicros() / DAY).isEqualTo(3);
    assertThat(findCountingStart().orElseThrow()).isBetween(earlierTime + 1, asOf);
    List<Worklist.Item> items = listUndelivered(OptionalLong.of(asOf));
    pruneKeys();
    assertThat(listUndelivered(OptionalLong.of(asOf))).isEqualTo(items);
    assertThat(listUndelivered(OptionalLong.of(earlierTime))).isEmpty();
  }

  @Test
  void twoUpgradesKeepTheOrder() {
    scenario = new ScenarioLedger(3, RuleBundles.readBundledSource());
    enrollWithAlert("z");
    enrollWithAlert("a");
    scenario.advanceClock(1);
    scenario.cluster.getLog().raiseEngineVersion(4);
    scenario.createAcceptances("evaluator");
    enrollWithAlert("m");
    var itemsByTime = new HashMap<Long, List<Worklist.Item>>();
    Runnable recordItems =
        () -> {
          long asOf = scenario.getTime();
          itemsByTime.put(asOf, listUndelivered(OptionalLong.of(asOf)));
        };
    recordItems.run();
    assertThat(listUndeliveredIds()).containsExactly("a", "z", "m");
    scenario.cluster.getLog().raiseEngineVersion(5);
    recordItems.run();

    reportEgfr("z", 20);

    recordItems.run();
    for (int expectedDays = 1; expectedDays <= 2; expectedDays++) {
      pruneDueKeys();
      assertThat(listUndeliveredIds()).containsExactly("z", "a", "m");
      assertThat(measureUndeliveredDays()).isEqualTo(expectedDays);
      itemsByTime.forEach(
          (asOf, items) -> assertThat(listUndelivered(OptionalLong.of(asOf))).isEqualTo(items));
      scenario.advanceClock(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void anExportHasPastVisits(int limit) {
    enrollWithAlert("a");
    scenario.advanceClock(3);
    var visitIds = new ArrayList<String>();
    for (String cursor = ""; cursor != null; ) {
      AsOf<MemberExport> page =
          MemberExport.readPage(
              scenario.cluster.connectGateway(_ -> {}),
              ROOT,
              "a",
              new PageRequest(OptionalLong.empty(), cursor, limit));
      page.value().visits().forEach(visit -> visitIds.add(visit.getVisitId()));
      cursor = page.nextCursor();
    }

    assertThat(visitIds).containsExactly("a-0", "a-1", "a-2", "a-3");
  }

  @Test
  void theReasonsOfACardAreCounted() {
    enrollWithAlert("a");
    Action.Builder dismissal =
        scenario.createAcceptances("tablet").getFirst().toBuilder().setKind(Action.Kind.DISMISS);
    scenario.syncDevice(
        "tablet",
        List.of(
                "urn:cireda:override-reason|prescriberAware",
                "urn:cireda:override-reason|dataIncorrect",
                "urn:other|patientDeclined")
            .stream()
            .map(reason -> dismissal.setOverrideReason(reason).build())
            .toList(),
        0);

    assertThat(
            new DecisionReport(scenario.cluster.connectGateway(_ -> {}))
                .countDecisions(ROOT, OptionalLong.empty(), asOf -> List.of(0L, asOf + 1))
                .value()
                .getFirst()
                .counts()
                .keySet())
        .map(DecisionReport.Category::reason)
        .containsExactlyInAnyOrder("prescriberAware", "wrongData", "");
  }

  private OptionalLong findCountingStart() {
    return new DecisionReport(scenario.cluster.connectGateway(_ -> {}))
        .findCountingStart(scenario.getTime());
  }

  private void enrollWithAlert(String memberId) {
    scenario.enrollMember(memberId);
    scenario.ingestFacts(
        memberId,
        "o%s order rx:860975 9; e%1$s lab loinc:33914-3 1 value=24 unit=mL/min"
            .formatted(memberId));
    scenario.createAcceptances("evaluator");
  }

  private void enrollWithHeldAlert() {
    enrollWithAlert("a");
    Principal device = scenario.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    syncHeld(device);
    syncHeld(device);
  }

  /** Moves all visits of member {@code a} to the present. */
  private void putVisits(String clinicianId, boolean isCancelled) {
    scenario
        .ledger
        .getSetup()
        .putVisits(
            ROOT,
            IntStream.range(0, 4)
                .mapToObj(index ->
                    Visit.newBuilder()
                        .setVisitId("a-" + index)
                        .setMemberId("a")
                        .setClinicianId(clinicianId)
                        .setStart(scenario.getTime())
                        .setCancelled(isCancelled)
                        .build())
                .toList());
  }

  private long measureUndeliveredDays() {
    return createWorklist().measureUndeliveredMicros() / DAY;
  }

  private List<Long> listWaitingDays() {
    return listUndelivered(OptionalLong.empty()).stream()
        .map(item -> (scenario.getTime() - item.waitingSince()) / DAY)
        .toList();
  }

  private void reportEgfr(String memberId, int value) {
    scenario.ingestFacts(
        memberId,
        "e%s lab loinc:33914-3 1 value=%d unit=mL/min revision=%d"
            .formatted(memberId, value, 100 - value));
    scenario.createAcceptances("evaluator");
  }

  /** Lists the packages of the previous call as held. */
  private void syncHeld(Principal device) {
    held =
        scenario
            .ledger
            .getSync()
            .syncDevice(device, new SyncService.Request(List.of(), held, true))
            .packages()
            .stream()
            .map(view ->
                new HeldPackage(view.advice().member().getMemberId(), view.issued().getPackageId()))
            .toList();
  }

  /** Advances the clock by a day, so that the outdated keys are due. */
  private void pruneKeys() {
    scenario.advanceClock(1);
    pruneDueKeys();
  }

  private void pruneDueKeys() {
    Worklist worklist = createWorklist();
    IntStream.range(0, 32).forEach(_ -> worklist.pruneNextKeys());
  }

  private Worklist createWorklist() {
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    // The gauge reads without a barrier.
    gateway.awaitCatalog(scenario.cluster.getLastPosition().index());
    return new Worklist(gateway);
  }

  private List<String> listUndeliveredIds() {
    return listUndelivered(OptionalLong.empty()).stream()
        .map(item -> item.version().getMemberId())
        .toList();
  }

  private List<Worklist.Item> listUndelivered(OptionalLong asOf) {
    var items = new ArrayList<Worklist.Item>();
    for (String cursor = ""; cursor != null; ) {
      Page<Worklist.Item> page =
          createWorklist()
              .listRecommendations(ROOT, UNDELIVERED, new PageRequest(asOf, cursor, 1))
              .items();
      items.addAll(page.items());
      cursor = page.nextCursor();
    }
    return items;
  }
}
