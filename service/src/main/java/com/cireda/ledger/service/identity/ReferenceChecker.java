package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Compares the demographics in a source's rows with their patients'. It changes no member. */
public final class ReferenceChecker {
  private final PatientPlan plan;

  public ReferenceChecker(Snapshot snapshot, String sourceId) {
    plan = new PatientPlan(snapshot, sourceId, new PatientService.Options(false, false));
  }

  /** Returns the cause if {@code stated} describes another person than {@code patientId}. */
  public Optional<String> findContradiction(String patientId, Demographics stated) {
    PatientOutcome outcome =
        plan.addStatement(
            new PatientStatement(
                List.of(new PatientStatement.Id(patientId, "")),
                PatientStatement.Purpose.REFERENCE,
                stated,
                PatientStatement.VitalStatus.UNCHANGED,
                OptionalLong.empty(),
                List.of()));
    return outcome.status() == PatientOutcome.Status.CONTRADICTED
        ? Optional.of(outcome.cause())
        : Optional.empty();
  }

  /**
   * Saves the accepted demographics, and voids the entry if what they were compared with changes.
   * Without {@code claimsMembers}, a concurrent change of a member counts as later than the check.
   */
  public void addChanges(Proposal proposal, boolean claimsMembers) {
    if (claimsMembers) {
      plan.getChanges().claimMembers(proposal);
    }
    plan.getChanges().addPatientChanges(proposal);
  }
}
