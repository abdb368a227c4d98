package com.cireda.ledger.engine.patient;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.SourcePatient;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReconciliationTest {
  private static final long UNDATED = -1;
  private static final long STORED_AT = 1000;
  private static final long UPGRADED_AT = 1500;
  private static final Demographics CORRECTED =
      Demographics.newBuilder().setName("Jo Doe").setBirthDate("1958-03-04").build();
  private static final Demographics MISTAKEN =
      CORRECTED.toBuilder().setBirthDate("1958-04-03").setDeceasedAt(1).build();

  @Test
  void statementThatTheFirstReleaseStoredUndoesNoCorrection() {
    assertThat(applyMistakenStatement(UNDATED)).isEqualTo(CORRECTED);
    assertThat(applyMistakenStatement(STORED_AT - 1)).isEqualTo(CORRECTED);
    assertThat(applyMistakenStatement(STORED_AT + 1).getBirthDate()).isEqualTo("1958-03-04");
    assertThat(applyMistakenStatement(UPGRADED_AT)).isEqualTo(MISTAKEN);
  }

  @Test
  void nameThatMayHaveWaitedDuringTheUpgradeNeedsASteward() {
    Demographics.Builder member = MISTAKEN.toBuilder().setName("Jo Roe");

    assertThat(createReconciliation(STORED_AT + 1, member).findOrderError(2 * STORED_AT))
        .isPresent();
    assertThat(createReconciliation(STORED_AT - 1, member).findOrderError(2 * STORED_AT)).isEmpty();
  }

  private static Demographics applyMistakenStatement(long statedAt) {
    Demographics.Builder member = CORRECTED.toBuilder();
    var known = SourcePatient.newBuilder();
    createReconciliation(statedAt, known, member).applyStatement(2 * STORED_AT);
    DeathReports.applyEarliest(member, Stream.of(known));
    return member.build();
  }

  private static Reconciliation createReconciliation(long statedAt, Demographics.Builder member) {
    return createReconciliation(statedAt, SourcePatient.newBuilder(), member);
  }

  private static Reconciliation createReconciliation(
      long statedAt, SourcePatient.Builder known, Demographics.Builder member) {
    var history =
        new Reconciliation.UnattributedHistory() {
          @Override
          public Stream<Demographics> streamUnattributed(long systemTime) {
            return Stream.of(MISTAKEN).filter(_ -> systemTime <= STORED_AT);
          }

          @Override
          public boolean hasUnattributedPeriod(long systemTime) {
            return systemTime < UPGRADED_AT;
          }

          @Override
          public boolean mayFollowName(long statedAt) {
            return statedAt > STORED_AT && statedAt < UPGRADED_AT;
          }
        };
    var statement =
        new PatientStatement(
            List.of(new PatientStatement.Id("a", "")),
            PatientStatement.Purpose.UPDATE,
            MISTAKEN,
            PatientStatement.VitalStatus.DECEASED,
            statedAt == UNDATED ? OptionalLong.empty() : OptionalLong.of(statedAt),
            List.of());
    return new Reconciliation(statement, known, member, Stream::empty, history, false);
  }
}
