package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.devices.NewsDetector;
import com.cireda.ledger.service.outbound.Worklist;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.SyncReply;
import com.cireda.ledger.service.view.Trace;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Syncs that are repeated, abandoned or sent beside a fault. */
class RepeatedSyncTest {
  private final VisitScenario visits = new VisitScenario("a");
  private final ScenarioLedger scenario = visits.scenario;
  private final Device tablet = visits.addDevice("tablet");

  @Test
  void lateAttemptsDoNotHideTheDeliveryOfAnAlert() {
    scenario.ingestFacts("a", "o order rx:860975 9; e lab loinc:33914-3 1 value=24 unit=mL/min");
    var _ = tablet.syncActions();
    var held = new HeldPackage("a", tablet.packages.get("a").issued().getPackageId());
    for (int count = 0; count < 4; count++) {
      var _ = tablet.syncActions();
    }
    assertThat(listUndelivered()).hasSize(1);

    var request = new SyncService.Request(List.of(), List.of(held), false);
    var _ = scenario.ledger.getSync().syncDevice(tablet.principal, request);
    assertThat(listUndelivered()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "UNAUTHENTICATED"})
  void aFailureAfterTheCommitIsNoRefusal(Code code) {
    var outcomes = new HashSet<Object>();
    for (int callCount = 0; callCount < 12; callCount++) {
      var request =
          new SyncService.Request(
              List.of(tablet.recordFinding("a", "allergy rx:723 0")), List.of(), true);
      outcomes.add(
          new Ledger(createClosingGateway(code, callCount))
              .getSync()
              .startSync(tablet.principal, request.withCharts(true), _ -> {}, Runnable::run)
              .handle((reply, failure) ->
                  reply != null
                      ? reply.complete()
                      : ((LedgerException) failure.getCause()).getCode())
              .join());
    }

    assertThat(outcomes)
        .contains(Code.OUTCOME_UNKNOWN)
        .isSubsetOf(Code.OUTCOME_UNKNOWN, true, false);
  }

  /** Returns a gateway that fails with {@code code} from {@code callCount} reads after a commit. */
  private Cluster createClosingGateway(Code code, int callCount) {
    var isCommitted = new AtomicBoolean();
    var remainingCount = new AtomicInteger(callCount);
    Cluster gateway = scenario.cluster.connectGateway(_ -> isCommitted.set(true));
    gateway.awaitCatalog(scenario.cluster.getLastPosition().index());
    return Reflection.newProxy(
        Cluster.class,
        (_, method, arguments) -> {
          if (isCommitted.get()
              && List.of("getCatalog", "readRows").contains(method.getName())
              && remainingCount.getAndDecrement() <= 0) {
            throw new LedgerException(code, "injected");
          }
          return method.invoke(gateway, arguments);
        });
  }

  @Test
  @KnownIssue(value = "IB8", failure = "devices that hold the recalled package")
  void anAbandonedSyncWithoutACursorConfirmsNoRecall() {
    var held = new HeldPackage("a", tablet.packages.get("a").issued().getPackageId());
    var abandoned = new SyncService.Request(List.of(), List.of(), false);
    scenario.enrollMember("b");
    String changeId = "c" + scenario.getTime();
    visits.mergeMembers("b", "a");
    for (SyncService.Request request :
        List.of(new SyncService.Request(List.of(), List.of(held), false), abandoned)) {
      var _ = scenario.ledger.getSync().syncDevice(tablet.principal, request);
    }

    Trace trace =
        scenario
            .ledger
            .getIdentity()
            .traceChange(ROOT, changeId, ScenarioLedger.FIRST_PAGE)
            .value();
    assertThat(trace.listUncorrectedDevices())
        .as("devices that hold the recalled package")
        .containsExactly("tablet");
  }

  @Test
  void aResendBesideAHaltedPartitionSavesItsNewActions() {
    Device device = addDeviceWithSavedFinding();
    device.recordFinding("a", "allergy rx:1191 0");
    assertThat(syncBesideHalt(device, device.actions).acknowledgedThrough()).isEqualTo(2);
    device.recordFinding("a", "allergy rx:2670 0");

    assertThat(syncBesideHalt(device, device.actions.subList(0, 2)).acknowledgedThrough())
        .isEqualTo(2);
    assertThat(syncBesideHalt(device, device.actions).acknowledgedThrough()).isEqualTo(3);

    SyncReply reply =
        scenario
            .ledger
            .getSync()
            .syncDevice(device.principal, new SyncService.Request(device.actions, List.of(), true));
    assertThat(reply.results())
        .extracting(ActionView::systemTime)
        .hasSize(3)
        .doesNotHaveDuplicates()
        .doesNotContain(reply.systemTime());
  }

