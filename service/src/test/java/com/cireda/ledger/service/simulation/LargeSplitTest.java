package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Trace;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Undoes a merge with 400 facts, 90 versions and 30 offline tablets. */
class LargeSplitTest {
  private static final String RULE_ID = "metformin-renal";

  private final ScenarioLedger scenario = new ScenarioLedger();

  @Test
  void splitMovesADeathAndACorrectionAndIgnoresAbandonedSyncs() {
    scenario.enrollMember("a");
    scenario.enrollMember("b");
    Member moved = readMember("b");
    Demographics living = readMember("a").getDemographics();
    sendUpdate(living);
    commitChange(IdentityChange.newBuilder().setChangeId("merge"), "b", "a");
    scenario.ingestFacts("a", "own lab loinc:33914-3 4 value=24; fill fill rx:860975 5");
    scenario.ingestFacts(
        "b",
        IntStream.range(0, 310)
            .mapToObj(index -> "w" + index + " vital loinc:29463-7 30 value=80 unit=kg")
            .collect(Collectors.joining("; ")));
    for (int revision = 1; revision <= 90; revision++) {
      scenario.ingestFacts(
          "b", "e lab loinc:33914-3 2 value=" + (20 + revision % 2) + " revision=" + revision);
      var _ = scenario.createAcceptances("tablet0");
    }
    var queuedByDevice = new TreeMap<String, List<Action>>();
    for (int index = 0; index < 30; index++) {
      queuedByDevice.put("tablet" + index, scenario.createAcceptances("tablet" + index));
    }
    Demographics deceased =
        living.toBuilder().setBirthDate("1956-06-15").setDeceasedAt(scenario.getTime()).build();
    sendUpdate(deceased);

    commitChange(
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .addAllIdentifiers(moved.getIdentifiersList()),
        "a",
        "b");
    // A paused node commits the requests that the tablets sent before they had a package.
    queuedByDevice.keySet().forEach(deviceId -> scenario.syncDevice(deviceId, List.of(), 0));

    assertThat(readMember("a").getDemographics()).isEqualTo(living);
    assertThat(readMember("b").getDemographics()).isEqualTo(deceased);
    Trace trace =
        scenario.ledger.getIdentity().traceChange(ROOT, "split", ScenarioLedger.FIRST_PAGE).value();
    assertThat(trace.facts()).hasSize(400);
    assertThat(trace.versions())
        .filteredOn(version -> version.getRuleId().equals(RULE_ID))
        .hasSize(90);
    assertThat(trace.listUncorrectedDevices()).hasSize(30);
    assertThat(scenario.formatStanding("a", RULE_ID)).contains("own");
    queuedByDevice.forEach(
        (deviceId, actions) -> scenario.syncDevice(deviceId, actions.subList(0, 1), 0));
    assertThat(scenario.listOpenReviews()).hasSize(30);
  }

  private void commitChange(IdentityChange.Builder change, String fromId, String intoId) {
    scenario
        .ledger
        .getIdentity()
        .commitChange(ROOT, change.setFromMemberId(fromId).setIntoMemberId(intoId).build());
  }

  private void sendUpdate(Demographics stated) {
    scenario
        .ledger
        .getPatients()
        .registerPatients(
            ROOT,
            "clinic",
            List.of(IdentityLedger.createUpdate("b", stated)),
            new PatientService.Options(false, false));
  }

  private Member readMember(String memberId) {
    return new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
        .beginRead(ROOT, OptionalLong.empty())
        .getMember(memberId);
  }
}
