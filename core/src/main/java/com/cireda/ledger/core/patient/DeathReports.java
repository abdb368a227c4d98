package com.cireda.ledger.core.patient;

import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.model.SourcePatient.DeathStatus;
import com.cireda.ledger.core.model.SourcePatientOrBuilder;
import java.util.List;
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

  /** Streams the deaths that {@code patients} reported and a steward has confirmed. */
  public static LongStream streamConfirmed(List<SourcePatient> patients) {
    return patients.stream()
        .filter(SourcePatient::hasConfirmedDeceasedAt)
        .mapToLong(SourcePatient::getConfirmedDeceasedAt);
  }

  /** Returns {@code patient} as it is after a steward has stated the death in {@code stated}. */
  public static SourcePatient confirmReport(SourcePatient patient, Demographics stated) {
    return isStanding(patient) && hasEqualDeaths(patient.getCurrent(), stated)
        ? patient.toBuilder().setConfirmedDeceasedAt(stated.getDeceasedAt()).build()
        : patient;
  }

  /** Returns {@code patient} as it is after a steward has removed its member's death. */
  public static SourcePatient overruleReport(SourcePatient patient) {
    SourcePatient.Builder overruled = patient.toBuilder().clearConfirmedDeceasedAt();
    return (isStanding(patient) ? overruled.setDeathStatus(DeathStatus.OVERRULED) : overruled)
        .build();
  }

  public static boolean hasEqualDeaths(Demographics first, Demographics second) {
    return first.hasDeceasedAt() == second.hasDeceasedAt()
        && first.getDeceasedAt() == second.getDeceasedAt();
  }

  /** Release 0.2.0 did not mark the reports that a steward overruled. */
  public static boolean mayBeOverruled(
      SourcePatientOrBuilder patient, Reconciliation.History history) {
    return isStanding(patient) && patient.getDeathChangedAt() == 0 && history.hasRemovedDeath();
  }

  /** Returns whether the member's death rests on this report, alone or with others. */
  public static boolean isEffective(SourcePatientOrBuilder patient) {
    return isStanding(patient) && patient.getDeathStatus() == DeathStatus.EFFECTIVE;
  }
}
