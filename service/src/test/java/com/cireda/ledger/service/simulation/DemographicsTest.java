package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.addDeath;
import static com.cireda.ledger.service.simulation.IdentityLedger.createUpdate;
import static com.cireda.ledger.service.simulation.IdentityLedger.withBirthDate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.PatientOutcome.Status;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DemographicsTest {
  private static final Demographics DECEASED = addDeath(MARY, 50);

  private final IdentityLedger ledger = new IdentityLedger("a", "b");

  @Test
  void sourceCannotRemoveAStewardsDeath() {
    ledger.putMember("a", DECEASED);
    assertThat(ledger.sendUpdate("ehr", "a", MARY)).isEqualTo(Status.DEATH_DISPUTED);
    ledger.sendUpdate("ehr", "a", DECEASED);
    assertThat(ledger.sendUpdate("ehr", "a", MARY)).isEqualTo(Status.DEATH_DISPUTED);
    assertThat(ledger.readDemographics("a")).isEqualTo(DECEASED);
  }

  @Test
  void sourceCannotRemoveADeathThatAStewardRestated() {
    ledger.sendUpdate("ehr", "a", DECEASED);
    ledger.editMember("a", DECEASED);

    assertThat(ledger.sendUpdate("ehr", "a", MARY)).isEqualTo(Status.DEATH_DISPUTED);
    assertThat(ledger.readDemographics("a")).isEqualTo(DECEASED);
  }

  @Test
  void sourceCannotRemoveADeathThatTheEnrolmentRestated() {
    ledger.sendUpdate("ehr", "c", DECEASED);
    ledger.putMember("c", DECEASED);

    assertThat(ledger.sendUpdate("ehr", "c", MARY)).isEqualTo(Status.DEATH_DISPUTED);
  }

  @Test
  void stewardsDeathWithTheDateOfAnOverruledReportSurvivesAnUndoneMerge() {
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.removeDeath("b");
    ledger.editMember("b", DECEASED);
    ledger.sendUpdate("ehr", "b", MARY);
    ledger.mergeMember("b", "a");
    ledger.restoreMember("b");

    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
    assertThat(ledger.readDemographics("b")).isEqualTo(DECEASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctedDateReplacesAConfirmedOneInEverySplit(boolean isReportReversed) {
    Demographics corrected = addDeath(MARY, 5);
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.editMember("b", DECEASED);
    ledger.sendUpdate("ehr", "b", isReportReversed ? MARY : DECEASED);
    ledger.editMember("b", corrected);
    ledger.mergeMember("b", "a");

    ledger.splitMember("a", IdentityLedger.listIdentifiers("a").subList(0, 1), "c");
    assertThat(ledger.readDemographics("a")).isEqualTo(corrected);

    ledger.restoreMember("b");
    assertThat(ledger.readDemographics("b")).isEqualTo(corrected);
  }

  @ParameterizedTest
  @CsvSource({"b, b", "b, new", "c, c"})
  void sourceCannotRemoveADeathThatASplitRestated(String reporterId, String targetId) {
    ledger.putMember("c", MARY);
    ledger.mergeMember("b", "a");
    ledger.sendUpdate("ehr", reporterId, DECEASED);
    ledger.commitChange(
        IdentityChange.newBuilder()
            .setKind(IdentityChange.Kind.SPLIT)
            .addAllIdentifiers(IdentityLedger.listIdentifiers("b"))
            .setDemographics(DECEASED),
        "a",
        targetId);

    assertThat(ledger.sendUpdate("ehr", reporterId, MARY)).isEqualTo(Status.DEATH_DISPUTED);
  }

  @Test
  void undoneMergeKeepsTheStewardsDateOfANestedMember() {
    ledger.putMember("c", MARY);
    ledger.editMember("a", DECEASED);
    ledger.mergeMember("a", "b");
    ledger.sendUpdate("ehr", "a", addDeath(MARY, 90));
    var identifiers = ledger.readSnapshot().getMember("b").getIdentifiersList();
    ledger.mergeMember("b", "c");

    ledger.splitMember("c", identifiers, "b");

    assertThat(ledger.readDemographics("b")).isEqualTo(DECEASED);
  }

  @Test
  void undoneMergeReturnsADeathThatAnEarlierSplitLeftWithoutItsReport() {
    var earlierSplit = new Proposal();
    earlierSplit
        .editCatalog()
        .addMembers(
            ledger.readSnapshot().getMember("b").toBuilder()
                .setDemographics(DECEASED)
                .setIdentityVersion(2));
    ledger.cluster.getLog().appendProposal(earlierSplit, 1);
    assertThat(ledger.readDemographics("b")).isEqualTo(DECEASED);
    ledger.mergeMember("b", "a");

    ledger.restoreMember("b");

    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
    assertThat(ledger.readDemographics("b")).isEqualTo(DECEASED);
  }

  @Test
  void survivorsNewDateLeavesAMergedMembersConfirmedDeath() {
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.editMember("b", DECEASED);
    ledger.sendUpdate("ehr", "b", MARY);
    ledger.mergeMember("b", "a");
    ledger.editMember("a", addDeath(MARY, 5));

    ledger.restoreMember("b");

    assertThat(ledger.readDemographics("b")).isEqualTo(DECEASED);
  }

  @Test
  void restatedDeathThatAnEarlierMergeDroppedLeavesWithItsIdentifier() {
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.mergeMember("b", "a");
    var earlierMerge = new Proposal();
    earlierMerge
        .editCatalog()
        .addMembers(ledger.readSnapshot().getMember("a").toBuilder().setDemographics(MARY));
    ledger.cluster.getLog().appendProposal(earlierMerge, 1);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
    ledger.editMember("a", DECEASED);

    ledger.restoreMember("b");

    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
    assertThat(ledger.sendUpdate("ehr", "b", MARY)).isEqualTo(Status.DEATH_DISPUTED);
  }

  @Test
  void deathRestatedDuringAMergeLeavesWithItsIdentifier() {
    ledger.mergeMember("b", "a");
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.editMember("a", DECEASED);
    ledger.restoreMember("b");

    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
    assertThat(ledger.sendUpdate("ehr", "b", MARY)).isEqualTo(Status.DEATH_DISPUTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalOfARestatedDeathEndsItsConfirmation(boolean confirmsStatement) {
    ledger.sendUpdate("ehr", "a", DECEASED);
    ledger.sendUpdate("lab", "a", DECEASED);
    ledger.editMember("a", DECEASED);
    if (confirmsStatement) {
      ledger
          .ledger
          .getRequestServices(null)
          .patients()
          .registerPatients(
              Principal.ROOT,
              "ehr",
              List.of(createUpdate("a", MARY)),
              new PatientService.Options(false, true));
    } else {
      ledger.removeDeath("a");
    }
    ledger.sendUpdate("ehr", "a", addDeath(MARY, 1));

    assertThat(ledger.sendUpdate("ehr", "a", MARY)).isEqualTo(Status.LINKED);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void onlyANewReportUndoesAStewardsRemovalOfADeath() {
    ledger.sendUpdate("ehr", "a", DECEASED);
    ledger.removeDeath("a");
    ledger.sendUpdate("ehr", "a", DECEASED);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
    ledger.sendUpdate("ehr", "a", addDeath(MARY, 1));
    assertThat(ledger.readDemographics("a")).isEqualTo(addDeath(MARY, 1));
  }

  @Test
  void removedDeathDoesNotBlockAnotherSourcesReversal() {
    ledger.sendUpdate("ehr", "a", DECEASED);
    ledger.removeDeath("a");
    ledger.sendUpdate("lab", "a", addDeath(MARY, 1));
    assertThat(ledger.sendUpdate("lab", "a", MARY)).isEqualTo(Status.LINKED);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void mergeKeepsADeathThatOnlyItsPatientIdCanReverse() {
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.mergeMember("b", "a");
    assertThat(ledger.sendUpdate("ehr", "a", MARY)).isEqualTo(Status.DEATH_DISPUTED);
    assertThat(ledger.readDemographics("a")).isEqualTo(DECEASED);
    ledger.sendUpdate("ehr", "b", MARY);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void deathReportedBeforeTheLinkReachesOnlyAMatchingMember() {
    ledger.sendUpdate("ehr", "c", DECEASED);
    ledger.sendUpdate("ehr", "d", DECEASED);
    ledger.putMember("c", MARY);
    assertThat(ledger.readDemographics("c")).isEqualTo(DECEASED);
    assertThatThrownBy(() -> ledger.putMember("d", withBirthDate("1985-03-04")))
        .hasMessageContaining("birth date");
  }

  @Test
  void linkToFactsOfAnotherPersonNeedsAConfirmation() {
    ledger.sendUpdate("ehr", "c", withBirthDate("1990-11-12"));
    var fact =
        Fact.newBuilder()
            .setSourceId("ehr")
            .setPatientId("c")
            .setRecordId("r")
            .setRevision(1)
            .build();
    var batch =
        new IngestionService.Batch(
            "ehr", List.of(fact), OptionalLong.empty(), List.of(), List.of());
    ledger.ledger.getIngestion().ingestBatch(ledger.sources.get("ehr"), "ehr", _ -> batch);
    assertThatThrownBy(() -> ledger.putMember("c", MARY))
        .hasMessageContaining("(birth date) contradict");

    var member =
        Member.newBuilder()
            .setMemberId("c")
            .setDemographics(MARY)
            .addAllIdentifiers(IdentityLedger.listIdentifiers("c"));
    ledger
        .ledger
        .getSetup()
        .applyEnrolments(
            Principal.ROOT, List.of(new MemberPatch(member.build(), true, false, true)));
    assertThat(ledger.readHolder("c")).isEqualTo("c");
  }

  @Test
  void updateCannotExtendTheNameAndChangeTheBirthDate() {
    ledger.sendUpdate("ehr", "a", MARY);
    Demographics daughter =
        withBirthDate("1985-03-04").toBuilder().setName("Ann Mary Jones").build();
    assertThat(ledger.sendUpdate("ehr", "a", daughter)).isEqualTo(Status.CONTRADICTED);
  }

  @Test
  void outdatedStatementKeepsACorrectedNumber() {
    for (long hoursAgo : new long[] {1, 2}) {
      ledger.sendStatement(
          null,
          "ehr",
          new PatientStatement(
              List.of(new PatientStatement.Id("a", "")),
              PatientStatement.Purpose.UPDATE,
              MARY,
              PatientStatement.VitalStatus.UNCHANGED,
              OptionalLong.of(IdentityLedger.NOW - hoursAgo * IdentityLedger.HOUR),
              List.of("medicareNumber:" + hoursAgo)));
    }
    assertThat(
            ledger
                .readSnapshot()
                .catalog()
                .getDirectory()
                .getSourcePatients()
                .get("ehr", "a")
                .getStrongIdsList())
        .containsExactly("medicareNumber:1");
  }

  @Test
  void removedDeathOfAMergedMemberLeavesItsSurvivor() {
    ledger.editMember("b", DECEASED);
    ledger.mergeMember("b", "a");

    ledger.removeDeath("b");

    assertThat(ledger.readDemographics("a")).as("the survivor's demographics").isEqualTo(MARY);
  }

  @Test
  void inheritedDeathCanBeRemovedAtTheSurvivor() {
    ledger.editMember("b", DECEASED);
    ledger.mergeMember("b", "a");
    assertThat(ledger.readDemographics("a")).isEqualTo(DECEASED);

    ledger.removeDeath("a");

    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void mergedReportOfTheSameDateDoesNotOwnAStewardsDeath() {
    ledger.putMember("a", DECEASED);
    ledger.sendUpdate("ehr", "b", DECEASED);
    ledger.mergeMember("b", "a");
    assertThat(ledger.sendUpdate("ehr", "b", MARY)).isEqualTo(Status.DEATH_DISPUTED);
  }

  @Test
  void enrolmentThatContradictsItsSourceIsRefusedAndLosesNoDeath() {
    ledger.sendUpdate("ehr", "c", DECEASED);

    assertThatThrownBy(() -> ledger.putMember("c", withBirthDate("1958-04-03")))
        .hasMessageContaining("birth date");
    ledger.putMember("c", MARY);

    assertThat(ledger.readDemographics("c")).isEqualTo(DECEASED);
  }

  @Test
  void unmarkedReportThatAStewardRemovedDoesNotReturn() {
    ledger.sendUpdate("ehr", "a", DECEASED);
    ledger.removeDeath("a");
    var report = ledger.readSnapshot().catalog().getDirectory().getSourcePatients().get("ehr", "a");
    var asReleased = new Proposal();
    asReleased
        .editCatalog()
        .addSourcePatients(report.toBuilder().clearDeathStatus().clearDeathChangedAt());
    ledger.cluster.connectGateway(_ -> {}).submitProposal(asReleased);

    ledger.sendUpdate("lab", "a", addDeath(MARY, 1));
    ledger.sendUpdate("lab", "a", MARY);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  static Stream<Demographics> listImpossibleDates() {
    return Stream.of(
        withBirthDate("2148-03-04"),
        withBirthDate("2028"),
        withBirthDate("0048-03-04"),
        addDeath(MARY, -72),
        addDeath(MARY, 80 * 365 * 24));
  }

  @ParameterizedTest
  @MethodSource("listImpossibleDates")
  void impossibleDateIsRefused(Demographics stated) {
    assertThatThrownBy(() -> ledger.putMember("a", stated))
        .hasMessageMatching("member 'a': (birthDate|deceasedAt) .*");
    assertThat(ledger.sendUpdate("ehr", "a", stated)).isEqualTo(Status.CONTRADICTED);
    assertThat(ledger.sendUpdate("ehr", "unlinked", stated)).isEqualTo(Status.CONTRADICTED);
    assertThat(ledger.readDemographics("a")).isEqualTo(MARY);
  }

  @Test
  void resendGetsTheFirstReply() {
    Demographics other = withBirthDate("1941-11-20").toBuilder().setSex("male").build();
    var report = createUpdate("a", addDeath(other, 3));
    var first = ledger.sendStatement("key", "ehr", report);
    ledger.putMember("a", other);
    assertThat(ledger.readDemographics("a")).isEqualTo(other);
    assertThat(first.value().getFirst().status()).isEqualTo(Status.CONTRADICTED);
    assertThat(ledger.sendStatement("key", "ehr", report)).isEqualTo(first);
  }
}
