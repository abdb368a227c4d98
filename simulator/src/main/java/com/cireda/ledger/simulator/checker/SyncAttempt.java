package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.KnownContent;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
import com.cireda.ledger.simulator.checker.wire.SyncRequest;
import com.cireda.ledger.simulator.history.Body;
import com.cireda.ledger.simulator.history.History;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed sync attempt. The reply is absent unless the status is 200, 202 or 409. */
record SyncAttempt(Operation operation, SyncRequest request, @Nullable SyncReply reply) {
  /** Parses the attempts of one device, in the order of their replies. */
  static List<SyncAttempt> parseAll(List<Operation> operations) {
    var content = new KnownContent();
    // The body of a 400 need not be parsable, and such a request has no effect.
    return operations.stream()
        .filter(operation -> operation.getAttempt().status() != 400)
        .sorted(Comparator.comparingLong(operation -> operation.getAttempt().endNanos()))
        .map(operation -> parse(operation, content))
        .toList();
  }

  private static SyncAttempt parse(Operation operation, KnownContent content) {
    boolean hasReply = operation.isSuccessful() || operation.getAttempt().status() == 409;
    History.StoredBody request = operation.entry().request();
    History.StoredBody reply = operation.entry().reply();
    return new SyncAttempt(
        operation,
        SyncRequest.parse(request.format(), request.read()),
        hasReply
            ? SyncReply.parse(
                reply.format(),
                reply.format() == Body.Format.COMPACT
                    ? content.expandReply(
                        request.format() == Body.Format.COMPACT ? request.read() : new byte[0],
                        reply.read())
                    : reply.read())
            : null);
  }

  /**
   * Whether the gateway may have committed this sync twice, for an access or for a package that it
   * could not renew.
   */
  boolean mayHaveRepeated() {
    SyncReply.Download download = reply == null ? null : reply.download();
    return download != null
        && (download.hasAccess() || (download.issuedCount() > 0 && !request.held().isEmpty()));
  }

  /**
   * Returns when the actions were saved: a repeated sync's verdicts have its first commit's time.
   */
  long getSavedTime() {
    return reply != null && mayHaveRepeated() && !reply.results().isEmpty()
        ? reply.results().getLast().systemTime()
        : operation.systemTime();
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
