package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.EarlierDeathDisputes;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.matching.Matcher;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A doubted link flags no more, and for no longer, than its evidence warrants. */
class NeedlessDoubtTest {
  private static final String FIELDS = "; 1941-11-23; female; 4HX2KM7WP19";
  private static final String MARGARET = "Margaret Okafor" + FIELDS;

  private static final String WIDOWER = "Joseph Okafor; 1939-04-02; male; ";

  private MatchLedger match = new MatchLedger(new ScenarioLedger());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUpgradeRepeatsNoItem(boolean isResolved) throws IOException {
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
    saveItems(List.of(), isResolved ? List.of(item.getQuarantineId()) : List.of());
    List<String> expectedIds = match.listItemPatientIds("lab");

    BundleUpgradeTest.upgradeCluster(match.scenario);
    EarlierDeathDisputes.markItems(match.scenario.cluster.connectGateway(_ -> {}));
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).isEqualTo(expectedIds);

    match.putMember("m", MARGARET);
    match.putMember("duplicate", MARGARET);
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab"))
        .as("items for another cause")
        .hasSize(expectedIds.size() + 1);
  }

  @Test
  void aDoubtedLinkWithoutADeathDisputesNone() {
    match.scenario.enrollMember("m");
    match.scenario.ingestFacts(
        "m", "d order rx:860975 9; r lab loinc:33914-3 1 value=24 source=lab");
    linkPatient(MARGARET);
    Member.Builder deceased = MatchLedger.parseMember("m", MARGARET).toBuilder();
    deceased.getDemographicsBuilder().setDeceasedAt(FactNotation.NOW - FactNotation.DAY / 2);
    match.ledger.getSetup().enrollMembers(ROOT, List.of(deceased.build()));
    assertThat(match.scenario.formatStanding("m", "metformin-renal")).isEqualTo("none");

    match.sendPatient("q", WIDOWER + "4HX2KM7WP19");
    match.runMatcher();
    var _ = match.scenario.createAcceptances("tablet");

    assertThat(match.scenario.formatStanding("m", "metformin-renal"))
        .as("alert of the deceased member")
        .isEqualTo("none");
  }

  @Test
  void aDoubtedLinkDisputesADeathWhileOnlyItsPatientReportsThat() {
    match.scenario.enrollMember("m");
    match.scenario.ingestFacts(
        "m", "d order rx:860975 9; r lab loinc:33914-3 1 value=24 source=lab");
    linkPatient(MARGARET);
    match.sendPatient("q", WIDOWER + "4HX2KM7WP19");
    match.runMatcher();
    Demographics death =
        Demographics.newBuilder().setDeceasedAt(FactNotation.NOW - FactNotation.DAY / 2).build();

    match.sendStatements("lab", false, IdentityLedger.createUpdate("p", death));
    assertThat(match.scenario.formatStanding("m", "metformin-renal")).contains("critical");

    match.sendStatements("claims", false, IdentityLedger.createUpdate("m", death));
    assertThat(match.scenario.formatStanding("m", "metformin-renal")).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({
    "Peggy Okafor, M Okafor, 0",
    "Margaret Ann Okafor, Margaret NMN Okafor, 0",
    "Peggy Okafor, R Okafor, 1",
    "Margaret Ann Okafor, Margaret B Okafor, 1"
  })
  void onlyANameThatMayBeATwinsDoubtsALink(String linkedName, String otherName, int itemCount) {
    linkPatient(linkedName + FIELDS);

    match.sendStatements("clinic", false, MatchLedger.parseStatement("q", otherName + FIELDS));
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).hasSize(itemCount);
  }

  @Test
  void anItemClosesOnceItsLinkHoldsAndOpensAgainForTheSameCause() {
    linkPatient(MARGARET);

    for (int round = 0; round < 2; round++) {
      match.sendPatient("q", WIDOWER + "4HX2KM7WP19");
      match.runMatcher();
      assertThat(match.listItemPatientIds("lab")).containsExactly("p");

      match.sendPatient("q", WIDOWER + "7TR4NA2CD58");
      match.runMatcher();
      assertThat(match.listItemPatientIds("lab")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theItemsOfBothMembersCloseOnceTheRivalIsMergedOrCorrected(boolean isMerged) {
    linkPatient("Peggy Okafor" + FIELDS);
    match.scenario.enrollMember("rival");
    match.putMember("rival", "Peggy Okafor; 1941-11-23; female");
    match.runMatcher();
    assertThat(match.listItemPatientIds("lab")).containsExactlyInAnyOrder("p", "rival");

    if (isMerged) {
      match.mergeMember("rival", "m");
    } else {
      match.putMember("rival", "Peggy Okafor; 1952-03-14; female");
    }
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).isEmpty();
    var _ = match.scenario.createAcceptances("tablet");
    assertThat(match.scenario.readAdvice(isMerged ? "m" : "rival").cannotAssess()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditThatRacesWithTheClosingOfAnItemFlagsItsLink(boolean isEditFirst) {
    linkPatient(MARGARET);
    List<Member> renamed = List.of(MatchLedger.parseMember("m", "Odile Tarrow" + FIELDS));
    match.ledger.getSetup().enrollMembers(ROOT, renamed);
    match.runMatcher();
    match.putMember("m", MARGARET);
    var itemCounts = new ArrayList<Integer>();
    Runnable editAndCount =
        () -> {
          match.ledger.getSetup().enrollMembers(ROOT, renamed);
          itemCounts.add(match.listItemPatientIds("lab").size());
        };
    var concurrentWrites = new ArrayDeque<Runnable>();
    Cluster gateway =
        match.scenario.cluster.connectGateway(
            _ -> {},
            () -> {
              if (!itemCounts.isEmpty()) {
                itemCounts.add(match.listItemPatientIds("lab").size());
              }
              Optional.ofNullable(concurrentWrites.poll()).ifPresent(Runnable::run);
            });
    var _ = new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
    concurrentWrites.add(isEditFirst ? editAndCount : match::runMatcher);

    if (isEditFirst) {
      assertThat(new Matcher(gateway).completeTasks(3)).isTrue();
    } else {
      new Ledger(gateway).getSetup().enrollMembers(ROOT, renamed);
    }

    itemCounts.add(match.listItemPatientIds("lab").size());
    assertThat(concurrentWrites).isEmpty();
    assertThat(itemCounts).containsOnly(1);
  }

  @Test
  void theItemOfARefusedStatementStaysOpenAlthoughTheStoredLinkHolds() {
    linkPatient(MARGARET);
    match.sendPatient("p", "Margaret Okafor; 1941-11-23; female; 7TR4NA2CD58");

    match.sendStatements("clinic", false, MatchLedger.parseStatement("q", MARGARET));
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).containsExactly("p");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Peggy Tarrow", "Margret Tarrow", "Peggy Okafro"})
  void aSourceMergesANicknameOrATypingErrorWithAnotherFamilyName(String name) {
    linkPatient(MARGARET);
    match.sendStatements(
        "lab", true, MatchLedger.parseStatement("q", name + "; 1941-11-23; female"));

    match
        .ledger
        .getPatients()
        .applyEvent(
            ROOT,
            "lab",
            new IdentityEvent(IdentityEvent.Kind.MERGE, "p", "q", match.scenario.getTime(), ""),
            false);

    assertThat(match.findMemberId("q")).isEqualTo("m");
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
