package com.cireda.ledger.log.node;

import com.cireda.ledger.log.Claims;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.SubmitException;
import com.cireda.ledger.log.format.proto.SubmitReply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One entry's attempts, and whether any of them may have reached a log. Not thread-safe. */
final class Submission {
  private final byte[] entry;
  private final Claims claims;
  private final long deadlineNanos;
  private final CompletableFuture<Receipt> result = new CompletableFuture<>();
  private @Nullable Attempt outstanding;
  private int attemptCount;
  private int unrefusedAttemptCount;
  private long afterIndex;
  private long knownIndex;
  private long maxAfterIndex = Long.MAX_VALUE;
  private String lastFailure = "the entry was never sent";

  /**
   * No attempt of the submission can have committed at or before {@code afterIndex}. Nor at or
   * before {@code knownIndex}, unless the log has lost that index.
   */
  record Attempt(int number, long term, long afterIndex, long knownIndex) {}

  Submission(byte[] entry, Claims claims, long deadlineNanos) {
    this.claims = claims;
    this.entry = entry;
    this.deadlineNanos = deadlineNanos;
  }

  byte[] getEntry() {
    return entry;
  }

  Claims getClaims() {
    return claims;
  }

  CompletableFuture<Receipt> getResult() {
    return result;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos > 0;
  }

  void setLastFailure(String reason) {
    lastFailure = reason;
  }

  /** Returns null if the leader of {@code term} has yet to answer an earlier attempt. */
  @Nullable Attempt beginAttempt(long term, long committedIndex) {
    if (outstanding != null && outstanding.term() >= term) {
      return null;
    }
    if (unrefusedAttemptCount++ == 0) {
      knownIndex = committedIndex;
      afterIndex = Math.min(committedIndex, maxAfterIndex);
    }
    lastFailure = "the leader has not replied";
    outstanding = new Attempt(++attemptCount, term, afterIndex, knownIndex);
    return outstanding;
  }

  void failAttempt(Attempt attempt, SubmitReply reply) {
    if (reply.getResult() == SubmitReply.Result.REFUSED
        || reply.getResult() == SubmitReply.Result.TOO_OLD) {
      unrefusedAttemptCount--;
    }
    if (reply.getIndex() > 0) {
      maxAfterIndex = reply.getIndex();
    }
    if (attempt.equals(outstanding)) {
      outstanding = null;
      lastFailure = reply.getReason();
    }
  }

  void abandon(String reason) {
    result.completeExceptionally(
        new SubmitException(
            unrefusedAttemptCount == 0
                ? SubmitException.Outcome.NOT_COMMITTED
                : SubmitException.Outcome.UNKNOWN,
            reason + ": " + lastFailure));
  }
}
