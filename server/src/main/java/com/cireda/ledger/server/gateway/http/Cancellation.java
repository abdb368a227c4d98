package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.service.transaction.LedgerException;
import java.util.function.Supplier;

/** Lets a handler stop reading once its client has disconnected. */
public final class Cancellation {
  private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();

  private volatile boolean isCancelled;

  Cancellation() {}

  /** Throws if this thread serves a request that nobody waits for. */
  public static void checkCurrent() {
    if (CURRENT.isBound() && CURRENT.get().isCancelled) {
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, "the client has disconnected");
    }
  }

  <T> T runRequest(Supplier<T> request) {
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  void cancelRequest() {
    isCancelled = true;
  }
}
