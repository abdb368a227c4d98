package com.cireda.ledger.log;

/** What the failure detector concludes about a node. */
public enum Health {
  HEALTHY,
  /**
   * Its round trips to most voters are far longer than the others', through its link or its CPU.
   */
  SLOW_RESPONSES,
  /** It syncs its copy of the log far more slowly than the others. */
  SLOW_DISK,
  /** Its reply is overdue. For this node itself, those of most voters are. */
  UNRESPONSIVE;

  public boolean isDegraded() {
    return this == SLOW_RESPONSES || this == SLOW_DISK;
  }
}
