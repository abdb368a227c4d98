package com.cireda.ledger.engine.timeline;

/** The revisions that release 0.1.0 stored for one record are too many to load. */
public final class RecordTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RecordTooLargeException() {
    super("one record of the chart has more than about a million revisions or 300 MB");
  }
}
