package com.cireda.ledger.server.cluster;

import java.util.function.Supplier;

/**
 * Records whether a request has written to the log. A status that promises "nothing was applied"
 * then does not depend on each handler avoiding calls that can fail after its commit.
 */
public final class CommitScope {
  private static final ScopedValue<CommitScope> CURRENT = ScopedValue.newInstance();

  private boolean mayHaveCommitted;

  /** Runs {@code request} on this thread, and records the entries that it submits. */
  public <T> T runRequest(Supplier<T> request) {
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  /** Whether an entry of the request was admitted or has an unknown outcome. */
  public boolean mayHaveCommitted() {
    return mayHaveCommitted;
  }

  /** Has no effect outside a request. */
  static void recordCommit() {
    if (CURRENT.isBound()) {
      CURRENT.get().mayHaveCommitted = true;
    }
  }
}
