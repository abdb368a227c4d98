package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.model.ReadNotice;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.format.ActionJson;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.sync.AccessRequest;
import com.cireda.ledger.server.gateway.sync.SyncCodec;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.sync.TabletService;
import java.util.List;
import java.util.stream.Stream;

/** What a tablet calls beside the sync. */
public final class TabletRoutes {

  private final Ledger ledger;
  private final TabletService tablets;

  public TabletRoutes(Ledger ledger) {
    this.ledger = ledger;
    tablets = ledger.getTablets();
  }

  public List<Route> getRoutes() {
    Access device = Access.of(Role.DEVICE);
    return Stream.of(
            Route.post("/v1/devices/{deviceId}/access", device, this::grantAccess),
            Route.post("/v1/devices/{deviceId}/read-notices", device, this::markNoticesRead))
        .map(route -> route.withPriority(Priority.SYNC))
        .toList();
  }

  private Reply grantAccess(Request request) {
    AccessRequest.Result result =
        request
            .decodeBody(fields ->
                new AccessRequest(
                    fields.getIdentifier("memberId"),
                    fields.get("reason", Texts::checkReason),
                    fields.find("packageId", ActionJson::checkReference),
                    fields.find("visitId", ActionJson::checkReference)))
            .grantAccess(ledger, request);
    return Replies.ofCommit(
        result.systemTime(),
        json -> {
          json.putIfNotEmpty("memberId", result.memberId());
          if (!result.visits().isEmpty()) {
            json.putObjects("visits", result.visits(), MemberJson::writeVisit);
          }
        });
  }

  private Reply markNoticesRead(Request request) {
    List<ReadNotice> notices =
        request.decodeBody(body ->
            body.getObjects(
                "notices", SyncCodec.MAX_READ_NOTICE_COUNT, TabletRoutes::decodeReadNotice));
    return Replies.ofCommit(tablets.markNoticesRead(request.getCaller(), notices));
  }

  private static ReadNotice decodeReadNotice(JsonFields fields) {
    return ReadNotice.newBuilder()
        .setDeviceId(fields.getIdentifier("deviceId"))
        .setSequence(fields.getLong("sequence", 1, Long.MAX_VALUE))
        .setSystemTime(fields.get("systemTime", Times::parseTime))
        .build();
  }
}
