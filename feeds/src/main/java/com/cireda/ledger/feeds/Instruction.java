package com.cireda.ledger.feeds;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Something other than a fact that a record asks for or reports. */
public sealed interface Instruction {
  /** A patient's demographics, used for enrolment. */
  record Patient(
      String patientId,
      String name,
      @Nullable String birthDate,
      String sex,
      @Nullable String deceasedAt)
      implements Instruction {}

  /**
   * A source's statement about two of its patient ids.
   *
   * @param survivor the demographics of {@code patientId}, if the record has them
   * @param eventSecond orders the statements about one pair, in seconds since the epoch
   */
  record IdentityEvent(
      Kind kind,
      String patientId,
      String otherPatientId,
      @Nullable Patient survivor,
      long eventSecond)
      implements Instruction {
    /** MERGE and RENAME retire {@code otherPatientId}; only LINK can be undone by UNLINK. */
    public enum Kind {
      MERGE,
      RENAME,
      LINK,
      UNLINK
    }
  }

  /**
   * Retracts a record, whose id contains the patient id, under each id that the source has merged
   * with {@code patientId}.
   */
  record MergedIdRetraction(
      String patientId, UnaryOperator<String> recordIdFormatter, long revision)
      implements Instruction {}

  /** Content of a type that the ledger does not store. It is counted, and holds nothing back. */
  record Unsupported(String type) implements Instruction {}

  /** Content that was stored, but that rules may not be able to read. It is counted. */
  record Warning(String text) implements Instruction {}
}
