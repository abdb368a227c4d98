package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.SessionReport;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.api.Ledger;
import java.util.List;

/** The sessions of a source's MLLP listeners. */
public final class ListenerSessionRoutes {
  private final Ledger ledger;

  public ListenerSessionRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.post(
            "/v1/sources/{sourceId}/listener-sessions", Access.of(Role.SOURCE), this::saveReport));
  }

  private Reply saveReport(Request request) {
    SessionReport report = request.decodeBody(ListenerSessionRoutes::readReport);
    return Replies.ofCommit(
        ledger
            .getListenerSessions(request.computeRequestId())
            .saveReport(request.getCaller(), request.getPathIdentifier("sourceId"), report));
  }

  private static SessionReport readReport(JsonFields fields) {
    var report =
        SessionReport.newBuilder()
            .setSessionId(fields.getIdentifier("sessionId"))
            .setEnded(fields.getFlag("ended"));
    fields.find("drainedThrough", Times::parseTime).ifPresent(report::setDrainedThrough);
    return report.build();
  }
}
