package com.cireda.ledger.service.identity.legacy;

import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.SourcePatient;
import java.util.List;

/**
 * Releases before 0.3.0 kept no versions of a patient, and so no order of the reports of a death.
 */
public final class UnversionedDeaths {
  private UnversionedDeaths() {}

  /**
   * Returns whether one of {@code patients} may have caused the vital status of {@code written}.
   */
  public static boolean isReported(
      List<SourcePatient> patients, Demographics written, long writtenAt) {
    return patients.stream()
        .anyMatch(patient ->
            patient.getDeathReversedAt() >= writtenAt
                || (patient.getDeathStatus() != SourcePatient.DeathStatus.REDUNDANT
                    && (DeathReports.hasEqualDeaths(patient.getCurrent(), written)
                        || patient.getDeathChangedAt() >= writtenAt)));
  }

  /** Lists {@code person} with each reported date of death, if the reports have no order. */
  public static List<Demographics> listAlternatives(
      Demographics person, List<SourcePatient> patients) {
    List<SourcePatient> reports = patients.stream().filter(DeathReports::isStanding).toList();
    return reports.stream().anyMatch(report -> report.getDeathChangedAt() == 0)
            && reports.stream()
                .anyMatch(report -> DeathReports.hasEqualDeaths(report.getCurrent(), person))
        ? reports.stream()
            .map(report ->
                person.toBuilder().setDeceasedAt(report.getCurrent().getDeceasedAt()).build())
            .toList()
        : List.of();
  }
}
