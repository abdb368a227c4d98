package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.core.model.ReadNotice;
import com.cireda.ledger.core.service.TabletService;
import com.cireda.ledger.core.service.TabletService.AuthoredAction;
import com.cireda.ledger.core.service.TabletService.VisitedMember;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.core.view.HeldPackage;
import com.cireda.ledger.core.view.SyncReply;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.auth.StorageKeys;
import com.cireda.ledger.server.gateway.format.ActionJson;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.format.SyncJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a tablet calls beside the sync. */
public final class TabletRoutes {
  private static final int MAX_RELAY_BYTES = 8 << 20;
  private static final int MAX_READ_NOTICE_COUNT = 500;

  private final Ledger ledger;
  private final TabletService tablets;
  private final String adminToken;

  public TabletRoutes(Ledger ledger, String adminToken) {
    this.adminToken = adminToken;
    this.ledger = ledger;
    tablets = ledger.getTablets();
  }

  public List<Route> getRoutes() {
    Access device = Access.of(Role.DEVICE);
    return Stream.of(
            Route.post("/v1/devices/{deviceId}/access", device, this::grantAccess),
            Route.post("/v1/devices/{deviceId}/read-notices", device, this::markNoticesRead),
            Route.post("/v1/devices/{deviceId}/storage-key", device, this::issueStorageKey),
            Route.post("/v1/devices/{deviceId}/relay", device, this::relayActions)
                .withMaxBodyBytes(MAX_RELAY_BYTES))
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

  private Reply issueStorageKey(Request request) {
    String clinicianId = tablets.confirmClinicianId(request.getCaller());
    var keys = new StorageKeys(tablets.getStorageSecret(), adminToken);
    Base64.Encoder base64 = Base64.getEncoder();
    return Reply.ofJson(json -> {
      json.put("clinicianId", clinicianId);
      json.put("storageKey", base64.encodeToString(keys.deriveStorageKey(clinicianId)));
      json.put(
          "relayGrant", base64.encodeToString(keys.deriveRelayGrant(request.getCaller().id())));
    });
  }

  private Reply relayActions(Request request) {
    record Body(String originId, List<AuthoredAction> actions, long lastVerdictTime) {}
    var keys = new StorageKeys(tablets.getStorageSecret(), adminToken);
    Body body =
        request.decodeBody(fields -> {
          String originId = fields.getIdentifier("originDeviceId");
          List<AuthoredAction> actions =
              fields.getObjects(
                  "actions", SyncJson.MAX_ACTION_COUNT, item -> decodeAction(item, originId, keys));
          keys.checkRelayGrant(
              originId, fields.get("relayGrant", TabletRoutes::decodeBase64), !actions.isEmpty());
          return new Body(
              originId, actions, fields.find("lastVerdictTime", Times::parseTime).orElse(0L));
        });
    SyncReply reply =
        tablets.relayActions(
            request.getCaller(), body.originId(), body.actions(), body.lastVerdictTime());
    return Replies.ofCommit(reply.systemTime(), json -> SyncJson.writeResults(json, reply));
  }

  private static AuthoredAction decodeAction(JsonFields fields, String deviceId, StorageKeys keys) {
    String clinicianId = fields.getIdentifier("clinicianId");
    return new AuthoredAction(
        clinicianId,
        ActionJson.decodeRelayedAction(
            fields
                .find("sealed", TabletRoutes::decodeBase64)
                .flatMap(sealed -> keys.unsealAction(deviceId, clinicianId, sealed))
                .orElse(null),
            fields.getLong("sequence", 1, Long.MAX_VALUE),
            fields.getFlag("wasConflict")));
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw new InvalidValueException("must be base64");
    }
  }
}
