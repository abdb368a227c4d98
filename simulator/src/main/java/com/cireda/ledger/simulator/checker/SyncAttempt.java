package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
import com.cireda.ledger.simulator.checker.wire.SyncRequest;
import com.cireda.ledger.simulator.history.History;
import org.jspecify.annotations.Nullable;

/** A parsed sync attempt. The reply is absent unless the status is 200, 202 or 409. */
record SyncAttempt(Operation operation, SyncRequest request, @Nullable SyncReply reply) {
  static SyncAttempt parse(Operation operation) {
    boolean hasReply = operation.isSuccessful() || operation.getAttempt().status() == 409;
    History.StoredBody request = operation.entry().request();
    History.StoredBody reply = operation.entry().reply();
    return new SyncAttempt(
        operation,
        SyncRequest.parse(request.format(), request.read()),
        hasReply ? SyncReply.parse(reply.format(), reply.read()) : null);
  }

  long getFirstSequence() {
    return request.actions().isEmpty() ? 0 : request.actions().getFirst().sequence();
  }

  long getLastSequence() {
    return request.actions().isEmpty() ? 0 : request.actions().getLast().sequence();
  }

  boolean isFinal() {
    return operation.getAttempt().status() == 200;
  }

  /** Whether this attempt ended before {@code other} started. */
  boolean precedes(SyncAttempt other) {
    return operation.entry().clockId().equals(other.operation.entry().clockId())
        && operation.getAttempt().endNanos() < other.operation.getAttempt().startNanos();
  }
}
