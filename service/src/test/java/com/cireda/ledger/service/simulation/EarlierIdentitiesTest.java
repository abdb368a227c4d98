package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.identity.IdentityPlan;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stores the members "a" and "b" as release 0.4.0 did, without the statements of stewards, and
 * upgrades.
 */
class EarlierIdentitiesTest {
  private static final long FIRST_DATE = FactNotation.NOW - 9 * FactNotation.DAY;
  private static final long SECOND_DATE = FactNotation.NOW - 5 * FactNotation.DAY;
  private static final String RUTH = "Ruth Okafor; 1966-06-15; female";

  private final ScenarioLedger scenario =
      new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0"));
  private final MatchLedger match = new MatchLedger(scenario);
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});

  EarlierIdentitiesTest() throws IOException {}

  @BeforeEach
  void enrollMembers() {
    for (String memberId : List.of("a", "b")) {
      scenario.enrollMember(memberId);
      match.putMember(memberId, RUTH);
      scenario.ingestFacts(
          memberId,
          "d order rx:860975 9; r" + memberId + " lab loinc:33914-3 1 value=24 source=lab");
    }
  }

  @Test
  void theSurvivorKeepsItsDateUntilAStewardStatesAnother() {
    storeDeath("b", FIRST_DATE);
    storeReport("a", "clinic", SECOND_DATE);
    mergeMembers(SECOND_DATE);

    assertThat(upgradeCluster()).isEmpty();
    scenario
        .ledger
        .getSetup()
        .applyEnrolments(
            ROOT,
            List.of(
                new MemberPatch(
                    MatchLedger.parseMember("a", "Ruth A Okafor"), false, false, false)));
    assertThat(readDeath("a")).isEqualTo(SECOND_DATE);

    Member.Builder corrected = MatchLedger.parseMember("a", RUTH).toBuilder();
    corrected.getDemographicsBuilder().setDeceasedAt(FIRST_DATE);
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(corrected.build()));
    assertThat(readDeath("a")).isEqualTo(FIRST_DATE);
  }

  @Test
  void aDeathThatASplitLeftWithTheOtherMemberIsDisputed() {
    storeDeath("b", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    storeDeath("b", SECOND_DATE);
    splitMembers(FIRST_DATE, SECOND_DATE);

    assertThat(upgradeCluster()).containsExactly("a");
    assertThat(scenario.formatStanding("a", "metformin-renal")).contains("critical");
    assertThat(scenario.formatStanding("b", "metformin-renal")).isEqualTo("none");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeathThatAStewardRemovedOnlyFromTheMergedMemberIsDisputed(boolean isReported) {
    if (isReported) {
      storeReport("b", "clinic", FIRST_DATE);
    } else {
      storeDeath("b", FIRST_DATE);
    }
    mergeMembers(FIRST_DATE);
    storeDeath("b", null);

    assertThat(upgradeCluster()).containsExactly("a");
    match.splitMember("a", listIdentifiers("b"), "b");
    assertThat(readDeath("a")).isNull();
    assertThat(scenario.formatStanding("b", "metformin-renal")).contains("critical");
  }

  @ParameterizedTest
  @CsvSource({"claims, 1", "clinic, 0"})
  void aRemovedDeathThatReturnedIsDisputedUnlessAStewardConfirmedItsReport(
      String sourceId, int itemCount) {
    storeReport("a", "clinic", FIRST_DATE);
    removeDeath("a", "a");
    storeReport("a", sourceId, FIRST_DATE);

    assertThat(upgradeCluster()).hasSize(itemCount);
  }

  @Test
  void aRemovedDeathThatItsSourceReversedAndRepeatedIsDisputed() {
    storeReport("a", "clinic", FIRST_DATE);
    removeDeath("a", "a");
    storeReversal("a");
    storeReport("a", "clinic", FIRST_DATE);

    assertThat(upgradeCluster()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeathThatReachedOnlyTheMergedMemberOpensAnItemUnlessItWasRemoved(boolean isRemoved) {
    commitChange(
        IdentityChange.newBuilder().setChangeId("merge").setFromMemberId("b").setIntoMemberId("a"));
    storeDeath("b", FIRST_DATE);
    if (isRemoved) {
      storeDeath("a", FIRST_DATE);
      storeDeath("a", null);
    }

    assertThat(upgradeCluster()).hasSize(isRemoved ? 0 : 1);
    assertThat(readDeath("a")).isNull();

    Member.Builder repeated = MatchLedger.parseMember("a", RUTH).toBuilder();
    repeated.getDemographicsBuilder().setDeceasedAt(FIRST_DATE);
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(repeated.build()));
    assertThat(readDeath("a")).isEqualTo(FIRST_DATE);
  }

  @Test
  void aDeathThatReachedOnlyTheMergedMemberOpensAnItemAfterAMergeIntoANewerOne() {
    commitChange(
        IdentityChange.newBuilder().setChangeId("merge").setFromMemberId("b").setIntoMemberId("a"));
    storeDeath("b", FIRST_DATE);
    scenario.enrollMember("c");
    commitChange(
        IdentityChange.newBuilder().setChangeId("next").setFromMemberId("a").setIntoMemberId("c"));

    assertThat(upgradeCluster()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionThatReachedOnlyTheMergedMemberOpensAnItem(boolean isSurvivorCorrected) {
    storeDeath("a", FIRST_DATE);
    storeDeath("b", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    storeDeath("b", SECOND_DATE);
    if (isSurvivorCorrected) {
      storeDeath("a", SECOND_DATE + FactNotation.DAY);
    }

    assertThat(upgradeCluster()).hasSize(isSurvivorCorrected ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"part, 1", "whole, 0", "reported, 0", "stated, 0"})
  void aMergedMembersDeathThatASplitCopiedIsDisputedIfNothingElseStatesIt(
      String kind, int itemCount) {
    storeDeath("b", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    if (kind.equals("reported")) {
      var proposal = new Proposal();
      addReport(proposal, "b", "lab", FIRST_DATE);
      storeMembers(proposal);
    }
    IdentityChange.Builder split =
        IdentityChange.newBuilder()
            .setChangeId("split")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("c")
            .addAllIdentifiers(
                kind.equals("whole")
                    ? listIdentifiers("b")
                    : List.of(MatchLedger.toIdentifier("b")));
    if (kind.equals("stated")) {
      split.getDemographicsBuilder().setName("Ruth Okafor").setDeceasedAt(FIRST_DATE);
    }
    commitChange(split, member -> withDeath(member, FIRST_DATE));
    if (kind.equals("whole")) {
      storeMembers(
          new Proposal(), readSnapshot().getMember("b").toBuilder().setMergedInto("c").build());
    }

    assertThat(upgradeCluster()).filteredOn("b"::equals).hasSize(itemCount);
  }

  @ParameterizedTest
  @CsvSource({"false, false, 1", "true, false, 0", "false, true, 0"})
  void aStewardsDeathIsDisputedIfItMayHaveMeantTheDeceasedTargetOfASplit(
      boolean precedesMerge, boolean isCorrectedLater, int itemCount) {
    storeReport("b", "clinic", SECOND_DATE);
    if (precedesMerge) {
      storeDeath("a", FIRST_DATE);
    }
    mergeMembers(precedesMerge ? FIRST_DATE : SECOND_DATE);
    storeDeath("a", FIRST_DATE);
    splitMembers(FIRST_DATE, SECOND_DATE);
    if (isCorrectedLater) {
      storeDeath("a", FIRST_DATE + FactNotation.DAY);
    }

    assertThat(upgradeCluster()).hasSize(itemCount).allMatch("a"::equals);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedDeathThatASplitReinstatedIsDisputed(boolean isReported) {
    if (isReported) {
      storeReport("b", "clinic", FIRST_DATE);
    } else {
      storeDeath("b", FIRST_DATE);
    }
    mergeMembers(FIRST_DATE);
    var split = new Proposal();
    if (isReported) {
      removeDeath("a", "b");
      addReport(split, "b", "clinic", FIRST_DATE);
    } else {
      storeDeath("a", null);
    }
    splitMembers(split, null, FIRST_DATE);

    assertThat(upgradeCluster()).containsExactly("b");
    assertThat(scenario.formatStanding("b", "metformin-renal")).contains("critical");
  }

  @Test
  void aRemovedReportThatAnotherDateOfASurvivorRevivedIsDisputedAfterTheSplit() {
    storeReport("b", "clinic", FIRST_DATE);
    removeDeath("b", "b");
    commitChange(
        IdentityChange.newBuilder().setChangeId("merge").setFromMemberId("b").setIntoMemberId("a"));
    storeDeathOverReport(SECOND_DATE);
    splitMembers(SECOND_DATE, FIRST_DATE);

    assertThat(upgradeCluster()).contains("b");
    assertThat(scenario.formatStanding("b", "metformin-renal")).contains("critical");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedReportThatAStewardsDateRevivedIsDisputedByASplitAfterTheUpgrade(boolean isRepeated) {
    storeReport("b", "clinic", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    removeDeath("a", "b");
    storeDeathOverReport(FIRST_DATE);
    assertThat(upgradeCluster()).isEmpty();
    if (isRepeated) {
      Demographics.Builder person = MatchLedger.parseMember("", RUTH).getDemographics().toBuilder();
      match.sendStatements(
          "clinic",
          false,
          IdentityLedger.createUpdate("b", person.setDeceasedAt(FIRST_DATE).build()));
    }

    match.splitMember("a", listIdentifiers("b"), "b");

    assertThat(scenario.formatStanding("b", "metformin-renal")).contains("critical");
  }

  @Test
  void aDeathThatASplitLeftInDoubtIsDisputedAfterItsMemberWasMergedAway() {
    storeReport("b", "clinic", SECOND_DATE);
    mergeMembers(SECOND_DATE);
    storeDeath("a", FIRST_DATE);
    splitMembers(FIRST_DATE, SECOND_DATE);
    scenario.enrollMember("c");
    commitChange(
        IdentityChange.newBuilder().setChangeId("next").setFromMemberId("a").setIntoMemberId("c"),
        member -> withDeath(member, FIRST_DATE));

    assertThat(upgradeCluster()).containsExactly("c");
  }

  @Test
  void aRemovalOutlastsTheDeathThatAMergedMemberKept() {
    storeDeath("b", FIRST_DATE);
    storeDeath("b", null);
    storeReport("b", "clinic", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    storeReversal("b");
    assertThat(upgradeCluster()).isEmpty();

    reportDeath("b", FIRST_DATE, "Ruth Okafor");

    assertThat(readDeath("a")).isNull();
  }

  @Test
  void aReportOfAnotherDateThanTheRemovedOneOpensNoItemAfterASplit() {
    storeReport("b", "clinic", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    removeDeath("a", "b");
    var report = new Proposal();
    addReport(report, "b", "clinic", SECOND_DATE);
    storeMembers(report, withDeath(readSnapshot().getMember("a"), SECOND_DATE));
    splitMembers(null, SECOND_DATE);

    assertThat(upgradeCluster()).isEmpty();
  }

  @Test
  void aRemovedDeathThatASplitReinstatedIsDisputedAlthoughTheSurvivorHasDiedSince() {
    storeDeath("b", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    storeDeath("a", null);
    storeReport("a", "clinic", SECOND_DATE);
    splitMembers(SECOND_DATE, FIRST_DATE);

    assertThat(upgradeCluster()).containsExactly("b");
    assertThat(scenario.formatStanding("b", "metformin-renal")).contains("critical");
  }

  @Test
  void aConfirmationThatAStewardHasReplacedStaysRemovedWhenItsPatientChanges() {
    var proposal = new Proposal();
    addReport(proposal, "a", "lab", SECOND_DATE);
    proposal.editCatalog().getSourcePatientsBuilder(0).setConfirmedDeceasedAt(FIRST_DATE);
    storeMembers(proposal, withDeath(readSnapshot().getMember("a"), FIRST_DATE));
    assertThat(upgradeCluster()).isEmpty();
    Member.Builder corrected = MatchLedger.parseMember("a", RUTH).toBuilder();
    corrected.getDemographicsBuilder().setDeceasedAt(SECOND_DATE);
    scenario.ledger.getSetup().enrollMembers(ROOT, List.of(corrected.build()));
    stateAlive("a");

    reportDeath("a", SECOND_DATE, "Ruth A Okafor");

    assertThat(readDeath("a")).isNull();
  }

  @Test
  void aDateThatAStewardCorrectedDoesNotReturnWithAReport() {
    storeDeath("a", FIRST_DATE);
    storeDeath("a", SECOND_DATE);
    assertThat(upgradeCluster()).isEmpty();
    stateAlive("a");

    reportDeath("a", FIRST_DATE, "Ruth Okafor");

    assertThat(readDeath("a")).isNull();
  }

  @Test
  void aRemovalCoversTheDateThatAStewardGaveAMergedMember() {
    storeDeath("a", FIRST_DATE);
    storeDeath("b", SECOND_DATE);
    mergeMembers(FIRST_DATE);
    storeDeath("a", null);
    assertThat(upgradeCluster()).isEmpty();

    reportDeath("a", SECOND_DATE, "Ruth Okafor");

    assertThat(readDeath("a")).isNull();
  }

  @Test
  void aReportThatWasOverruledForTheOtherMemberOpensAnItem() {
    storeReport("b", "clinic", FIRST_DATE);
    mergeMembers(FIRST_DATE);
    removeDeath("a", "b");
    splitMembers(null, null);

    assertThat(upgradeCluster()).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -5000})
  void aDeathAtTheEpochOrBeforeTheBirthIsDisputed(long epochDay) {
    storeReport("a", "clinic", epochDay * FactNotation.DAY);

    assertThat(upgradeCluster()).containsExactly("a");
    assertThat(scenario.formatStanding("a", "metformin-renal")).contains("critical");
  }

  @Test
  void deathsThatFollowTheirStatementsOpenNoItem() {
    storeReport("a", "clinic", FIRST_DATE);
    removeDeath("a", "a");
    storeReport("b", "claims", SECOND_DATE);
    mergeMembers(SECOND_DATE);
    splitMembers(null, SECOND_DATE);

    assertThat(upgradeCluster()).isEmpty();
  }

  @Test
  void anEarlierLinkThatIsNowInDoubtDisputesNoStewardsDeath() {
    match.putMember("a", RUTH + "; 4HX2KM7WP19");
    match.sendPatient("p", RUTH + "; 4HX2KM7WP19");
    assertThat(match.findMemberId("p")).isEqualTo("a");
    storeDeath("a", FIRST_DATE);
    match.sendPatient("q", "Joseph Okafor; 1939-04-02; male; 4HX2KM7WP19");

    assertThat(upgradeCluster()).containsExactly("p");
    assertThat(scenario.formatStanding("a", "metformin-renal")).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({"a, true", "b, false", "c, false"})
  void anAutomaticLinkThatASplitLeftWithTheOtherMemberIsFlagged(String holder, boolean isFlagged) {
    match.putMember("b", RUTH + "; 4HX2KM7WP19");
    match.sendPatient("p", RUTH + "; 4HX2KM7WP19");
    assertThat(match.findMemberId("p")).isEqualTo("b");
    commitChange(
        IdentityChange.newBuilder().setChangeId("merge").setFromMemberId("b").setIntoMemberId("a"));
    splitMembers(null, null);
    if (!holder.equals("a")) {
      commitChange(
          IdentityChange.newBuilder()
              .setChangeId("move")
              .setKind(IdentityChange.Kind.SPLIT)
              .setFromMemberId("a")
              .setIntoMemberId(holder)
              .addAllIdentifiers(listIdentifiers("p")));
    }

    assertThat(upgradeCluster().contains("p")).isEqualTo(isFlagged);
  }

  @ParameterizedTest
  @CsvSource({
    "Odile Tarrow, false, crosswalk, 1",
    "Odile Tarrow, false, enrolment, 1",
    "Ruth Tarrow, false, crosswalk, 0",
    "Ruth Okafor, true, enrolment, 1",
    "Ruth Okafor, true, crosswalk, 0"
  })
  void aLinkThatNeededNoConfirmationIsFlaggedIfItWouldNow(
      String name, boolean isDistinguished, String path, int itemCount) {
    match.sendPatient("p", name + "; 1966-06-15");
    match.runMatcher();
    if (isDistinguished) {
      scenario
          .ledger
          .getMatches(null)
          .distinguishPatient(ROOT, "a", MatchLedger.toIdentifier("p"), "a namesake");
    }
    if (path.equals("crosswalk")) {
      scenario
          .ledger
          .getMatches(null)
          .linkPatients(ROOT, List.of(MatchLedger.toLink("a", "p")), true, "");
    } else {
      Member member =
          Member.newBuilder()
              .setMemberId("a")
              .addIdentifiers(MatchLedger.toIdentifier("p"))
              .build();
      scenario
          .ledger
          .getSetup()
          .applyEnrolments(ROOT, List.of(new MemberPatch(member, false, false, true)));
    }

    assertThat(upgradeCluster()).hasSize(itemCount);
  }

  @ParameterizedTest
  @CsvSource({"feed-1, true, 1", "feed-1, false, 0", "steward, true, 0"})
  void aSourcesMergeOfDistinguishedMembersIsFlagged(
      String changeId, boolean isDistinguished, int itemCount) {
    if (isDistinguished) {
      scenario.ledger.getMatches(null).distinguishMembers(ROOT, "a", "b", "namesakes");
    }
    commitChange(
        IdentityChange.newBuilder()
            .setChangeId(changeId)
            .setFromMemberId("b")
            .setIntoMemberId("a"));

    assertThat(upgradeCluster()).hasSize(itemCount);
  }

  /** Returns the patients of the open items. */
  private List<String> upgradeCluster() {
    BundleUpgradeTest.upgradeCluster(scenario);
    match.runMatcher();
    return match.listItemPatientIds("lab");
  }

  private void stateAlive(String memberId) {
    Member member = Member.newBuilder().setMemberId(memberId).build();
    scenario
        .ledger
        .getSetup()
        .applyEnrolments(ROOT, List.of(new MemberPatch(member, false, true, false)));
    assertThat(readDeath(memberId)).isNull();
  }

  private void reportDeath(String patientId, long deceasedAt, String name) {
    Demographics.Builder person = MatchLedger.parseMember("", RUTH).getDemographics().toBuilder();
    person.setName(name).setDeceasedAt(deceasedAt);
    match.sendStatements("lab", false, IdentityLedger.createUpdate(patientId, person.build()));
  }

  private void storeDeath(String memberId, @Nullable Long deceasedAt) {
    storeMembers(new Proposal(), withDeath(readSnapshot().getMember(memberId), deceasedAt));
  }

  private void storeReport(String memberId, String sourceId, long deceasedAt) {
    var proposal = new Proposal();
    addReport(proposal, memberId, sourceId, deceasedAt);
    storeMembers(proposal, withDeath(readSnapshot().getMember(memberId), deceasedAt));
  }

  /** A steward's date for member "a" made the overruled report of patient "b" stand again. */
  private void storeDeathOverReport(long deceasedAt) {
    var edit = new Proposal();
    addReport(edit, "b", "clinic", FIRST_DATE);
    edit.editCatalog()
        .getSourcePatientsBuilder(0)
        .setDeathStatus(SourcePatient.DeathStatus.REDUNDANT);
    storeMembers(edit, withDeath(readSnapshot().getMember("a"), deceasedAt));
  }

  /** Leaves member "a" living. */
  private void storeReversal(String patientId) {
    var reversal = new Proposal();
    reversal
        .editCatalog()
        .addSourcePatientsBuilder()
        .setIdentifier(Identifier.newBuilder().setSourceId("clinic").setPatientId(patientId));
    storeMembers(reversal, withDeath(readSnapshot().getMember("a"), null));
  }

  private void addReport(Proposal proposal, String memberId, String sourceId, long deceasedAt) {
    proposal
        .editCatalog()
        .addSourcePatientsBuilder()
        .setIdentifier(Identifier.newBuilder().setSourceId(sourceId).setPatientId(memberId))
        .setDeathChangedAt(scenario.getTime())
        .getCurrentBuilder()
        .setDeceasedAt(deceasedAt);
  }

  private void removeDeath(String memberId, String reportedPatientId) {
    var proposal = new Proposal();
    proposal
        .editCatalog()
        .addSourcePatients(
            readSnapshot()
                .catalog()
                .getDirectory()
                .getSourcePatients()
                .get("clinic", reportedPatientId)
                .toBuilder()
                .setDeathStatus(SourcePatient.DeathStatus.OVERRULED));
    storeMembers(proposal, withDeath(readSnapshot().getMember(memberId), null));
  }

  private void mergeMembers(long survivorDeath) {
    Member merged = readSnapshot().getMember("b");
    commitChange(
        IdentityChange.newBuilder().setChangeId("merge").setFromMemberId("b").setIntoMemberId("a"),
        member ->
            withDeath(
                member,
                member.getMemberId().equals("a")
                    ? survivorDeath
                    : merged.getDemographics().getDeceasedAt()));
  }

  private void splitMembers(@Nullable Long keptDeath, @Nullable Long restoredDeath) {
    splitMembers(new Proposal(), keptDeath, restoredDeath);
  }

  private void splitMembers(
      Proposal proposal, @Nullable Long keptDeath, @Nullable Long restoredDeath) {
    commitChange(
        proposal,
        IdentityChange.newBuilder()
            .setChangeId("undo")
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("b")
            .addAllIdentifiers(listIdentifiers("b")),
        member -> withDeath(member, member.getMemberId().equals("a") ? keptDeath : restoredDeath));
  }

  private void commitChange(IdentityChange.Builder change) {
    commitChange(change, member -> member);
  }

  private void commitChange(IdentityChange.Builder change, UnaryOperator<Member> editor) {
    commitChange(new Proposal(), change, editor);
  }

  /** Adds no patient to {@code proposal}, and stores each member as {@code editor} returns it. */
  private void commitChange(
      Proposal proposal, IdentityChange.Builder change, UnaryOperator<Member> editor) {
    Snapshot snapshot = readSnapshot();
    IdentityPlan plan = IdentityPlan.of(snapshot, change.build());
    proposal.editCatalog().setIdentityChange(plan.change());
    plan.change()
        .getIdentifiersList()
        .forEach(id ->
            proposal
                .editCatalog()
                .addLinksBuilder()
                .setIdentifier(id)
                .setMemberId(change.getIntoMemberId()));
    storeMembers(proposal, editor.apply(plan.from()), editor.apply(plan.into()));
  }

  private void storeMembers(Proposal proposal, Member... members) {
    for (Member member : members) {
      proposal.editCatalog().addMembers(member);
      proposal
          .editSlice(readSnapshot().catalog().getPartition(member.getMemberId()))
          .addMemberUpdatesBuilder()
          .setMember(member);
    }
    gateway.commitUnconditional(proposal);
  }

  private static Member withDeath(Member member, @Nullable Long deceasedAt) {
    Member.Builder edited = member.toBuilder().clearDeathStatements();
    edited.getDemographicsBuilder().clearDeceasedAt();
    Optional.ofNullable(deceasedAt).ifPresent(edited.getDemographicsBuilder()::setDeceasedAt);
    return edited.build();
  }

  private List<Identifier> listIdentifiers(String patientId) {
    return readSnapshot().getMember("a").getIdentifiersList().stream()
        .filter(id -> id.getPatientId().equals(patientId))
        .toList();
  }

  private @Nullable Long readDeath(String memberId) {
    Demographics person = readSnapshot().getMember(memberId).getDemographics();
    return person.hasDeceasedAt() ? (Long) person.getDeceasedAt() : null;
  }

  private Snapshot readSnapshot() {
    return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
  }
}