  @Test
  void aResendWithOtherContentBesideAHaltedPartitionSavesNothing() {
    Device device = addDeviceWithSavedFinding();
    device.recordFinding("a", "allergy rx:1191 0");
    var actions = new ArrayList<>(device.actions);
    actions.set(0, actions.getFirst().toBuilder().setNote("other").build());

    assertThat(syncBesideHalt(device, actions).acknowledgedThrough()).isZero();
    assertThat(syncBesideHalt(device, List.of()).acknowledgedThrough()).isOne();
  }

  @Test
  @KnownIssue(value = "RC49", failure = "acknowledgedThrough beside a halted partition")
  void aFindingForAMergedMemberIsSavedBesideAHaltedPartition() {
    Device device = addDeviceWithSavedFinding();
    device.recordFinding("a", "allergy rx:1191 0");
    scenario.enrollMember("b");
    visits.mergeMembers("a", "b");

    assertThat(syncBesideHalt(device, device.actions).acknowledgedThrough())
        .isPositive()
        .as("acknowledgedThrough beside a halted partition")
        .isEqualTo(2);
  }

  @Test
  void theCheckForReusedSequencesAfterARestoreWaitsForAHaltedPartition() {
    Device device = addDeviceWithSavedFinding();
    scenario.ledger.getSetup().recordRestore(scenario.getTime(), Credential.Hold.NOT_HELD);
    for (String code : List.of("1191", "2670")) {
      device.recordFinding("a", "allergy rx:" + code + " 0");
      var _ = device.syncActions();
    }
    var resend = new SyncService.Request(device.actions.subList(2, 3), List.of(), true);
    int partition = scenario.cluster.pickNode().getCatalog().getPartition("a");

    assertThat(
            new Ledger(createFailingGateway(partition, /* isHalted= */ true))
                .getSync()
                .startSync(device.principal, resend, _ -> {}, Runnable::run)
                .join()
                .unavailableCount())
        .hasValue(1);

    var _ =
        scenario
            .ledger
            .getSync()
            .startSync(device.principal, resend, _ -> {}, Runnable::run)
            .join();
    assertThat(scenario.cluster.getLog().listEntries())
        .flatMap(entry -> entry.slices().values())
        .flatMap(slice -> slice.getAccessReview().getItemsList())
        .extracting(ReviewItem::getCause)
        .containsExactly(ReviewItem.Cause.SEQUENCE_REUSE);
  }

  @Test
  @KnownIssue(value = "WL1", failure = "a sync that names no halted member")
  void aSyncThatNeedsAHaltedPartitionOnlyForThatCheckIsAnswered() {
    Device device = addDeviceWithSavedFinding();
    scenario.ledger.getSetup().recordRestore(scenario.getTime(), Credential.Hold.NOT_HELD);
    device.recordFinding("a", "allergy rx:1191 0");
    var _ = device.syncActions();
    int partition = scenario.cluster.pickNode().getCatalog().getPartition("a");
    var request = new SyncService.Request(List.of(), List.of(), false);

    Throwable failure =
        catchThrowable(() -> {
          var _ =
              new Ledger(createFailingGateway(partition, /* isHalted= */ true))
                  .getSync()
                  .startSync(device.principal, request, _ -> {}, Runnable::run)
                  .join();
        });

    assertThat(failure).as("a sync that names no halted member").isNull();
  }

  /** Returns a device whose own record is not in the partition of member "a". */
  private Device addDeviceWithSavedFinding() {
    Catalog catalog = scenario.cluster.pickNode().getCatalog();
    Device device =
        visits.addDevice(
            Stream.of("d", "e", "f", "g")
                .filter(id -> catalog.getPartition(id) != catalog.getPartition("a"))
                .findFirst()
                .orElseThrow());
    device.recordFinding("a", "allergy rx:723 0");
    var _ = device.syncActions();
    return device;
  }

