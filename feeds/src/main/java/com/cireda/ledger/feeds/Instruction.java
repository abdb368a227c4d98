package com.cireda.ledger.feeds;

import com.cireda.ledger.client.api.PatientStatement;
import java.time.Instant;
import java.util.List;

/** Something other than a fact that a record asks for or reports. */
public sealed interface Instruction {
  /** A patient that the ledger must resolve and check before the record is loaded. */
  record Patient(PatientStatement statement) implements Instruction {}

  /**
   * A source's statement about two of its patient ids.
   *
   * @param eventSecond orders the statements about one pair, in seconds since the epoch
   * @param isLocalTime whether that time was read in the source's time zone
   */
  record IdentityEvent(
      Kind kind, String patientId, String otherPatientId, long eventSecond, boolean isLocalTime)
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
   * A line that is text or a damaged row. It is quarantined for {@code cause} if and when {@code
   * patientId}, which it has in the patient's column, is linked to a member.
   *
   * @param enclosingIds the patient of the row in whose quoted field it is, if any
   */
  record SkippedLine(String patientId, List<String> enclosingIds, String cause)
      implements Instruction {}

  /** The record names its patient by {@code sentId}, which is {@code bareId} in a wrapper. */
  record WrappedId(String sentId, String bareId) implements Instruction {}

  /** Neither form of {@code id} is linked, so the record waits under its bare form. */
  record UnlinkedWrappedId(WrappedId id) implements Instruction {}

  /** The sender's statement that it has sent everything through {@code time}. */
  record Watermark(Instant time) implements Instruction {}

  /** Content of a type that the ledger does not store. It is counted, and holds nothing back. */
  record Unsupported(String type) implements Instruction {}

  /** Content that was stored, but that rules may not be able to read. It is counted. */
  record Warning(String text) implements Instruction {}
}
