package com.cireda.ledger.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.WriteAudit;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.yaml.snakeyaml.Yaml;

/**
 * Runs every route that may write in a {@link WriteAudit}, under the {@code operationId} that
 * {@code openapi.yaml} gives it.
 */
record WriteAuditing(PendingAudit pending) {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAuditing.class);
  private static final Supplier<JsonNode> PATHS = Suppliers.memoize(WriteAuditing::readPaths);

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
    String operation =
        PATHS
            .get()
            .required(route.path())
            .required(route.method().name().toLowerCase(Locale.ROOT))
            .required("operationId")
            .asText();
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

  private static JsonNode readPaths() {
    try {
      String text = Resources.toString(Resources.getResource("openapi.yaml"), UTF_8);
      return new ObjectMapper().valueToTree(new Yaml().load(text)).required("paths");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
