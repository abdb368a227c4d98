package com.cireda.ledger.engine.storage;

import java.util.function.Supplier;

/** Receives the rows of {@link KeyValueReader#visitRecentHistory}. */
@FunctionalInterface
public interface HistoryVisitor {
  /** How the visit continues. */
  enum Step {
    NEXT_ROW,
    /** Earlier rows of the same id may now be omitted. */
    NEXT_ID,
    STOP
  }

  /** {@code idKey} is the row's key without its time. {@code value} is valid during the call. */
  Step visitRow(byte[] idKey, Supplier<byte[]> value);
}
