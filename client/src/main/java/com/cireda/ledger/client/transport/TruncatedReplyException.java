package com.cireda.ledger.client.transport;

import java.io.IOException;

/** The failure of an attempt of {@link Transport#openStream} whose reply had begun. */
public final class TruncatedReplyException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Reply received;

  TruncatedReplyException(Reply received, Throwable cause) {
    super(cause.getMessage(), cause);
    this.received = received;
  }

  /** Returns the reply with the bytes that arrived. */
  public Reply getReceived() {
    return received;
  }
}
