package com.cireda.ledger.core.partition;

/** A failure of apply that suspending one member avoids. The message omits the member's id. */
public final class EvaluationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String memberId;
  private final long systemTime;

  EvaluationException(String memberId, long systemTime, Throwable cause) {
    super("the evaluation of a member failed at system time " + systemTime, cause);
    this.memberId = memberId;
    this.systemTime = systemTime;
  }

  public String getMemberId() {
    return memberId;
  }

  public long getSystemTime() {
    return systemTime;
  }
}
