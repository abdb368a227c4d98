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
    String message = String.valueOf(cause.getMessage());
    Status status = cause.getStatus();
    boolean corrupt = status != null && isCorruption(status.getCode(), message);
    return new StoreException(corrupt ? Reason.CORRUPT : Reason.IO_ERROR, message, cause);
  }

  /**
   * RocksDB reports a missing CURRENT file or column family as an invalid argument, and a missing
   * manifest as an I/O error. Any other one, such as a rejected option, would make every replica
   * discard intact data.
   */
  private static boolean isCorruption(Status.Code code, String message) {
    return switch (code) {
      case Corruption -> true;
      case InvalidArgument ->
          message.contains("does not exist") || message.contains("Column family not found");
      case IOError -> message.contains("MANIFEST-") && message.contains("No such file");
      default -> false;
    };
  }

  public Reason getReason() {
    return reason;
  }
}
