package com.cireda.ledger.client.api;

import org.jspecify.annotations.Nullable;

/** States that a source's patient is a member. */
public record PatientLink(String memberId, String sourceId, String patientId) {
  /**
   * {@code status} is linked, alreadyLinked, or refused with a {@code cause}. A link has one if its
   * source has not sent the patient id.
   */
  public record Outcome(String status, @Nullable String cause) {}
}
