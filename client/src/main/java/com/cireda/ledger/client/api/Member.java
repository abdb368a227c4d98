package com.cireda.ledger.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An enrolment. {@code birthDate} is empty if unknown; {@code sex} is female, male, other or
 * unknown. The ledger links patients by the two numbers, and never returns them.
 */
public record Member(
    String memberId,
    String name,
    String birthDate,
    String sex,
    @Nullable String deceasedAt,
    List<Identifier> identifiers,
    @Nullable String medicareNumber,
    @Nullable String socialSecurityNumber) {
  /** Creates an enrolment that states no number. */
  public Member(
      String memberId,
      String name,
      String birthDate,
      String sex,
      @Nullable String deceasedAt,
      List<Identifier> identifiers) {
    this(memberId, name, birthDate, sex, deceasedAt, identifiers, null, null);
  }
}
