package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.core.simulation.IdentityLedger.addDeath;
import static com.cireda.ledger.core.simulation.IdentityLedger.createUpdate;
import static com.cireda.ledger.core.simulation.IdentityLedger.withBirthDate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.patient.PatientOutcome.Status;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
    ledger.putMember("d", withBirthDate("1985-03-04"));
    assertThat(ledger.readDemographics("c")).isEqualTo(DECEASED);
    assertThat(ledger.readDemographics("d").hasDeceasedAt()).isFalse();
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
    assertThat(first.value().getFirst().status()).isEqualTo(Status.CONTRADICTED);
    assertThat(ledger.sendStatement("key", "ehr", report)).isEqualTo(first);
  }
}
