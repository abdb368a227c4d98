package com.cireda.ledger.service.view;

/**
 * What became of one requested link. {@code cause} explains a refusal, or warns of a link that was
 * made.
 */
public record LinkOutcome(Status status, String cause) {
  /** Only {@code LINKED} changes the ledger. */
  public enum Status {
    LINKED,
    ALREADY_LINKED,
    REFUSED
  }
}
