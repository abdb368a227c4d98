package com.cireda.ledger.store;

import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A store cannot complete an operation. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    /** Files are damaged or missing; the store must be replaced. */
    CORRUPT,
    /** The disk failed or is full; the store can be reopened once that is resolved. */
    IO_ERROR,
    /** A later release wrote the store; it must be left as it is. */
    UNSUPPORTED_FORMAT,
    CLOSED
  }

  private final Reason reason;

  StoreException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.reason = reason;
  }

  static StoreException from(RocksDBException cause) {
    Status status = cause.getStatus();
    String message = String.valueOf(cause.getMessage());
    // RocksDB reports a missing CURRENT file or column family as an invalid argument. Any other
    // one, such as a rejected option, would make every replica discard intact data.
    boolean corrupt =
        status != null
            && (status.getCode() == Status.Code.Corruption
                || (status.getCode() == Status.Code.InvalidArgument
                    && (message.contains("does not exist")
                        || message.contains("Column family not found"))));
    return new StoreException(corrupt ? Reason.CORRUPT : Reason.IO_ERROR, message, cause);
  }

  public Reason getReason() {
    return reason;
  }
}
