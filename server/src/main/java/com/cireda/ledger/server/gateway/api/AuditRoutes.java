package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.query.AuditTrail;
import com.cireda.ledger.service.view.MemberEdit;
import java.io.IOException;
import java.util.List;

/** The audit trail, and the edits of a member. */
public final class AuditRoutes {
  private final AuditTrail trail;

  public AuditRoutes(Ledger ledger) {
    trail = ledger.getAuditTrail();
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get("/v1/audit", Access.ADMIN_OR_AUDITOR, this::listRecords),
        Route.get("/v1/members/{memberId}/edits", Access.ANY_USER, this::listEdits));
  }

  private Reply listRecords(Request request) {
    var filter =
        new AuditTrail.Filter(
            Queries.getFilter(request, "memberId"),
            request.findQuery("actor", Texts::checkLabel).orElse(""),
            Queries.getTimeRange(request));
    return Replies.ofPage(
        request,
        "records",
        trail.listRecords(request.getCaller(), filter, Queries.getPage(request)),
        (json, audit) -> {
          json.putSystemTime("systemTime", audit.getSystemTime());
          json.put("actor", audit.getActor());
          json.put("operation", audit.getOperation());
          json.putIfNotEmpty("memberId", audit.getMemberId());
          if (audit.getMemberIdsCount() > 0) {
            json.putStrings("memberIds", audit.getMemberIdsList());
          }
          json.putIfNotEmpty("changeId", audit.getChangeId());
          json.putIfNotEmpty("detail", audit.getDetail());
        });
  }

  private Reply listEdits(Request request) {
    return Replies.ofPage(
        request,
        "edits",
        trail.listEdits(
            request.getCaller(), request.getPathIdentifier("memberId"), Queries.getPage(request)),
        (json, edit) -> {
          json.putSystemTime("systemTime", edit.systemTime());
          json.putIfNotEmpty("actor", edit.actor());
          json.putIfNotEmpty("changeId", edit.changeId());
          MemberJson.writeDemographics(json, edit.member().getDemographics());
          json.put("identityVersion", edit.member().getIdentityVersion());
          json.putIfNotEmpty("mergedInto", edit.member().getMergedInto());
          json.putObjects("linked", edit.linked(), AuditRoutes::writeMove);
          json.putObjects("unlinked", edit.unlinked(), AuditRoutes::writeMove);
        });
  }

  private static void writeMove(JsonWriter json, MemberEdit.Move move) throws IOException {
    MemberJson.writeIdentifier(json, move.identifier());
    json.putIfNotEmpty("otherMemberId", move.otherMemberId());
    if (move.rule().isPresent()) {
      json.put("matchedBy", move.rule().get().getIdentifierType());
      json.put("policyVersion", move.rule().get().getPolicyVersion());
    }
    if (move.stated().getSerializedSize() > 0) {
      json.putObject("stated", _ -> MemberJson.writeDemographics(json, move.stated()));
    }
  }
}
