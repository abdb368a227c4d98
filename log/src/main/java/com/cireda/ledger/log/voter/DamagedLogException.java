package com.cireda.ledger.log.voter;

/** Every file of a log was read, and their content is not a usable log. */
final class DamagedLogException extends Exception {
  private static final long serialVersionUID = 1;

  DamagedLogException(String message) {
    super(message);
  }
}
