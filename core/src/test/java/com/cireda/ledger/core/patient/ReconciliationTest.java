package com.cireda.ledger.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.SourcePatient;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReconciliationTest {
  private static final long STORED_AT = 1000;
  private static final long UPGRADED_AT = 1500;
  private static final Demographics CORRECTED =
      Demographics.newBuilder().setName("Jo Doe").setBirthDate("1958-03-04").build();
  private static final Demographics MISTAKEN =
      CORRECTED.toBuilder().setBirthDate("1958-04-03").setDeceasedAt(1).build();

  @Test
  void statementThatTheFirstReleaseStoredUndoesNoCorrection() {
    assertThat(applyMistakenStatement(STORED_AT - 1)).isEqualTo(CORRECTED);
    assertThat(applyMistakenStatement(STORED_AT + 1).getBirthDate()).isEqualTo("1958-03-04");
    assertThat(applyMistakenStatement(UPGRADED_AT)).isEqualTo(MISTAKEN);
  }

  private static Demographics applyMistakenStatement(long statedAt) {
    var history =
        new Reconciliation.History() {
          @Override
          public Stream<Demographics> streamUnattributed(long systemTime) {
            return Stream.of(MISTAKEN).filter(_ -> systemTime <= STORED_AT);
          }

          @Override
          public boolean hasUnattributedPeriod(long systemTime) {
            return systemTime < UPGRADED_AT;
          }

          @Override
          public boolean hasStewardDeath(long deceasedAt) {
            return false;
          }

          @Override
          public boolean hasRemovedDeath() {
            return true;
          }
        };
    var statement =
        new PatientStatement(
            List.of(new PatientStatement.Id("a", "")),
            PatientStatement.Purpose.UPDATE,
            MISTAKEN,
            PatientStatement.VitalStatus.DECEASED,
            OptionalLong.of(statedAt),
            List.of());
    Demographics.Builder member = CORRECTED.toBuilder();
    new Reconciliation(statement, SourcePatient.newBuilder(), member, Stream::empty, history, false)
        .applyStatement(2 * STORED_AT);
    return member.build();
  }
}
