package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.IdentityJson;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.format.ObservationJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.IdentityService;
import java.util.List;
import java.util.function.Function;

/** Merges, splits, their traces, and identifier look-ups. */
public final class IdentityRoutes {
  private final Ledger ledger;
  private final IdentityService identity;

  public IdentityRoutes(Ledger ledger) {
    this.ledger = ledger;
    identity = ledger.getIdentity();
  }

  public List<Route> getRoutes() {
    Access access = Access.ADMIN_OR_STEWARD;
    return List.of(
        Route.post(
                "/v1/identity/merges",
                access,
                request -> commitChange(request, IdentityJson::readMerge))
            .withPriority(Priority.IDENTITY),
        Route.post(
                "/v1/identity/splits",
                access,
                request -> commitChange(request, IdentityJson::readSplit))
            .withPriority(Priority.IDENTITY),
        Route.post("/v1/identity/splits/preview", access, this::previewSplit),
        Route.post("/v1/identity/lookups", Access.ANY_USER, this::lookUpLinks)
            .withMaxBodyBytes(Route.MAX_BATCH_BYTES),
        Route.get("/v1/identity/changes", Access.ANY_USER, this::listChanges),
        Route.get("/v1/identity/changes/{changeId}/trace", Access.ANY_USER, this::getTrace));
  }

  private Reply commitChange(
      Request request, Function<JsonFields, IdentityJson.ChangeRequest> decoder) {
    IdentityJson.ChangeRequest body = request.decodeBody(decoder);
    return Replies.ofCommit(
        ledger
            .getRepeatableServices(request.computeRequestId())
            .identity()
            .commitChange(request.getCaller(), body.change(), body.previewAsOf()));
  }

  private Reply previewSplit(Request request) {
    return Replies.ofPage(
        request,
        identity.previewChange(
            request.getCaller(),
            request.decodeBody(IdentityJson::readSplit).change(),
            Queries.getLargePage(request)),
        IdentityJson::writePreview);
  }

  private Reply lookUpLinks(Request request) {
    List<Identifier> identifiers =
        request.decodeBody(body ->
            body.getObjects(
                "identifiers", ObservationJson.MAX_ROW_COUNT, MemberJson::readIdentifier));
    return Replies.ofRead(
        identity.lookUpLinks(request.getCaller(), identifiers, Queries.findAsOf(request)),
        (json, links) -> json.putObjects("links", links, IdentityJson::writeLink));
  }

  private Reply listChanges(Request request) {
    return Replies.ofPage(
        request,
        "changes",
        identity.listChanges(
            request.getCaller(), Queries.getFilter(request, "prefix"), Queries.getPage(request)),
        IdentityJson::writeChange);
  }

  private Reply getTrace(Request request) {
    return Replies.ofPage(
        request,
        identity.traceChange(
            request.getCaller(),
            request.getPathIdentifier("changeId"),
            Queries.getLargePage(request)),
        IdentityJson::writeTrace);
  }
}
