package com.cireda.ledger.client.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A member, and either an unlinked patient or another member who may be the same person.
 *
 * @param grade probable or possible
 * @param agreement by field, how the two compare
 */
public record MatchCandidate(
    String grade,
    double score,
    Map<String, String> agreement,
    Member member,
    @Nullable Patient patient,
    @Nullable Member otherMember) {
  /** What the source says about its patient. An unknown field is empty. */
  public record Patient(
      String sourceId,
      String patientId,
      String name,
      String birthDate,
      String sex,
      boolean hasFacts) {}
}
