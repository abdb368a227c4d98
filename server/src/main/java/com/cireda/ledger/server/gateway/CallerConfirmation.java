package com.cireda.ledger.server.gateway;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;

/**
 * Authenticates the callers of routes that answer from this node alone. Its catalog may lack a
 * revocation, so they are refused unless the log confirms their token.
 */
record CallerConfirmation(AccessService access, NodeRuntime runtime) {
  /** As {@link AccessService#authenticatePrincipal}. */
  Credential authenticatePrincipal(Principal caller) {
    try {
      return needsPeer(caller)
          ? runtime.authenticateAtPeer(caller)
          : access.authenticatePrincipal(caller);
    } catch (LedgerException e) {
      throw describeFailure(caller, e);
    }
  }

  List<Route> wrapRoutes(List<Route> routes) {
    return routes.stream()
        .map(route ->
            route.access().isPublic()
                ? route
                : route.withHandler(request -> {
                  confirmCaller(request.getCaller());
                  return route.handler().handle(request);
                }))
        .toList();
  }

  void confirmCaller(Principal caller) {
    try {
      if (needsPeer(caller)) {
        var _ = runtime.authenticateAtPeer(caller);
      } else {
        access.confirmPrincipal(caller);
      }
    } catch (LedgerException e) {
      throw describeFailure(caller, e);
    }
  }

  /** Waiting for a log that this node does not follow would take the slots of the health checks. */
  private boolean needsPeer(Principal caller) {
    return caller.kind() == Credential.Kind.USER
        && !caller.equals(Principal.ROOT)
        && !runtime.canCheckTokens();
  }

  private static RuntimeException describeFailure(Principal caller, LedgerException failure) {
    if (failure.getCode() != LedgerException.Code.UNAVAILABLE
        || caller.kind() != Credential.Kind.USER) {
      return failure;
    }
    // The token may be revoked, so the reply says nothing about the cluster.
    return Problem.NOT_READY.toException(
        "This node cannot check a user's token without the log, and accepts only adminToken");
  }
}
