package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.auth.StorageKeys;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.format.ActionJson;
import com.cireda.ledger.server.gateway.format.SealedUpload;
import com.cireda.ledger.server.gateway.format.SyncJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.sync.LockedTablets;
import com.cireda.ledger.service.sync.TabletService;
import com.cireda.ledger.service.sync.TabletService.AuthoredAction;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Recall;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A tablet's keys, and the upload of actions without their author (journal/tablet-encryption.md).
 */
public final class SealedActionRoutes {
  private static final int MAX_RELAY_BYTES = 8 << 20;
  private static final int MAX_DECRYPTIONS_PER_SENDER = 4;
  private static final Base64.Encoder BASE64 = Base64.getEncoder();

  private final TabletService tablets;
  private final Tokens tokens;
  private final String adminToken;
  private final Multiset<Principal> decryptingSenders = ConcurrentHashMultiset.create();

  /** {@code undecryptable} has the stated author of each sequence that became a placeholder. */
  private record Upload(List<AuthoredAction> actions, Map<Long, String> undecryptable) {}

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
    List<LostIntervals.Interval> intervals = tablets.getLockedTablets().listLostIntervals();
    return Reply.ofJson(json -> {
      json.put("sealingKey", key);
      json.putObjects(
          "lostIntervals",
          intervals,
          (_, interval) -> {
            json.putSystemTime("after", interval.backupTime());
            json.putSystemTime("before", interval.restoreTime());
          });
    });
  }

  private Reply issueKeys(Request request) {
    Principal device = request.getCaller();
    AsOf<TabletService.Clinician> confirmed = tablets.confirmClinician(device);
    String clinicianId = confirmed.value().clinicianId();
    String storageKeyId = confirmed.value().storageKeyId();
    StorageKeys keys = getKeys();
    return Replies.ofCommit(
        confirmed.asOf(),
        json -> {
          json.put("clinicianId", clinicianId);
          json.put("storageKey", BASE64.encodeToString(keys.deriveStorageKey(storageKeyId)));
          json.put("authorKey", BASE64.encodeToString(keys.deriveAuthorKey(clinicianId)));
          json.put("sealingKey", BASE64.encodeToString(keys.getSealingKey()));
          json.put("relayGrant", BASE64.encodeToString(keys.deriveRelayGrant(device.id())));
          json.put("uploadGrant", tokens.issueUploadGrant(device));
          SyncJson.writeExpiry(json, confirmed.value().tokenExpiresAt());
        });
  }

  private Reply relayActions(Request request) {
    SealedUpload sealed = SealedUpload.decodeBody(request.getBody(), /* hasToken= */ true);
    String deviceId = sealed.originDeviceId();
    getKeys().checkRelayGrant(deviceId, sealed.relayGrant(), !sealed.actions().isEmpty());
    Upload upload = decryptUpload(request.getCaller(), deviceId, sealed);
    SyncReply reply =
        tablets.relayActions(
            request.getCaller(), deviceId, upload.actions(), sealed.lastVerdictTime());
    var reportedAuthorIds = new HashSet<String>();
    for (ActionView result : reply.results()) {
      String authorId = upload.undecryptable().get(result.action().getSequence());
      if (authorId != null && reportedAuthorIds.add(authorId)) {
        tablets.reportUndecryptable(result, authorId);
      }
    }
    // A detail quotes the action, which only its author may read.
    Set<Long> ownSequences = tablets.listOwnSequences(request.getCaller(), upload.actions());
    return Replies.ofCommit(
        reply.systemTime(),
        json -> {
          SyncJson.writeResults(json, reply, ownSequences::contains);
          json.putValue("undecryptable", List.copyOf(upload.undecryptable().keySet()));
        });
  }

  /** Its reply has no patient data: a package id is a time and a number. */
  private Reply uploadWithGrant(Request request) {
    SealedUpload sealed = SealedUpload.decodeBody(request.getBody(), /* hasToken= */ false);
    Principal device = tokens.verifyUploadGrant(sealed.uploadGrant());
    LockedTablets.AccessState access = tablets.getLockedTablets().readAccessState(device);
    boolean isRelay = !sealed.originDeviceId().isEmpty();
    String deviceId = isRelay ? sealed.originDeviceId() : device.id();
    if (isRelay) {
      if (access.accessEnd() != null) {
        throw Problem.FORBIDDEN.toException("A relay needs an uploadGrant whose token is valid");
      }
      getKeys().checkRelayGrant(deviceId, sealed.relayGrant(), !sealed.actions().isEmpty());
    }
    Upload upload = decryptUpload(device, deviceId, sealed);
    for (int index = 0, count = upload.actions().size(); index < count; index++) {
      if (upload.actions().get(index).clinicianId().isEmpty()
          && (sealed.actions().get(index).sealed() != null || index == count - 1)) {
        throw Problem.FORBIDDEN.toException(
            "uploadGrant allows only actions that were sealed with an authorKey of this cluster, and placeholders before them");
      }
    }
    if (sealed.reportsErasure()) {
      tablets.getLockedTablets().recordErasure(device.id());
    }
    List<Recall> recalls = readRecalls(device, access, sealed.sealedPackages());
    SyncReply reply =
        tablets.relayActions(Principal.ROOT, deviceId, upload.actions(), sealed.lastVerdictTime());
    return Replies.ofCommit(
        reply.systemTime(),
        json -> {
          json.put("acknowledgedThrough", reply.acknowledgedThrough());
          SyncJson.writeExpiry(json, access.tokenExpiresAt());
          if (access.accessEnd() != null) {
            json.put("accessEnded", access.accessEnd());
          }
          json.putObjects(
              "recalls",
              recalls,
              (_, recall) -> {
                json.put("packageId", recall.held().packageId());
                json.put("reason", recall.reason());
              });
        });
  }

  /** A list that was sealed with the keys of another cluster names no package of this one. */
  private List<Recall> readRecalls(
      Principal device, LockedTablets.AccessState access, byte[] sealedPackages) {
    if (access.accessEnd() != null || sealedPackages.length == 0) {
      return List.of();
    }
    return getKeys()
        .unsealPackages(device.id(), access.clinicianId(), sealedPackages)
        .map(SyncJson::decodeRequest)
        .map(lists ->
            tablets
                .getLockedTablets()
                .readRecalls(device.id(), lists.held(), lists.inbox().cited()))
        .orElse(List.of());
  }

  /** {@code sender} must be authenticated. Its requests share a few of the node's threads. */
  private Upload decryptUpload(Principal sender, String deviceId, SealedUpload upload) {
    try {
      if (decryptingSenders.add(sender, 1) >= MAX_DECRYPTIONS_PER_SENDER) {
        throw Problem.TOO_MANY_REQUESTS.toException(
            "This device's earlier uploads are still being decrypted");
      }
      StorageKeys keys = getKeys();
      var undecryptable = new LinkedHashMap<Long, String>();
      var actions = new ArrayList<AuthoredAction>();
      for (SealedUpload.SealedAction item : upload.actions()) {
        byte[] json =
            item.sealed() == null
                ? null
                : keys.unsealAction(deviceId, item.clinicianId(), item.sealed()).orElse(null);
        if (item.sealed() != null && json == null) {
          undecryptable.put(item.sequence(), item.clinicianId());
        }
        actions.add(
            new AuthoredAction(
                json == null ? "" : item.clinicianId(),
                ActionJson.decodeRelayedAction(json, item.sequence(), item.wasConflict())));
      }
      return new Upload(actions, undecryptable);
    } finally {
      decryptingSenders.remove(sender);
    }
  }
}
