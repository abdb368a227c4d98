package com.cireda.ledger.engine.writes;

/** A failure of apply that suspending one member may avoid. The message omits the member's id. */
public final class MemberException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String memberId;
  private final long systemTime;
  private final boolean isInChartWrite;

  MemberException(String memberId, long systemTime, boolean isInChartWrite, Throwable cause) {
    super("apply failed for a member at system time " + systemTime, cause);
    this.memberId = memberId;
    this.systemTime = systemTime;
    this.isInChartWrite = isInChartWrite;
  }

  public String getMemberId() {
    return memberId;
  }

  public long getSystemTime() {
    return systemTime;
  }

  public boolean isInChartWrite() {
    return isInChartWrite;
  }
}
