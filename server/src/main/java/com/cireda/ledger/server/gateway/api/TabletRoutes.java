package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.core.model.ReadNotice;
import com.cireda.ledger.core.service.TabletService;
import com.cireda.ledger.core.service.TabletService.VisitedMember;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.core.view.HeldPackage;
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
import com.cireda.ledger.server.gateway.problem.Problem;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a tablet calls beside the sync. */
public final class TabletRoutes {
  private static final int MAX_READ_NOTICE_COUNT = 500;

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
    record Body(
        String memberId, String reason, Optional<String> packageId, Optional<String> visitId) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.getIdentifier("memberId"),
                fields.get("reason", Texts::checkReason),
                fields.find("packageId", ActionJson::checkReference),
                fields.find("visitId", ActionJson::checkReference)));
    if (body.packageId().isEmpty()) {
      return Replies.ofCommit(recordAccess(request, body.memberId(), body.reason()));
    }
    List<VisitedMember> candidates =
        tablets
            .listVisitedMembers(
                request.getCaller(), new HeldPackage(body.memberId(), body.packageId().get()))
            .stream()
            .filter(candidate ->
                body.visitId().map(candidate.visit().getVisitId()::equals).orElse(true))
            .toList();
    if (candidates.isEmpty()) {
      throw Problem.NOT_FOUND.toException("visitId is not a visit of packageId");
    }
    VisitedMember visited = candidates.getFirst();
    if (candidates.stream().anyMatch(other -> !other.memberId().equals(visited.memberId()))) {
      return Replies.ofCommit(
          visited.asOf(),
          json ->
              json.putObjects(
                  "visits",
                  candidates.stream().map(VisitedMember::visit).toList(),
                  MemberJson::writeVisit));
    }
    return Replies.ofCommit(
        visited.isInCaseload()
            ? visited.asOf()
            : recordAccess(request, visited.visit().getMemberId(), body.reason()),
        json -> json.put("memberId", visited.memberId()));
  }

  private long recordAccess(Request request, String memberId, String reason) {
    return ledger
        .getRequestServices(request.computeRequestId())
        .setup()
        .grantUnscheduledAccess(request.getCaller(), memberId, reason);
  }

  private Reply markNoticesRead(Request request) {
    List<ReadNotice> notices =
        request.decodeBody(body ->
            body.getObjects("notices", MAX_READ_NOTICE_COUNT, TabletRoutes::decodeReadNotice));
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
