package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.StoreException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps what a handler throws to a problem that states correctly what was applied. */
final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  static ProblemException toProblem(Throwable failure, Route route, boolean mayHaveCommitted) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    ProblemException problem = classifyFailure(cause, route);
    // An asynchronous handler commits outside any CommitScope, and reads the catalog afterwards.
    boolean mayFollowCommit =
        mayHaveCommitted
            || (cause instanceof StoreException && route.handler() instanceof Route.AsyncHandler);
    return mayFollowCommit && problem.isRetryLater()
        ? convertRefusal(
            new LedgerException(LedgerException.Code.OUTCOME_UNKNOWN, problem.getDetail()))
        : problem;
  }

  private static ProblemException classifyFailure(Throwable failure, Route route) {
    return switch (failure) {
      case ProblemException problem -> problem;
      case LedgerException refusal -> convertRefusal(refusal);
      // The runtime reports and repairs a failed store; another node can serve meanwhile.
      case StoreException _ ->
          convertRefusal(
              new LedgerException(
                  LedgerException.Code.UNAVAILABLE, "this node's storage is unavailable"));
      default -> {
        // The template is logged, because the actual path may name a member.
        LOG.error("{} {} failed", route.method(), route.path(), failure);
        yield Problem.INTERNAL_ERROR.toException(
            "The request failed and may have committed; the node's log has the cause");
      }
    };
  }

  private static ProblemException convertRefusal(LedgerException refusal) {
    ProblemException problem =
        new ProblemException(
            refusal.getCode().getStatus(),
            EnumNames.format(refusal.getCode()),
            String.valueOf(refusal.getMessage()));
    refusal
        .getAcknowledgedThrough()
        .ifPresent(sequence -> problem.withProperty("acknowledgedThrough", sequence));
    return problem;
  }
}
