package com.cireda.ledger.engine.patient;

import com.cireda.ledger.model.DeathStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.SourcePatient.DeathStatus;
import com.cireda.ledger.model.SourcePatientOrBuilder;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The deaths that sources report for their patients. */
public final class DeathReports {
  private DeathReports() {}

  /** Returns whether the source reports a death that no steward has removed. */
  public static boolean isStanding(SourcePatientOrBuilder patient) {
    return patient.getCurrent().hasDeceasedAt()
        && patient.getDeathStatus() != DeathStatus.OVERRULED;
  }

  /**
   * Gives a living {@code member} the earliest standing death of {@code patients}, as engine
   * versions before 5 did.
   */
  public static void applyEarliest(
      Demographics.Builder member, Stream<? extends SourcePatientOrBuilder> patients) {
    if (!member.hasDeceasedAt()) {
      patients
          .filter(DeathReports::isStanding)
          .mapToLong(patient -> patient.getCurrent().getDeceasedAt())
          .min()
          .ifPresent(member::setDeceasedAt);
    }
  }

  /** Streams the deaths that {@code patients} reported and a steward has confirmed. */
  public static LongStream streamConfirmed(List<SourcePatient> patients) {
    return patients.stream()
        .filter(SourcePatient::hasConfirmedDeceasedAt)
        .mapToLong(SourcePatient::getConfirmedDeceasedAt);
  }

  /** Returns a steward's statement of the death that {@code patient} had reported. */
  public static Optional<DeathStatement> findConfirmation(SourcePatient patient) {
    if (patient.hasConfirmedDeceasedAt()) {
      return Optional.of(
          DeathStatement.newBuilder()
              .setDeceasedAt(patient.getConfirmedDeceasedAt())
              .setSystemTime(patient.getChangedAt())
              .build());
    }
    return patient.hasDeathConfirmation()
        ? Optional.of(patient.getDeathConfirmation())
        : Optional.empty();
  }

  public static boolean hasDeathStatement(SourcePatient patient) {
    return patient.getCurrent().hasDeceasedAt() || findConfirmation(patient).isPresent();
  }

  public static boolean hasEqualDeaths(Demographics first, Demographics second) {
    return first.hasDeceasedAt() == second.hasDeceasedAt()
        && first.getDeceasedAt() == second.getDeceasedAt();
  }

  /** Returns whether the member's death rests on this report, alone or with others. */
  public static boolean isEffective(SourcePatientOrBuilder patient) {
    return isStanding(patient) && patient.getDeathStatus() == DeathStatus.EFFECTIVE;
  }
}
