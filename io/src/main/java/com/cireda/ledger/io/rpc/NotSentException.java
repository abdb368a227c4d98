package com.cireda.ledger.io.rpc;

import java.io.IOException;

/** A call failed before any of it was written, so the peer has not seen it. */
public final class NotSentException extends IOException {
  private static final long serialVersionUID = 1;

  NotSentException(String message) {
    super(message);
  }
}
