package com.cireda.ledger.core.patient;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.SourcePatient.DeathStatus;
import com.cireda.ledger.core.model.SourcePatientOrBuilder;
import java.util.stream.Stream;

/** The deaths that sources report for their patients. */
public final class DeathReports {
  private DeathReports() {}

  /** Returns whether the source reports a death that no steward has removed. */
  public static boolean isStanding(SourcePatientOrBuilder patient) {
    return patient.getCurrent().hasDeceasedAt()
        && patient.getDeathStatus() != DeathStatus.OVERRULED;
  }

  /** Gives a living {@code member} the earliest standing death of {@code patients}, if any. */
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

  /** Returns whether the member's death rests on this report, alone or with others. */
  static boolean isEffective(SourcePatientOrBuilder patient) {
    return isStanding(patient) && patient.getDeathStatus() == DeathStatus.EFFECTIVE;
  }
}
