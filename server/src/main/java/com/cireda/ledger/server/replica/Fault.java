package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.writes.MemberException;
import com.cireda.ledger.log.LogForkedException;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.store.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Why a store is not serving, and what to do about it.
 *
 * @param count consecutive failures without serving in between
 */
record Fault(
    String description,
    RecoveryAction recoveryAction,
    int count,
    long retryAtNanos,
    boolean isMemberFailure) {
  private static final Duration RETRY_STEP = Duration.ofMillis(250);
  private static final int MAX_RETRY_STEP_COUNT = 20;

  enum RecoveryAction {
    /** Open the same files again and replay the log. */
    REOPEN,
    /** Copy a peer's checkpoint; keep trying the same files while no peer has one. */
    COPY,
    /** Never open the same files again. */
    DISCARD,
    /** Like COPY, but keep the replaced files, which may hold writes that the log has lost. */
    SET_ASIDE,
    /** Change nothing until the process is restarted. */
    HALT
  }

  static Fault of(Throwable failure, @Nullable Fault previous) {
    Throwable cause =
        failure instanceof MemberException ? Objects.requireNonNull(failure.getCause()) : failure;
    int count = previous == null ? 1 : previous.count + 1;
    long delayNanos = RETRY_STEP.toNanos() * Math.min(count - 1, MAX_RETRY_STEP_COUNT);
    return new Fault(
        describeCause(cause),
        chooseRecoveryAction(cause),
        count,
        System.nanoTime() + delayNanos,
        failure instanceof MemberException && !(cause instanceof StoreException));
  }

  boolean isDue() {
    return recoveryAction != RecoveryAction.HALT && System.nanoTime() - retryAtNanos >= 0;
  }

  Fault withRecoveryAction(RecoveryAction next) {
    return new Fault(description, next, count, retryAtNanos, isMemberFailure);
  }

  private static RecoveryAction chooseRecoveryAction(Throwable cause) {
    return switch (cause) {
      case StoreException e ->
          switch (e.getReason()) {
            case CORRUPT -> RecoveryAction.COPY;
            case IO_ERROR, CLOSED -> RecoveryAction.REOPEN;
            case UNSUPPORTED_FORMAT -> RecoveryAction.HALT;
          };
      case ReplicaException e ->
          switch (e.getReason()) {
            case DIVERGED -> RecoveryAction.DISCARD;
            case QUEUE_FULL -> RecoveryAction.REOPEN;
            case FOREIGN_HISTORY -> RecoveryAction.SET_ASIDE;
            case INCOMPATIBLE -> RecoveryAction.HALT;
          };
      // Opening a store checks its last entry, and sets it aside if the log has lost that.
      case IOException _, OutOfMemoryError _, LogForkedException _ -> RecoveryAction.REOPEN;
      // A truncated log, or an exception in apply, which a damaged value can cause.
      default -> RecoveryAction.COPY;
    };
  }

  /** Omits the message of an exception in apply, which could quote patient data. */
  private static String describeCause(Throwable cause) {
    return switch (cause) {
      case StoreException _,
          ReplicaException _,
          LogTruncatedException _,
          LogForkedException _,
          IOException _ ->
          String.valueOf(cause.getMessage());
      default -> {
        StackTraceElement[] frames = cause.getStackTrace();
        yield cause.getClass().getName() + (frames.length == 0 ? "" : " at " + frames[0]);
      }
    };
  }
}
