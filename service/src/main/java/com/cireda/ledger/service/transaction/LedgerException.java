package com.cireda.ledger.service.transaction;

import java.util.OptionalLong;

/** A refused request. Except with {@code OUTCOME_UNKNOWN}, it applied nothing. */
public final class LedgerException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The stable problem code, in lower camel case on the wire, with its HTTP status. */
  public enum Code {
    INVALID_REQUEST(400),
    INVALID_RULES(400),
    FUTURE_SYSTEM_TIME(400),
    LOST_SYSTEM_TIME(410),
    FUTURE_WATERMARK(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    ACCESS_LIMIT_REACHED(403),
    NOT_FOUND(404),
    UNKNOWN_MEMBER(404),
    UNKNOWN_SOURCE(404),
    IDENTIFIER_TAKEN(409),
    IDENTIFIER_NOT_LINKED(409),
    MEMBER_MERGED(409),
    CHANGE_REUSED(409),
    MEMBER_EXISTS(409),
    ALREADY_RESOLVED(409),
    RULES_CHANGED(409),
    REVIEW_CHANGED(409),
    PREVIEW_OUTDATED(409),
    SOURCE_KIND_FIXED(409),
    SEQUENCE_GAP(409),
    SEQUENCE_REUSED(409),
    REQUEST_TOO_LARGE(413),
    UNAVAILABLE(503),
    RESTORE_UNCONFIRMED(503),
    OUTCOME_UNKNOWN(504);

    private final int status;

    Code(int status) {
      this.status = status;
    }

    public int getStatus() {
      return status;
    }
  }

  private final Code code;
  private final long acknowledgedThrough;

  public LedgerException(Code code, String message) {
    this(code, message, -1);
  }

  public LedgerException(Code code, String message, long acknowledgedThrough) {
    // Refusals are routine under overload, so they carry no stack trace.
    super(message, null, false, false);
    this.code = code;
    this.acknowledgedThrough = acknowledgedThrough;
  }

  public Code getCode() {
    return code;
  }

  /** Returns the device's cursor, which the refusal of a sync may carry. */
  public OptionalLong getAcknowledgedThrough() {
    return acknowledgedThrough < 0 ? OptionalLong.empty() : OptionalLong.of(acknowledgedThrough);
  }
}
