package com.cireda.ledger.core.view;

/** What became of one requested link. {@code cause} is empty unless it was refused. */
public record LinkOutcome(Status status, String cause) {
  /** Only {@code LINKED} changes the ledger. */
  public enum Status {
    LINKED,
    ALREADY_LINKED,
    REFUSED
  }
}
