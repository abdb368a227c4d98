package com.cireda.ledger.server.gateway;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.http.ApiDescription;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.WriteAudit;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs every route that may write in a {@link WriteAudit}, under the {@code operationId} that
 * {@code openapi.yaml} gives it.
 */
record WriteAuditing(PendingAudit pending) {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAuditing.class);

  /** This operation repeats until the log has no entry left, so it must add none. */
  private static final String GROWTH_OPERATION = "prepareGrowth";

  /** A device's writes are saved under its id, as actions and unscheduled accesses. */
  Route wrapRoute(Route route) {
    return route.method().equals(HttpMethod.GET)
            || Set.of(Role.DEVICE).containsAll(route.access().roles())
        ? route
        : route.withHandler(request -> handleRequest(route, request));
  }

  private Reply handleRequest(Route route, Request request) {
    Principal caller = request.getCaller();
    String operation = Objects.requireNonNull(ApiDescription.findOperation(route)).id();
    var audit = new WriteAudit(caller, operation, request.describePathParameters());
    Reply reply = audit.runRequest(() -> route.handler().handle(request));
    if (caller.kind() == Credential.Kind.USER && !audit.hasPlannedEntry()) {
      LOG.info("{} called {}", caller.formatActor(), operation);
      if (!operation.equals(GROWTH_OPERATION)) {
        pending.addRecord(audit.getRecord());
      }
    }
    return reply;
  }
}
