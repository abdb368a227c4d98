package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.MatchLedger.parseStatement;
import static com.cireda.ledger.service.simulation.MatchLedger.toIdentifier;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.LinkRule;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.view.MemberEdit;
import com.google.common.collect.Collections2;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AutomaticLinkTest {
  private static final String NUMBER = "4HX2KM7WP19";
  private static final String MARGARET = "Margaret Okafor; 1941-11-23; female; " + NUMBER;
  private static final String HUSBAND = "Joseph Okafor; 1939-04-02; male; " + NUMBER;

  private MatchLedger match = new MatchLedger(new ScenarioLedger());

  @ParameterizedTest
  @ValueSource(strings = {"OKAFOR, MARGARET", "Peggy Miller", ""})
  void everyOrderOfArrivalEndsWithTheAlert(String name) {
    List<Runnable> steps =
        List.of(
            () -> match.putMember("m", MARGARET),
            () -> match.sendPatient("p", name + "; 1941-11-23; ; 4hx2-km7-wp19"),
            () -> match.scenario.ingestFacts("p", "r lab loinc:33914-3 1 value=24 source=lab"));
    for (List<Runnable> order : Collections2.permutations(steps)) {
      match = new MatchLedger(new ScenarioLedger());
      match.scenario.enrollMember("m");
      match.scenario.ingestFacts("m", "d order rx:860975 9");
      for (Runnable step : order) {
        step.run();
        match.runMatcher();
      }
      assertThat(match.scenario.formatStanding("m", "metformin-renal")).startsWith("1 critical");
      assertThat(match.getCounts(match.runMatcher()))
          .isEqualTo(MatchCounts.newBuilder().setAutomaticLinkCount(1).build());
      // The source's next record describes the patient in the same way.
      assertThat(match.sendPatient("p", name + "; 1941-11-23")).isEqualTo(Status.LINKED);
      assertThat(readLastEdit("m").member().getDemographics().getName())
          .isEqualTo("Margaret Okafor");
    }
  }

  @Test
  void aPlainMatchIsLinkedInTheStatementsOwnEntry() {
    match.sendStatements("clinic", true, parseStatement("m", MARGARET));
    // This read brings the gateway up to date.
    assertThat(match.findMemberId("p")).isEmpty();

    assertThat(match.sendPatient("p", MARGARET)).isEqualTo(Status.LINKED);
    assertThat(readLastEdit("m").linked().getFirst().rule())
        .contains(
            LinkRule.newBuilder().setIdentifierType("medicareNumber").setPolicyVersion(2).build());
  }

  @Test
  void theMatchersLinkIsAuditedAndChangesNoEarlierAnswer() {
    match.sendPatient("p", MARGARET);
    long before = match.runMatcher();
    match.putMember("m", MARGARET);

    assertThat(match.findMemberId("p")).isEqualTo("m");
    assertThat(readLastEdit("m").actor()).isEqualTo("matcher");
    assertThat(match.getCounts(before).getUnlinkedCount()).isEqualTo(1);
    assertThat(
            match
                .ledger
                .getIdentity()
                .lookUpLinks(ROOT, List.of(toIdentifier("p")), OptionalLong.of(before))
                .value())
        .allMatch(link -> link.getMemberId().isEmpty());
  }

  @Test
  void aNumberThatTwoMembersShareLinksOnceOneLosesIt() {
    match.putMember("wife", MARGARET);
    match.putMember("husband", HUSBAND);
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEmpty();
    assertThat(match.listCandidates()).containsExactly("PROBABLE wife p");

    Member husband = Member.newBuilder().setMemberId("husband").build();
    match
        .ledger
        .getSetup()
        .applyEnrolments(
            ROOT,
            List.of(new MemberPatch(husband, false, false, false, List.of("medicareNumber"))));
    assertThat(match.findMemberId("p")).isEqualTo("wife");
  }

  @Test
  void anEnrolmentThatSharesTheNumberVoidsAPlannedLink() {
    match.putMember("m", MARGARET);
    var submitCount = new AtomicInteger();
    var gateway =
        match.scenario.cluster.connectGateway(
            _ -> {},
            () -> {
              if (submitCount.getAndIncrement() == 0) {
                match.putMember("husband", HUSBAND);
              }
            });
    gateway.awaitCatalog(gateway.commitBarrier().index());
    new Ledger(gateway)
        .getPatients()
        .registerPatients(
            ROOT,
            "lab",
            List.of(parseStatement("p", MARGARET)),
            new PatientService.Options(false, false));

    assertThat(match.findMemberId("p")).isEmpty();
  }

  @Test
  void aNumberThatTwoPatientsOfOneRequestShareDoesNotLink() {
    match.putMember("m", MARGARET);

    assertThat(
            match.sendStatements(
                "lab", false, parseStatement("p", MARGARET), parseStatement("q", HUSBAND)))
        .map(PatientOutcome::status)
        .containsOnly(Status.UNLINKED);
    assertThat(match.findMemberId("p")).isEmpty();
    assertThat(match.findMemberId("q")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Rose Okafor; 1941-11-23; female",
        "Margaret Okafor; 1941-11-23; male",
        "Margaret Okafor; 1969-07-21; female",
        "Margaret Okafor; 1941; female",
        "Joseph Okafor; 1939-04-02; male"
      })
  void aRelativeWithTheMembersNumberIsNotLinked(String relative) {
    match.putMember("m", MARGARET);
    match.sendPatient("p", relative + "; " + NUMBER);
    assertThat(match.findMemberId("p")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Tamira Okafor", ""})
  void anEnrolledTwinPreventsALinkOnAnInexactName(String name) {
    match.putMember("m", "Tamika Okafor; 1941-11-23; female; " + NUMBER);
    match.putMember("twin", "Tamira Okafor; 1941-11-23; female");
    match.sendPatient("p", name + "; 1941-11-23; female; " + NUMBER);
    assertThat(match.findMemberId("p")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Margaret, Margatet, m",
    "Tamika, Tamkia, m",
    "Tamika, Tanika, m",
    "Tamika, Tamira, ''",
    "Shalena, Shalina, ''",
    "Shalena, Shalenna, m"
  })
  void aTypingErrorLinksUnlessItMayBeATwinsName(String given, String spelling, String memberId) {
    match.putMember("a", "Tamika Diaz; 1950-02-03");
    match.putMember("b", "Tamira Bauer; 1951-04-05");
    match.putMember("m", given + " Okafor; 1941-11-23; female; " + NUMBER);
    match.sendPatient("p", spelling + " Okafor; 1941-11-23; female; " + NUMBER);
    assertThat(match.findMemberId("p")).isEqualTo(memberId);
  }

  @ParameterizedTest
  @CsvSource({
    "Mary Jean Smith, Mary Joan Smith, 1941-11-23",
    "OKAFOR CHIDI, OKAFOR NGOZI, 1941-11-23",
    "Nguyen Thi Lan, Nguyen Thi Mai, 1941-11-23",
    "Nguyen Thi Lan, Nguyen Thi Lam, 1941-11-23",
    "Kim Ji Woo, KIM JI SOO, 1941-11-23",
    "Lee Mina, Lee Sujin, 1941-11-23",
    "Elizabeth Hart, Eliza Hart, 1941-11-23",
    "THOMAS RUTH, THOMAS NGOZI, 1941-11-23",
    "Maria Garcia, Maria Lopez, 1941-01-01"
  })
  void aNameThatMayBeAnotherPersonsDoesNotLink(String name, String other, String birthDate) {
    match.putMember("m", name + "; " + birthDate + "; female; " + NUMBER);
    match.sendPatient("p", other + "; " + birthDate + "; female; " + NUMBER);
    assertThat(match.findMemberId("p")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void anOmittedMiddleNameDoesNotLinkIfATwinHasNone(int otherCount) {
    match.putMember("m", "Mary Ann Fox; 1941-11-23; female; " + NUMBER);
    match.putMember("twin", "Mary Fox; 1941-11-23; female; 7TR4NA2CD58");
    match.putMember("single", "Rosa Ann Diaz; 1950-02-03; female; 9GH5PQ3JK72");
    match.runMatcher();
    Stream<PatientStatement> statements =
        Stream.concat(
            Stream.of(
                parseStatement("p", "Mary Fox; 1941-11-23; female; " + NUMBER),
                parseStatement("q", "Rosa Diaz; 1950-02-03; female; 9GH5PQ3JK72")),
            IntStream.range(0, otherCount)
                .mapToObj(index -> parseStatement("o" + index, ";;;4HX2KM7W" + index)));
    match.sendStatements("lab", false, statements.toArray(PatientStatement[]::new));

    assertThat(match.findMemberId("p")).isEmpty();
    assertThat(match.findMemberId("q")).isEqualTo("single");
  }

  @ParameterizedTest
  @CsvSource({
    "'', Wanda Okafor; 1941-11-23, CONTRADICTED",
    "'', Peggy Okafor; 1941-11-23, LINKED",
    "Margaret Okafor, Margaret Brandt; 1941-11-23; ; 7TR4NA2CD58, CONTRADICTED",
    "Margaret Okafor, Margaret Okafor; 1969-07-21, CONTRADICTED",
    "Margaret Okafor, Margaret Brandt; 1941-11-23, LINKED",
    "Margaret Okafor, Margaret Ann Okafor; 1941, LINKED"
  })
  void aStatementThatWithdrawsTheEvidenceNeedsASteward(String name, String later, Status status) {
    match.putMember("m", MARGARET);
    match.sendPatient("p", name + "; 1941-11-23; female; " + NUMBER);
    assertThat(match.findMemberId("p")).isEqualTo("m");

    assertThat(match.sendPatient("p", later)).isEqualTo(status);
    List<PatientStatement> statements = List.of(parseStatement("p", later));
    match
        .ledger
        .getPatients()
        .registerPatients(ROOT, "lab", statements, new PatientService.Options(false, true));
    assertThat(match.sendPatient("p", later)).isEqualTo(Status.LINKED);
  }

  @Test
  void aCorrectionToAnotherMembersNumberFlagsThatMember() {
    String brandt = "Margaret Brandt; 1941-11-23; female; 7TR4NA2CD58";
    match.putMember("m", MARGARET);
    match.scenario.enrollMember("brandt");
    match.putMember("brandt", brandt);
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("m");
    assertThat(match.scenario.readAdvice("brandt").cannotAssess()).isEmpty();

    assertThat(match.sendPatient("p", brandt)).isEqualTo(Status.CONTRADICTED);
    var _ = match.scenario.createAcceptances("tablet");
    assertThat(match.scenario.readAdvice("brandt").cannotAssess()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Margaret Okafor; 1941-11-23; female; 7TR4NA2CD58, 2",
    "Margaret Okafor; 1941-11-24, 2",
    "Margaret Brandt; 1941-11-23, 0",
    "Margaret Rose; 1941-11-23, 0"
  })
  void anEditThatRemovesTheEvidenceFlagsEachPatientOnce(String edited, int itemCount) {
    match.putMember("m", MARGARET);
    for (String patientId : List.of("p", "q")) {
      match.sendPatient(patientId, MARGARET);
      assertThat(match.findMemberId(patientId)).isEqualTo("m");
    }

    match.putMember("m", edited);
    match.putMember("m", edited.replace("Margaret", "Margaret Ann"));
    assertThat(match.listItemPatientIds("lab")).hasSize(itemCount);
  }

  @Test
  void theSplitOfAWrongMergeFlagsAPatientThatWasLinkedThroughIt() {
    match.putMember("m", "Mary Smith; 1940-05-16; female; 7TR4NA2CD58");
    match.sendStatements("clinic", true, parseStatement("merged", MARGARET));
    var change =
        IdentityChange.newBuilder()
            .setChangeId("merge")
            .setFromMemberId("merged")
            .setIntoMemberId("m");
    match.ledger.getIdentity().commitChange(ROOT, change.build());
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("m");

    change
        .setChangeId("split")
        .setKind(IdentityChange.Kind.SPLIT)
        .setFromMemberId("m")
        .setIntoMemberId("merged")
        .addIdentifiersBuilder()
        .setSourceId("clinic")
        .setPatientId("merged");
    match.ledger.getIdentity().commitChange(ROOT, change.build());

    assertThat(match.listItemPatientIds("lab")).containsExactly("p");
    assertThat(match.listItemPatientIds("clinic")).containsExactly("merged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitThatLeavesAPatientOfTheRestoredMemberFlagsBoth(boolean movesPatient) {
    match.putMember("m", "Mary Smith; 1940-05-16; female; 7TR4NA2CD58");
    match.sendStatements("clinic", true, parseStatement("merged", MARGARET));
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("merged");
    match.mergeMember("merged", "m");
    Identifier own = Identifier.newBuilder().setSourceId("clinic").setPatientId("merged").build();

    match.splitMember(
        "m", movesPatient ? List.of(own, MatchLedger.toIdentifier("p")) : List.of(own), "merged");
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).isEqualTo(movesPatient ? List.of() : List.of("p"));
    assertThat(match.listItemPatientIds("clinic"))
        .isEqualTo(movesPatient ? List.of() : List.of("merged"));
  }

  @Test
  void aSplitThatLeavesAPatientWhoseLinkIsInDoubtFlagsItsTargetInTheSameEntry() {
    match.putMember("m", "Mary Smith; 1940-05-16; female; 7TR4NA2CD58");
    match.sendStatements("clinic", true, parseStatement("merged", MARGARET));
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("merged");
    match.mergeMember("merged", "m");
    match.putMember("duplicate", MARGARET);
    match.runMatcher();
    assertThat(match.listItemPatientIds("clinic")).doesNotContain("merged");
    Identifier own = Identifier.newBuilder().setSourceId("clinic").setPatientId("merged").build();

    match.splitMember("m", List.of(own), "merged");

    assertThat(match.listItemPatientIds("lab")).containsExactly("p");
    assertThat(match.listItemPatientIds("clinic")).containsExactly("merged");
  }

  @Test
  void aLinkThatASplitLeftWithTheOtherMemberMustKeepMeetingItsConditions() {
    match.putMember("m", "Margaret Okafor; 1941-11-23; female");
    match.sendStatements("clinic", true, parseStatement("merged", "Margaret Okafor; 1941-11-23"));
    match.putMember("merged", MARGARET);
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("merged");
    match.mergeMember("merged", "m");
    match.putMember("m", MARGARET);
    match.putMember("merged", "Margaret Okafor; 1941-11-23; female; 7TR4NA2CD58");
    Identifier own = Identifier.newBuilder().setSourceId("clinic").setPatientId("merged").build();
    match.splitMember("m", List.of(own), "merged");
    match.runMatcher();
    assertThat(match.listItemPatientIds("lab")).isEmpty();

    match.putMember("m", "Mary Smith; 1940-05-16");

    assertThat(match.listItemPatientIds("lab")).containsExactly("p");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSplitOrEditOfAnIndirectlyMergedMemberFlagsItsPatient(boolean isSplit) {
    match.putMember("m", "Mary Smith; 1940-05-16");
    match.putMember("middle", "Rosa Diaz; 1950-02-03");
    match.sendStatements("clinic", true, parseStatement("merged", "Margaret Okafor; 1941-11-23"));
    match.putMember("merged", MARGARET);
    var change =
        IdentityChange.newBuilder()
            .setChangeId("first")
            .setFromMemberId("merged")
            .setIntoMemberId("middle");
    match.ledger.getIdentity().commitChange(ROOT, change.build());
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("middle");
    change.setChangeId("second").setFromMemberId("middle").setIntoMemberId("m");
    match.ledger.getIdentity().commitChange(ROOT, change.build());

    if (isSplit) {
      change
          .setChangeId("split")
          .setKind(IdentityChange.Kind.SPLIT)
          .setFromMemberId("m")
          .setIntoMemberId("merged")
          .addIdentifiersBuilder()
          .setSourceId("clinic")
          .setPatientId("merged");
      match.ledger.getIdentity().commitChange(ROOT, change.build());
    } else {
      match.putMember("merged", MARGARET.replace(NUMBER, "7TR4NA2CD58"));
    }
    assertThat(match.listItemPatientIds("lab")).containsExactly("p");
  }

  @Test
  void aRostersCorrectionOfTheNumberFlagsThePatient() {
    match.sendStatements("clinic", true, parseStatement("m", MARGARET));
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("m");

    match.sendStatements(
        "clinic", true, parseStatement("m", MARGARET.replace(NUMBER, "7TR4NA2CD58")));
    assertThat(match.listItemPatientIds("lab")).containsExactly("p");
  }

  @Test
  void aSourcesSecondPatientWithTheNumberNeedsTheSameName() {
    match.putMember("m", MARGARET);
    match.sendPatient("p", MARGARET);
    assertThat(match.findMemberId("p")).isEqualTo("m");

    match.sendPatient("q", MARGARET.replace("Margaret", "Peggy"));
    assertThat(match.findMemberId("q")).isEmpty();
  }

  @Test
  void aTwinWhoIsEnrolledAfterTheLinkFlagsBothMembers() {
    match.scenario.enrollMember("m");
    match.putMember("m", "Doris Quill; 1941-11-23; female; " + NUMBER);
    match.sendPatient("p", "Dorit Quill; 1941-11-23; female; " + NUMBER);
    assertThat(match.findMemberId("p")).isEqualTo("m");
    assertThat(match.scenario.readAdvice("m").cannotAssess()).isEmpty();

    match.scenario.enrollMember("twin");
    match.putMember("twin", "Dorit Quill; 1941-11-23; female; 7TR4NA2CD58");
    match.runMatcher();

    var _ = match.scenario.createAcceptances("tablet");
    for (String memberId : List.of("m", "twin")) {
      assertThat(match.scenario.readAdvice(memberId).cannotAssess()).isNotEmpty();
    }
  }

  @Test
  void aDistinctionPreventsALaterLink() {
    match.putMember("m", MARGARET);
    match.sendPatient("p", "Margaret Okafor; 1941-11-23");
    match.ledger.getMatches(null).distinguishPatient(ROOT, "m", toIdentifier("p"), "Called her");
    match.sendPatient("p", MARGARET);

    assertThat(match.findMemberId("p")).isEmpty();
    assertThat(match.listCandidates()).isEmpty();
  }

  @Test
  void aSplitUndoesALinkAndImpliesDifferentPeople() {
    match.scenario.enrollMember("m");
    match.putMember("m", MARGARET);
    match.scenario.ingestFacts("m", "d order rx:860975 9");
    match.sendPatient("p", MARGARET);
    match.runMatcher();
    match.scenario.ingestFacts("p", "r lab loinc:33914-3 1 value=24 source=lab");
    assertThat(match.scenario.formatStanding("m", "metformin-renal")).startsWith("1 critical");

    var split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("m")
            .setIntoMemberId("other")
            .addIdentifiers(toIdentifier("p"));
    match.ledger.getIdentity().commitChange(ROOT, split.build());
    match.sendPatient("p", MARGARET);
    match.sendPatient("q", MARGARET);

    assertThat(match.findMemberId("p")).isEqualTo("other");
    assertThat(match.scenario.formatStanding("m", "metformin-renal")).isEqualTo("none");
    assertThat(match.listCandidates()).containsExactly("PROBABLE m q", "PROBABLE other q");
  }

  @Test
  void aDeathReachesTheMemberWithTheLink() {
    match.putMember("m", MARGARET);
    Member stated = MatchLedger.parseMember("", MARGARET);
    long deceasedAt = match.scenario.getTime() - 1000;
    match.sendStatements(
        "lab",
        false,
        IdentityLedger.createUpdate(
            "p",
            stated.getDemographics().toBuilder().setDeceasedAt(deceasedAt).build(),
            stated.getStrongIds(0)));

    assertThat(match.findMemberId("p")).isEqualTo("m");
    assertThat(readLastEdit("m").member().getDemographics().getDeceasedAt()).isEqualTo(deceasedAt);
  }

  @Test
  void aRefusedLinkStaysACandidateAndStopsNoOther() {
    List<Identifier> identifiers =
        IntStream.range(0, 5000).mapToObj(index -> toIdentifier("id" + index)).toList();
    String rosa = "Rosa Diaz; 1950-02-03; female; 7TR4NA2CD58";
    match.sendPatient("p", MARGARET);
    match.sendPatient("q", rosa);
    match.runMatcher();
    match
        .ledger
        .getSetup()
        .enrollMembers(
            ROOT,
            List.of(
                MatchLedger.parseMember("full", MARGARET).toBuilder()
                    .addAllIdentifiers(identifiers)
                    .build(),
                MatchLedger.parseMember("rosa", rosa)));

    assertThat(match.findMemberId("q")).isEqualTo("rosa");
    assertThat(match.listCandidates()).containsExactly("PROBABLE full p");
  }

  @Test
  void thePatientsOfAnEarlierReleaseAreMatchedAfterTheUpgrade() {
    match = new MatchLedger(new ScenarioLedger(3, RuleBundles.readBundledSource()));
    match.sendStatements("clinic", true, parseStatement("m", MARGARET));
    assertThat(match.sendPatient("p", MARGARET)).isEqualTo(Status.UNLINKED);
    match.sendPatient("q", "Peggy Okafor; 1941-11-23");
    // The number may be a masked one, which that release stored too.
    match.sendPatient("r", "Margaret Brandt; 1941-11-23; female; " + NUMBER);

    BundleUpgradeTest.upgradeCluster(match.scenario);

    assertThat(match.findMemberId("p")).isEqualTo("m");
    assertThat(match.listCandidates()).containsExactly("PROBABLE m q", "PROBABLE m r");
  }

  @Test
  void theLinksAndProbablePatientsOfTheLastReleaseAreCheckedAfterTheUpgrade() throws IOException {
    match = new MatchLedger(new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0")));
    match.putMember("m", MARGARET);
    match.sendPatient("p", MARGARET);
    match.putMember("rosa", "Rosa Diaz; 1950-02-03");
    match.sendPatient("r", "Rosa Diaz; 1950-02-03");
    match.scenario.ingestFacts("r", "r lab loinc:33914-3 1 value=24 source=lab");
    match.runMatcher();
    match.sendPatient("q", HUSBAND);
    match.runMatcher();
    assertThat(match.listItemPatientIds("lab")).isEmpty();

    BundleUpgradeTest.upgradeCluster(match.scenario);
    match.runMatcher();

    assertThat(match.listItemPatientIds("lab")).containsExactly("p");
    assertThat(match.scenario.readAdvice("rosa").member().getProbablePatientsList())
        .containsExactly(toIdentifier("r"));
  }

  private MemberEdit readLastEdit(String memberId) {
    return match
        .ledger
        .getAuditTrail()
        .listEdits(ROOT, memberId, ScenarioLedger.FIRST_PAGE)
        .items()
        .getFirst();
  }
}
