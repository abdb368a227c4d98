package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.TabletService;
import com.cireda.ledger.core.service.TabletService.AuthoredAction;
import com.cireda.ledger.core.view.ActionView;
import com.cireda.ledger.core.view.AsOf;
import com.cireda.ledger.core.view.SyncReply;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.auth.StorageKeys;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.format.ActionJson;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A tablet's keys, and the upload of actions without their author (journal/tablet-encryption.md).
 */
public final class SealedActionRoutes {
  private static final int MAX_RELAY_BYTES = 8 << 20;
  private static final Base64.Encoder BASE64 = Base64.getEncoder();

  private final TabletService tablets;
  private final Tokens tokens;
  private final String adminToken;

  /** {@code undecryptable} has the stated author of each sequence that became a placeholder. */
  private record Upload(
      String deviceId,
      List<AuthoredAction> actions,
      Map<Long, String> undecryptable,
      long lastVerdictTime) {}

  public SealedActionRoutes(TabletService tablets, Tokens tokens, String adminToken) {
    this.tablets = tablets;
    this.tokens = tokens;
    this.adminToken = adminToken;
  }

  public List<Route> getRoutes() {
    Access device = Access.of(Role.DEVICE);
    return Stream.of(
            Route.post("/v1/devices/{deviceId}/storage-key", device, this::issueKeys),
            Route.post("/v1/devices/{deviceId}/relay", device, this::relayActions)
                .withMaxBodyBytes(MAX_RELAY_BYTES),
            Route.post("/v1/sealed-actions", Access.PUBLIC, this::uploadWithGrant),
            Route.get("/v1/sealing-key", Access.PUBLIC, _ -> getSealingKey()))
        .map(route -> route.withPriority(Priority.SYNC))
        .toList();
  }

  private StorageKeys getKeys() {
    return new StorageKeys(tablets.getStorageSecret(), adminToken);
  }

  private Reply getSealingKey() {
    String key = BASE64.encodeToString(getKeys().getSealingKey());
    return Reply.ofJson(json -> json.put("sealingKey", key));
  }

  private Reply issueKeys(Request request) {
    Principal device = request.getCaller();
    AsOf<String> confirmed = tablets.confirmClinicianId(device);
    String clinicianId = confirmed.value();
    StorageKeys keys = getKeys();
    return Replies.ofCommit(
        confirmed.asOf(),
        json -> {
          json.put("clinicianId", clinicianId);
          json.put("storageKey", BASE64.encodeToString(keys.deriveStorageKey(clinicianId)));
          json.put("authorKey", BASE64.encodeToString(keys.deriveAuthorKey(clinicianId)));
          json.put("sealingKey", BASE64.encodeToString(keys.getSealingKey()));
          json.put("relayGrant", BASE64.encodeToString(keys.deriveRelayGrant(device.id())));
          json.put("uploadGrant", tokens.issueUploadGrant(device));
        });
  }

  private Reply relayActions(Request request) {
    Upload upload =
        request.decodeBody(fields -> {
          Upload decoded = decodeUpload(fields, fields.getIdentifier("originDeviceId"));
          getKeys()
              .checkRelayGrant(
                  decoded.deviceId(),
                  fields.get("relayGrant", SealedActionRoutes::decodeBase64),
                  !decoded.actions().isEmpty());
          return decoded;
        });
    SyncReply reply =
        tablets.relayActions(
            request.getCaller(), upload.deviceId(), upload.actions(), upload.lastVerdictTime());
    var reportedAuthorIds = new HashSet<String>();
    for (ActionView result : reply.results()) {
      String authorId = upload.undecryptable().get(result.action().getSequence());
      if (authorId != null && reportedAuthorIds.add(authorId)) {
        tablets.reportUndecryptable(result, authorId);
      }
    }
    return Replies.ofCommit(
        reply.systemTime(),
        json -> {
          SyncJson.writeResults(json, reply);
          json.putValue("undecryptable", List.copyOf(upload.undecryptable().keySet()));
        });
  }

  private Reply uploadWithGrant(Request request) {
    record Body(Principal device, Upload upload) {}
    Body body =
        request.decodeBody(fields -> {
          Principal device = tokens.verifyUploadGrant(fields.get("uploadGrant", Texts::checkLabel));
          return new Body(device, decodeUpload(fields, device.id()));
        });
    Upload upload = body.upload();
    tablets.confirmNotRevoked(body.device());
    if (upload.actions().stream().anyMatch(action -> action.clinicianId().isEmpty())) {
      throw Problem.FORBIDDEN.toException(
          "uploadGrant allows only actions that were sealed with an authorKey of this cluster");
    }
    return Replies.ofCommit(
        tablets
            .relayActions(
                Principal.ROOT, upload.deviceId(), upload.actions(), upload.lastVerdictTime())
            .systemTime());
  }

  private Upload decodeUpload(JsonFields fields, String deviceId) {
    StorageKeys keys = getKeys();
    var undecryptable = new LinkedHashMap<Long, String>();
    List<AuthoredAction> actions =
        fields.getObjects(
            "actions",
            SyncJson.MAX_ACTION_COUNT,
            item -> {
              long sequence = item.getLong("sequence", 1, Long.MAX_VALUE);
              String clinicianId = item.find("clinicianId", Texts::checkIdentifier).orElse("");
              Optional<byte[]> sealed = item.find("sealed", SealedActionRoutes::decodeBase64);
              byte[] json =
                  sealed
                      .flatMap(bytes -> keys.unsealAction(deviceId, clinicianId, bytes))
                      .orElse(null);
              if (sealed.isPresent() && json == null) {
                undecryptable.put(sequence, clinicianId);
              }
              return new AuthoredAction(
                  json == null ? "" : clinicianId,
                  ActionJson.decodeRelayedAction(json, sequence, item.getFlag("wasConflict")));
            });
    return new Upload(
        deviceId,
        actions,
        undecryptable,
        fields.find("lastVerdictTime", Times::parseTime).orElse(0L));
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw new InvalidValueException("must be base64");
    }
  }
}
