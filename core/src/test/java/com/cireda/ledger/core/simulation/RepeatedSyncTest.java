package com.cireda.ledger.core.simulation;

import java.util.List;
import com.cireda.ledger.core.service.SyncService;
import com.cireda.ledger.core.model.Severity;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.core.service.outbound.Worklist;
import org.junit.jupiter.params.ParameterizedTest;
import com.cireda.ledger.core.service.Cluster;
import org.junit.jupiter.api.Test;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.view.HeldPackage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.provider.EnumSource;
import static com.cireda.ledger.core.service.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.simulation.VisitScenario.Device;
import com.google.common.reflect.Reflection;

/** Syncs whose entries commit although their device gets no reply. */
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
    var isCommitted = new AtomicBoolean();
    Cluster gateway = scenario.cluster.connectGateway(_ -> isCommitted.set(true));
    gateway.awaitCatalog(scenario.cluster.getLastPosition().index());
    Cluster failing =
        Reflection.newProxy(
            Cluster.class,
            (_, method, arguments) -> {
              if (isCommitted.get() && method.getName().equals("getCatalog")) {
                throw new LedgerException(code, "injected");
              }
              return method.invoke(gateway, arguments);
            });
    var request =
        new SyncService.Request(List.of(tablet.recordFinding("a", "allergy rx:723 0")), List.of(), true);
    SyncService service = new Ledger(failing).getSync();

    assertThatThrownBy(
            () -> service.startSync(tablet.principal, request, _ -> {}, Runnable::run).join())
        .cause()
        .hasFieldOrPropertyWithValue("code", Code.OUTCOME_UNKNOWN);
  }

  private List<Worklist.Item> listUndelivered() {
    return new Worklist(scenario.cluster.connectGateway(_ -> {}))
        .listRecommendations(
            ROOT, new Worklist.Filter(Severity.CRITICAL, null, false), ScenarioLedger.FIRST_PAGE)
        .items();
  }
}
