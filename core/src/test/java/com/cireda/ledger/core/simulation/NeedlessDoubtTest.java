package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.rules.FactNotation;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.core.service.ingestion.IngestionService;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Asserts the right behavior for the known issues in which a doubted link flags too much. */
class NeedlessDoubtTest {
  private static final String FIELDS = "; 1941-11-23; female; 4HX2KM7WP19";
  private static final String MARGARET = "Margaret Okafor" + FIELDS;

  private MatchLedger match = new MatchLedger(new ScenarioLedger());

  @Test
  @KnownIssue(value = "VI1", failure = "items after the upgrade")
  void theUpgradeReopensNoResolvedItem() throws IOException {
    match = new MatchLedger(new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0")));
    linkPatient(MARGARET);
    // An enrolment would open this release's item, so the edit and 0.4.0's item are stored
    // directly.
    var _ =
        new Transactions(match.scenario.cluster.connectGateway(_ -> {}), null)
            .commitPlan(
                ROOT,
                snapshot -> {
                  var proposal = new Proposal();
                  proposal
                      .editCatalog()
                      .addMembers(
                          snapshot.getMember("m").toBuilder()
                              .clearStrongIds()
                              .addAllStrongIds(
                                  MatchLedger.parseMember("m", ";;; 7TR4NA2CD58")
                                      .getStrongIdsList()));
                  return proposal;
                });
    var item =
        QuarantineItem.newBuilder()
            .setQuarantineId("evidence-1")
            .addPatientIds("p")
            .setCause(
                "patientId 'p' of source 'lab' was linked automatically to member 'm', but the member's numbers, name, birth date or multiple birth no longer support that; split it if it is another person, and then resolve this item")
            .build();
    saveItems(List.of(item), List.of());
    saveItems(List.of(), List.of(item.getQuarantineId()));
    assertThat(match.listItemPatientIds("lab")).isEmpty();

    BundleUpgradeTest.upgradeCluster(match.scenario);
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).as("items after the upgrade").isEmpty();
  }

  @Test
  @KnownIssue(value = "VI2", failure = "alert of the deceased member")
  void aDoubtedLinkWithoutADeathDisputesNone() {
    match.scenario.enrollMember("m");
    match.scenario.ingestFacts(
        "m", "d order rx:860975 9; r lab loinc:33914-3 1 value=24 source=lab");
    linkPatient(MARGARET);
    Member.Builder deceased = MatchLedger.parseMember("m", MARGARET).toBuilder();
    deceased.getDemographicsBuilder().setDeceasedAt(FactNotation.NOW - FactNotation.DAY / 2);
    match.ledger.getSetup().enrollMembers(ROOT, List.of(deceased.build()));
    assertThat(match.scenario.formatStanding("m", "metformin-renal")).isEqualTo("none");

    match.sendPatient("q", "Joseph Okafor; 1939-04-02; male; 4HX2KM7WP19");
    match.runMatcher();
    var _ = match.scenario.createAcceptances("tablet");

    assertThat(match.scenario.formatStanding("m", "metformin-renal"))
        .as("alert of the deceased member")
        .isEqualTo("none");
  }

  @Test
  @KnownIssue(value = "VI4", failure = "items beside an initial")
  void anInitialAtAnotherSourceDoubtsNoLink() {
    linkPatient("Peggy Okafor" + FIELDS);

    match.sendStatements("clinic", false, MatchLedger.parseStatement("q", "M Okafor" + FIELDS));
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).as("items beside an initial").isEmpty();
  }

  private void linkPatient(String person) {
    match.putMember("m", MARGARET);
    match.sendPatient("p", person);
    assertThat(match.findMemberId("p")).isEqualTo("m");
  }

  private void saveItems(List<QuarantineItem> opened, List<String> resolvedIds) {
    match
        .ledger
        .getIngestion()
        .ingestBatch(
            ROOT,
            "lab",
            _ ->
                new IngestionService.Batch(
                    "lab", List.of(), OptionalLong.empty(), opened, resolvedIds));
  }
}
