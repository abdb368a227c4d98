package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.service.api.Ledger;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/** A clinician's limit on members without a visit. */
public final class AccessLimitRoutes {
  private static final String PATH = "/v1/clinicians/{clinicianId}/access-limit";
  private static final int MAX_LIMIT = 1000;

  private final Ledger ledger;

  public AccessLimitRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get(PATH, Access.ANY_USER, this::getLimit),
        Route.of(HttpMethod.PUT, PATH, Access.ADMIN, this::setLimit));
  }

  private Reply getLimit(Request request) {
    int maxCount =
        ledger
            .getSetup()
            .getAccessLimit(request.getCaller(), request.getPathIdentifier("clinicianId"));
    return Reply.ofJson(json -> json.put("maxCount", maxCount));
  }

  private Reply setLimit(Request request) {
    long maxCount = request.decodeBody(fields -> fields.getLong("maxCount", 1, MAX_LIMIT));
    return Replies.ofCommit(
        ledger
            .getRequestServices(request.computeRequestId())
            .setup()
            .setAccessLimit(
                request.getCaller(), request.getPathIdentifier("clinicianId"), (int) maxCount));
  }
}
