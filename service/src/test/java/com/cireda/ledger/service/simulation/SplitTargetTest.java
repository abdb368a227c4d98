package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.listIdentifiers;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.identity.IdentityService;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitTargetTest {
  private final IdentityLedger ledger = new IdentityLedger("a", "b", "c", "d");

  @Test
  void splitIntoAMemberOfAnotherMergeTreeIsRefused() {
    ledger.mergeMember("a", "b");
    ledger.mergeMember("b", "c");

    assertThatThrownBy(() -> ledger.splitMember("d", listIdentifiers("d"), "a"))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.MEMBER_MERGED)
        .hasMessageContaining("'c'");
    assertThat(ledger.readHolder("d")).isEqualTo("d");
  }

  @ParameterizedTest
  @CsvSource({"new, new", "a, b"})
  void visitOfAMemberWithoutOwnIdentifiersGoesToASteward(String targetId, String expectedMemberId) {
    ledger.editMember("referral", IdentityLedger.MARY);
    var visit =
        Visit.newBuilder()
            .setVisitId("visit1")
            .setClinicianId("nurse")
            .setMemberId("referral")
            .setStart(IdentityLedger.NOW + IdentityLedger.HOUR);
    ledger.ledger.getSetup().putVisits(ROOT, List.of(visit.build()));
    ledger.mergeMember("a", "referral");
    ledger.mergeMember("referral", "b");

    ledger.splitMember("b", listIdentifiers("a"), targetId);

    Snapshot snapshot = ledger.readSnapshot();
    assertThat(snapshot.catalog().getSchedule().listCaseload("nurse", snapshot.asOf()))
        .containsOnlyKeys(expectedMemberId);
    assertThat(IdentityLedger.listOpenItems(snapshot, "ehr"))
        .singleElement()
        .satisfies(item -> assertThat(item.getCause()).contains("visits of member 'referral'"));
  }

  @Test
  void splitWithoutIdentifiersUndoesOnlyTheMergeOfAMemberWithoutAny() {
    ledger.editMember("referral", IdentityLedger.MARY);
    var visit =
        Visit.newBuilder()
            .setVisitId("visit1")
            .setClinicianId("nurse")
            .setMemberId("referral")
            .setStart(IdentityLedger.NOW + IdentityLedger.HOUR);
    ledger.ledger.getSetup().putVisits(ROOT, List.of(visit.build()));
    ledger.mergeMember("referral", "a");
    ledger.mergeMember("b", "a");
    for (String targetId : List.of("b", "c", "new")) {
      assertThatThrownBy(() -> ledger.splitMember("a", List.of(), targetId))
          .hasMessageContaining("identifiers must not be empty");
    }

    ledger.splitMember("a", List.of(), "referral");

    Snapshot snapshot = ledger.readSnapshot();
    assertThat(snapshot.catalog().getSchedule().listCaseload("nurse", snapshot.asOf()))
        .containsOnlyKeys("referral");
    assertThat(snapshot.getMember("referral").getDemographics()).isEqualTo(IdentityLedger.MARY);
    assertThat(snapshot.getMember("a").getMergedFromList()).containsExactly("b");
  }

  @Test
  void splitIsRefusedAfterANewAction() {
    var scenario = new ScenarioLedger();
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=24; d fill rx:860975 5");
    List<Action> actions = scenario.createAcceptances("tablet");
    var previewAsOf = OptionalLong.of(scenario.getTime());
    scenario.syncDevice("tablet", actions, 0);
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("m")
            .setIntoMemberId("new")
            .addIdentifiers(scenario.readAdvice("m").member().getIdentifiers(0))
            .build();

    assertThatThrownBy(() -> scenario.ledger.getIdentity().commitChange(ROOT, split, previewAsOf))
        .hasMessageContaining("new actions");
  }

  @Test
  void quarantinedFactsOmitTheMarkersThatAFullChartRefuses() {
    Fact.Builder row = IdentityLedger.createResult("a", "").setDisplay("x".repeat(1 << 20));
    IntStream.range(0, 33)
        .forEach(index -> ledger.sendRows(row.setRecordId("result" + index).build()));
    var item =
        QuarantineItem.newBuilder()
            .setQuarantineId("item")
            .addPatientIds("a")
            .addAllDisputedRecordIds(
                IntStream.range(0, 12_000).mapToObj(index -> "x".repeat(100) + index).toList())
            .build();
    ledger
        .ledger
        .getIngestion()
        .ingestBatch(
            ledger.sources.get("lab"),
            "lab",
            _ ->
                new IngestionService.Batch(
                    "lab", List.of(), OptionalLong.empty(), List.of(item), List.of()));

    assertThat(
            ledger
                .ledger
                .getReads()
                .listQuarantinedFacts(ROOT, "lab", ScenarioLedger.FIRST_PAGE)
                .items())
        .extracting(Fact::getRecordId)
        .containsExactly("result32");
  }

  @Test
  void splitIsRefusedAfterANewFactButNotAfterARedelivery() {
    var row = IdentityLedger.createResult("a", "result").build();
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("new")
            .addAllIdentifiers(listIdentifiers("a"))
            .build();
    IdentityService identity = ledger.ledger.getIdentity();
    var outdatedTime = OptionalLong.of(ledger.readSnapshot().asOf());
    ledger.sendRows(row);

    assertThatThrownBy(() -> identity.commitChange(ROOT, split, outdatedTime))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.PREVIEW_OUTDATED);

    var currentTime = OptionalLong.of(ledger.readSnapshot().asOf());
    ledger.sendRows(row);
    long splitTime = identity.commitChange(ROOT, split, currentTime);
    assertThat(identity.commitChange(ROOT, split, currentTime)).as("a resend").isEqualTo(splitTime);
  }
}
