package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.SigningKeys;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.format.SourceJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.access.SourcePatch;
import com.cireda.ledger.service.api.Ledger;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;

/** Credentials and signing-key rotation. */
public final class AccessRoutes {
  private static final EnumNames<Credential.Role> ROLES =
      new EnumNames<>(EnumSet.range(Credential.Role.AUDITOR, Credential.Role.SCHEDULER));
  private static final EnumNames<Credential.Kind> KINDS =
      new EnumNames<>(EnumSet.range(Credential.Kind.USER, Credential.Kind.ACCOUNT));

  private final Ledger ledger;
  private final Tokens tokens;

  public AccessRoutes(Ledger ledger, Tokens tokens) {
    this.ledger = ledger;
    this.tokens = tokens;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.of(HttpMethod.PUT, "/v1/sources/{sourceId}", Access.ADMIN, this::putSource),
        Route.post("/v1/devices", Access.ADMIN, this::putDevice),
        Route.get("/v1/devices", Access.ANY_USER, this::listDevices),
        Route.get("/v1/devices/{deviceId}", Access.ANY_USER, this::readDevice),
        Route.get("/v1/users", Access.ADMIN_OR_AUDITOR, this::listUsers),
        Route.post("/v1/users", Access.ADMIN, this::putUser),
        Route.post("/v1/credentials/revocations", Access.ADMIN, this::revokeCredential)
            .withPriority(Priority.IDENTITY),
        Route.post("/v1/admin/restore/confirmation", Access.ADMIN, this::confirmRestore),
        Route.post("/v1/admin/signing-keys", Access.ADMIN, this::rotateSigningKeys));
  }

  private Reply putSource(Request request) {
    SourcePatch source =
        request.decodeBody(
            body -> SourceJson.readPatch(body, request.getPathIdentifier("sourceId")));
    return replyWithToken(getAccess(request).putSource(request.getCaller(), source));
  }

  private Reply putDevice(Request request) {
    record Body(String deviceId, String clinicianId, long expiresAt) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.getIdentifier("deviceId"),
                fields.getIdentifier("clinicianId"),
                readExpiry(fields)));
    return replyWithToken(
        getAccess(request)
            .putDevice(request.getCaller(), body.deviceId(), body.clinicianId(), body.expiresAt()));
  }

  private Reply listDevices(Request request) {
    return Replies.ofPage(
        request,
        "devices",
        ledger
            .getAccess()
            .listDevices(
                request.getCaller(),
                Queries.getFilter(request, "prefix"),
                Queries.getFilter(request, "clinicianId"),
                Queries.getPage(request)),
        AccessRoutes::writeDevice);
  }

  private Reply readDevice(Request request) {
    return Replies.ofRead(
        ledger
            .getCaseloads()
            .readDevice(
                request.getCaller(),
                request.getPathIdentifier("deviceId"),
                Queries.findAsOf(request)),
        (json, contents) -> {
          writeDevice(json, contents.assignments());
          json.putSystemTimeOrNull("lastSyncAt", contents.lastSyncAt());
          json.putStrings("heldMemberIds", contents.heldMemberIds());
          json.putStrings("decidedMemberIds", contents.decidedMemberIds());
          if (contents.noticeMemberIds() != null) {
            json.putStrings("noticeMemberIds", contents.noticeMemberIds());
          }
        });
  }

  private Reply listUsers(Request request) {
    return Replies.ofPage(
        request,
        "users",
        ledger
            .getAccess()
            .listUsers(
                request.getCaller(),
                Queries.getFilter(request, "prefix"),
                Queries.getPage(request)),
        (json, user) -> {
          json.put("userId", user.getId());
          json.put("role", user.getRole());
          writeValidity(json, user);
        });
  }

  private static long readExpiry(JsonFields fields) {
    return fields.find("expiresAt", Times::parseTime).map(time -> Math.max(time, 1)).orElse(0L);
  }

  private static void writeValidity(JsonWriter json, Credential credential) throws IOException {
    json.put("revoked", credential.getRevoked());
    if (credential.getExpiresAt() != 0) {
      json.putTime("expiresAt", credential.getExpiresAt());
    }
  }

  private static void writeDevice(JsonWriter json, Assignments device) throws IOException {
    json.put("deviceId", device.getCurrent().getId());
    writeAssignment(json, device.history().getLast());
    json.putObjects("assignments", device.history(), AccessRoutes::writeAssignment);
  }

  private static void writeAssignment(JsonWriter json, Assignments.Assignment assignment)
      throws IOException {
    json.put("clinicianId", assignment.credential().getClinicianId());
    writeValidity(json, assignment.credential());
    json.putSystemTime("systemTime", assignment.systemTime());
  }

  private Reply putUser(Request request) {
    record Body(String userId, Credential.Role role, long expiresAt) {}
    Body body =
        request.decodeBody(fields ->
            new Body(
                fields.getIdentifier("userId"),
                fields.get("role", ROLES::parse),
                readExpiry(fields)));
    return replyWithToken(
        getAccess(request)
            .putUser(request.getCaller(), body.userId(), body.role(), body.expiresAt()));
  }

  private Reply revokeCredential(Request request) {
    record Body(Credential.Kind kind, String id) {}
    Body body =
        request.decodeBody(
            fields -> new Body(fields.get("kind", KINDS::parse), fields.getIdentifier("id")));
    return Replies.ofCommit(
        body.kind() == Credential.Kind.ACCOUNT
            ? ledger
                .getAccounts()
                .revokeAccount(request.getCaller(), body.id(), request.computeRequestId())
            : getAccess(request).revokeCredential(request.getCaller(), body.kind(), body.id()));
  }

  private Reply confirmRestore(Request request) {
    return Replies.ofCommit(getAccess(request).confirmRestore(request.getCaller()));
  }

  private Reply rotateSigningKeys(Request request) {
    SigningKeys requested =
        request.decodeBody(body ->
            SigningKeys.newBuilder()
                .setGeneration((int) body.getLong("generation", 0, Integer.MAX_VALUE))
                .setRevokeBefore(
                    body.findLong("revokeBefore", 0, Integer.MAX_VALUE).orElse(0L).intValue())
                .build());
    return Replies.ofCommit(getAccess(request).rotateSigningKeys(request.getCaller(), requested));
  }

  private AccessService getAccess(Request request) {
    return ledger.getRequestServices(request.computeRequestId()).access();
  }

  private Reply replyWithToken(AccessService.Registration registration) {
    return Replies.ofCommit(
        registration.systemTime(),
        json -> json.put("token", tokens.issueToken(registration.principal())));
  }
}
