package com.cireda.ledger.engine.patient;

/**
 * The answer to a {@link PatientStatement}.
 *
 * @param patientId the id under which the source sends this patient's observations
 * @param cause why a steward is needed, or empty
 */
public record PatientOutcome(String patientId, Status status, String cause) {
  /**
   * With {@code CONTRADICTED} at most a hint for matching was saved, and the record must not reach
   * the chart.
   */
  public enum Status {
    LINKED,
    ENROLLED,
    UNLINKED,
    DEATH_DISPUTED,
    CONTRADICTED
  }
}
