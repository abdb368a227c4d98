package com.cireda.ledger.server.replica;

/** A reason to stop a replica that neither its store nor the log reports. */
public final class ReplicaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** A majority of the replicas agree on another digest. */
    DIVERGED,
    /** It waited for another partition's data until its queue was full. */
    QUEUE_FULL,
    /** The store's last entry is not one of this log. */
    FOREIGN_HISTORY,
    /** This release or configuration must not apply the log to this data. */
    INCOMPATIBLE
  }

  private final Reason reason;

  public ReplicaException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  Reason getReason() {
    return reason;
  }
}
