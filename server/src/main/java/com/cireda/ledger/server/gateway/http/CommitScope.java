package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.service.transaction.Cluster.Commit;
import com.cireda.ledger.service.transaction.LedgerException;
import java.util.function.Supplier;

/**
 * Records whether a request has written to the log. A status that promises "nothing was applied"
 * then does not depend on each handler avoiding calls that can fail after its commit.
 */
public final class CommitScope {
  private static final ScopedValue<CommitScope> CURRENT = ScopedValue.newInstance();

  private boolean mayHaveCommitted;

  CommitScope() {}

  /** Runs {@code request} on this thread, and records the entries that it submits. */
  <T> T runRequest(Supplier<T> request) {
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  /** Whether an entry of the request was admitted or has an unknown outcome. */
  boolean mayHaveCommitted() {
    return mayHaveCommitted;
  }

  /** Runs {@code submission}, and records its outcome if this thread is serving a request. */
  public static Commit trackSubmission(Supplier<Commit> submission) {
    try {
      Commit commit = submission.get();
      recordOutcome(commit.admitted());
      return commit;
    } catch (LedgerException e) {
      recordOutcome(e.getCode() == LedgerException.Code.OUTCOME_UNKNOWN);
      throw e;
    }
  }

  private static void recordOutcome(boolean mayHaveCommitted) {
    if (mayHaveCommitted && CURRENT.isBound()) {
      CURRENT.get().mayHaveCommitted = true;
    }
  }
}
