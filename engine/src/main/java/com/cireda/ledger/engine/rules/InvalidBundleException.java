package com.cireda.ledger.engine.rules;

/** A refused rule bundle. The message names the line and the cause. */
public final class InvalidBundleException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvalidBundleException(int line, String cause) {
    super("line " + line + ": " + cause);
  }
}
