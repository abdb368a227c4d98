package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.SourcePatient;
import java.util.List;
import java.util.Optional;

/**
 * Notices that the authority which has a patient number may have used it for another person: it
 * never stated a birth date, and a second authority's demographics are the patient's.
 */
final class AuthorityCheck {
  private AuthorityCheck() {}

  /**
   * Records in {@code known} whether its authority is verified, or returns why a steward must
   * decide.
   */
  static Optional<String> verifyAuthority(
      PatientStatement statement, SourcePatient.Builder known, boolean isConfirmed) {
    List<PatientStatement.Id> ids =
        statement.identifiers().stream()
            .filter(id ->
                id.value().equals(known.getIdentifier().getPatientId())
                    && !id.authority().isEmpty())
            .toList();
    if (ids.isEmpty()) {
      return Optional.empty();
    }
    String owner = known.getAuthority();
    // Earlier releases did not record the verification.
    boolean isUnverified =
        owner.isEmpty()
            || known.getAuthorityUnverified()
            || known.getCurrent().getBirthDate().isEmpty();
    boolean isOwner = owner.isEmpty() || ids.stream().anyMatch(id -> id.authority().equals(owner));
    boolean hasBirthDate = !statement.demographics().getBirthDate().isEmpty();
    if (isUnverified && !isOwner && hasBirthDate && !isConfirmed) {
      return Optional.of(
          "the records of patient '%s' are from authority '%s', which stated no birth date, so they may be another person's. If it is the same person, confirm the patient; otherwise link patientId '%s' to the member and split '%1$s' from it"
              .formatted(
                  known.getIdentifier().getPatientId(), owner, ids.getFirst().formatQualified()));
    }
    if (isOwner || isConfirmed) {
      known.setAuthorityUnverified(isUnverified && !hasBirthDate && !isConfirmed);
    }
    return Optional.empty();
  }
}
