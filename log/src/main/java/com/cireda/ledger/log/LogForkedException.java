package com.cireda.ledger.log;

/**
 * The log does not contain the last entry that a reader has consumed, as after a vouch for a
 * shorter log. Whatever the reader has derived from that entry belongs to another history.
 */
public final class LogForkedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LogForkedException(long index) {
    super("entry " + index + ", which this node has read, is no longer in the log");
  }
}
