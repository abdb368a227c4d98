package com.cireda.ledger.client.transport;

/** No gateway gave a final reply in time. A write may have committed; resend it unchanged. */
public final class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isSplitAdvised;

  UnavailableException(String message, boolean isSplitAdvised) {
    super(message);
    this.isSplitAdvised = isSplitAdvised;
  }

  /** Whether a {@link Request#splittable} request ended early, so that less can be sent. */
  public boolean isSplitAdvised() {
    return isSplitAdvised;
  }
}
