package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.sync.RenewalOffer;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.view.SyncReply;
import com.cireda.ledger.service.view.Trace;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A sync that the gateway commits twice, with a merge between the commits. */
class RecallConfirmationTest {
  private final VisitScenario visits = new VisitScenario("a");
  private final ScenarioLedger scenario = visits.scenario;
  private final Device tablet = visits.addDevice("tablet");

  /** The second commit saves nothing, and so equals an abandoned attempt that commits late. */
  @Test
  void theRepeatOfASavedActionConfirmsNoRecall() {
    scenario.enrollMember("b");
    SyncService.Request request = createUpload("allergy rx:723 0");
    SyncReply discarded = commitSync(request, 0);
    String packageId = discarded.packages().getFirst().issued().getPackageId();
    String changeId = "c" + scenario.getTime();
    visits.mergeMembers("b", "a");

    SyncReply repeated = commitSync(request, discarded.systemTime());

    assertThat(repeated.results().getLast().systemTime()).isEqualTo(discarded.systemTime());
    assertThat(findConfirmationTime(changeId, packageId)).isEmpty();

    SyncReply next = commitSync(createUpload("allergy rx:1191 0"), 0);

    assertThat(findConfirmationTime(changeId, packageId)).hasValue(next.systemTime());
  }

  private SyncService.Request createUpload(String finding) {
    return new SyncService.Request(List.of(tablet.recordFinding("a", finding)), List.of(), true, 0);
  }

  private SyncReply commitSync(SyncService.Request request, long discardedTime) {
    return scenario
        .ledger
        .getSync()
        .syncDevice(tablet.principal, request, new RenewalOffer(Map.of(), discardedTime), _ -> {});
  }

  private OptionalLong findConfirmationTime(String changeId, String packageId) {
    Trace trace =
        scenario
            .ledger
            .getIdentity()
            .traceChange(ROOT, changeId, ScenarioLedger.FIRST_PAGE)
            .value();
    return trace.packages().stream()
        .filter(item -> item.packageId().equals(packageId))
        .findAny()
        .orElseThrow()
        .confirmedAt();
  }
}