  private SyncReply syncBesideHalt(Device device, List<Action> actions) {
    int partition = scenario.cluster.pickNode().getCatalog().getPartition("a");
    return new Ledger(createFailingGateway(partition, /* isHalted= */ true))
        .getSync()
        .syncDevice(device.principal, new SyncService.Request(actions, List.of(), true));
  }

  @Test
  void aPartitionThatIsNotYetHaltedDelaysNoOtherNews() {
    var watch = new NewsDetector.Watch(tablet.principal, scenario.getTime());
    scenario.ingestFacts("a", "o order rx:860975 9; e lab loinc:33914-3 1 value=24 unit=mL/min");
    var _ = tablet.syncActions();
    int partition = scenario.cluster.pickNode().getCatalog().getPartition("a");
    var detector =
        new NewsDetector(
            createFailingGateway(
                (partition + 1) % SimulatedNode.PARTITION_COUNT, /* isHalted= */ false));

    var hasNews = new AtomicBoolean();
    Throwable failure = catchThrowable(() -> hasNews.set(detector.readNews().test(watch)));
    assertThat(hasNews).as("news beside a silent partition, after %s", failure).isTrue();
  }

  @Test
  void newsOfASlowScanIsReportedWithoutALaterEntry() {
    var watch = new NewsDetector.Watch(tablet.principal, scenario.getTime());
    scenario.ingestFacts("a", "o order rx:860975 9; e lab loinc:33914-3 1 value=24 unit=mL/min");
    var _ = tablet.syncActions();
    Cluster gateway = createFailingGateway(-1, /* isHalted= */ false);
    var scans = new ArrayList<Runnable>();
    var detector =
        new NewsDetector(
            Reflection.newProxy(
                Cluster.class,
                (_, method, arguments) ->
                    method.getName().equals("startBlockingTask")
                        ? scans.add((Runnable) arguments[0])
                        : method.invoke(gateway, arguments)));
    assertThat(detector.readNews().test(watch)).isFalse();

    scans.forEach(Runnable::run);

    assertThat(detector.readNews().test(watch)).as("news after the scan's end").isTrue();
  }

  @Test
  void aScanThatNeverEndsDelaysNoOtherNews() {
    var watch = new NewsDetector.Watch(tablet.principal, scenario.getTime());
    scenario.ingestFacts("a", "o order rx:860975 9; e lab loinc:33914-3 1 value=24 unit=mL/min");
    var _ = tablet.syncActions();
    Cluster gateway = createFailingGateway(-1, /* isHalted= */ false);
    int silentIndex = (gateway.getCatalog().getPartition("a") + 1) % SimulatedNode.PARTITION_COUNT;
    var taskCount = new AtomicInteger();
    Cluster stalling =
        Reflection.newProxy(
            Cluster.class,
            (_, method, arguments) ->
                (method.getName().equals("startBlockingTask")
                        && taskCount.getAndIncrement() == silentIndex)
                    ? null
                    : method.invoke(gateway, arguments));

    assertThat(new NewsDetector(stalling).readNews().test(watch)).isTrue();
    assertThat(taskCount).hasValue(SimulatedNode.PARTITION_COUNT);
  }

  /** Returns a current gateway whose reads of {@code partition} fail. */
  private Cluster createFailingGateway(int partition, boolean isHalted) {
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    gateway.awaitCatalog(scenario.cluster.getLastPosition().index());
    return Reflection.newProxy(
        Cluster.class,
        (_, method, arguments) -> {
          if (method.getName().equals("isHalted")) {
            return isHalted && arguments[0].equals(partition);
          }
          if (method.getName().equals("readRows")
              && ((List<?>) arguments[1])
                  .stream().anyMatch(read -> ((Read) read).partition() == partition)) {
            throw new LedgerException(Code.UNAVAILABLE, "injected");
          }
          return method.invoke(gateway, arguments);
        });
  }

  private List<Worklist.Item> listUndelivered() {
    return new Worklist(scenario.cluster.connectGateway(_ -> {}))
        .listRecommendations(
            ROOT, new Worklist.Filter(Severity.CRITICAL, null, false), ScenarioLedger.FIRST_PAGE)
        .items()
        .items();
  }
}
