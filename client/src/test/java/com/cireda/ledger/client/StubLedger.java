package com.cireda.ledger.client;

import static com.cireda.ledger.client.StubGateways.sendJson;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;

/** The server side of the sync protocol for one device and one member, with injectable faults. */
final class StubLedger {
  static final Instant START = Instant.parse("2027-01-05T00:00:00Z");

  final List<Action> savedActions = new CopyOnWriteArrayList<>();
  final List<Wire.Notice> notices = new CopyOnWriteArrayList<>();
  volatile Instant now = START;
  volatile boolean truncateReplies;
  volatile int undecidedReplyCount;
  volatile boolean recallHeld;
  volatile Wire.Recall.Reason recallReason = Wire.Recall.Reason.IDENTITY_CHANGED;
  volatile int identityVersion = 1;

  /** Whether a reply ends after its head, which announces a package. */
  volatile boolean truncateDownloads;

  /** The time of the last news. */
  volatile Instant newsTime = Instant.EPOCH;

  volatile int maxBodyBytes = 8 << 20;
  volatile boolean refusesActions;
  volatile boolean rejectsActions;

  /** The verdicts before this time are lost, and the backup has no action. */
  volatile Instant restoreTime = Instant.EPOCH;

  volatile String packageDeviceId = "d-1";
  volatile UnaryOperator<String> payloadAlteration = UnaryOperator.identity();
  private KeyPair keyPair;
  private int keyGeneration;
  private int packageCount;

  StubLedger() throws GeneralSecurityException {
    rotateKey();
  }

  synchronized void rotateKey() throws GeneralSecurityException {
    keyPair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    keyGeneration++;
  }

  synchronized void handleRequest(HttpServerRequest request, byte[] body) {

    byte[] encoded = keyPair.getPublic().getEncoded();
    String kid = "k" + keyGeneration;
    String x = encodeBase64(Arrays.copyOfRange(encoded, encoded.length - 32, encoded.length));
    if (request.path().endsWith("jwks.json")) {
      // A verifier must skip the first two.
      var keys =
          List.of(
              Map.of("kty", "RSA"),
              Map.of("kty", "OKP", "crv", "X25519", "kid", kid, "x", encodeBase64(new byte[32])),
              Map.of("kty", "OKP", "crv", "Ed25519", "kid", kid, "x", x));
      sendJson(request, 200, Map.of("keys", keys));
      return;
    }
    if (body.length > maxBodyBytes) {
      request.response().setStatusCode(413).end("<html>Too large</html>");
      return;
    }
    if (request.path().endsWith("/news")) {
      Instant after = Instant.parse(Json.decode(body, JsonNode.class).path("after").asText());
      sendJson(request, 200, Map.of("news", newsTime.isAfter(after)));
      return;
    }
    SyncRequest sync = StubCodec.decodeRequest(request, body);
    if (sync.actions().size() > (refusesActions ? 0 : 1000)) {
      sendJson(request, 400, Map.of("code", "tooManyActions"));
      return;
    }
    if (sync.lastVerdictTime() != null && sync.lastVerdictTime().isBefore(restoreTime)) {
      sendJson(request, 410, Map.of("code", "lostSystemTime", "acknowledgedThrough", 0));
      return;
    }
    if (!sync.actions().isEmpty()
        && sync.actions().getFirst().sequence() > savedActions.size() + 1) {
      sendJson(
          request, 409, Map.of("code", "sequenceGap", "acknowledgedThrough", savedActions.size()));
      return;
    }
    if (sync.actions().stream()
        .anyMatch(action ->
            action.sequence() <= savedActions.size()
                && !action.equals(savedActions.get((int) action.sequence() - 1)))) {
      sendJson(
          request,
          409,
          Map.of("code", "sequenceReused", "acknowledgedThrough", savedActions.size()));
      return;
    }
    sync.actions().stream()
        .filter(action -> action.sequence() > savedActions.size())
        .forEach(savedActions::add);
    if (truncateReplies) {
      request
          .response()
          .putHeader("Content-Length", "1000")
          .write("\n\177")
          .onComplete(_ -> request.connection().close());
    } else if (truncateDownloads) {
      var head = Wire.IncrementalReply.Head.newBuilder().setReply(startReply()).setPackageCount(1);
      request
          .response()
          .putHeader("Content-Length", "1000")
          .write(
              Buffer.buffer(Wire.IncrementalReply.newBuilder().setHead(head).build().toByteArray()))
          .onComplete(_ -> request.connection().close());
    } else if (undecidedReplyCount > 0) {
      undecidedReplyCount = undecidedReplyCount - 1;
      StubCodec.sendReply(request, 202, startReply().build());
    } else {
      StubCodec.sendReply(
          request,
          200,
          createReply(sync),
          List.of(Wire.IncrementalReply.Key.newBuilder().setKid(kid).setX(x).build()));
    }
  }

  private Wire.SyncReply.Builder startReply() {
    return Wire.SyncReply.newBuilder()
        .setSystemTime(StubCodec.toMicros(now))
        .setAcknowledgedThrough(savedActions.size());
  }

  private Wire.SyncReply createReply(SyncRequest sync) {
    Wire.SyncReply.Builder reply =
        startReply().setDecidedCount(sync.actions().size()).addAllNotices(notices);
    sync.actions().stream()
        .findFirst()
        .ifPresent(first -> reply.setFirstSequence(first.sequence()));
    if (rejectsActions) {
      sync.actions()
          .forEach(action ->
              reply
                  .addResultsBuilder()
                  .setSequence(action.sequence())
                  .setOutcome(Wire.Result.Outcome.REJECTED)
                  .setReason(Wire.Result.Reason.INVALID)
                  .setSystemTime(StubCodec.toMicros(now)));
    }
    if (recallHeld) {
      sync.held()
          .forEach(held ->
              reply
                  .addRecallsBuilder()
                  .setReason(recallReason)
                  .setMemberId(held.memberId())
                  .setPackageId(held.packageId()));
    }
    return (sync.packages() == null ? reply.setBundle(signBundle()) : reply).build();
  }

  private Wire.PackageBundle.Builder signBundle() {
    Wire.Package.Builder payload =
        Wire.Package.newBuilder()
            .setPackageId("p-" + ++packageCount)
            .setMemberId("m-1")
            .setIdentityVersion(identityVersion)
            .addRecommendations(
                Wire.Recommendation.newBuilder().setRuleId("r").setVersion(1).setStalenessIndex(1));
    MessageDigest digest = CompactFormat.createDigest();
    digest.update(CompactFormat.createDigest().digest(payload.build().toByteArray()));
    digest.update(CompactFormat.createDigest().digest());
    ByteString manifest =
        Wire.Manifest.newBuilder()
            .setDeviceId(packageDeviceId)
            .setSystemTime(StubCodec.toMicros(now))
            .setExpiresAt(StubCodec.toMicros(now.plus(Duration.ofDays(4))))
            .addStalenesses(
                Wire.Staleness.newBuilder()
                    .setStaleAt(StubCodec.toMicros(now.plus(Duration.ofDays(1)))))
            .addStalenesses(
                Wire.Staleness.newBuilder()
                    .setStaleAt(StubCodec.toMicros(now.plus(Duration.ofDays(9)))))
            .addPackageDigests(ByteString.copyFrom(digest.digest()))
            .build()
            .toByteString();
    payload.setMemberId(payloadAlteration.apply(payload.getMemberId()));
    return Wire.PackageBundle.newBuilder()
        .setManifest(manifest)
        .setKeyId("k" + keyGeneration)
        .setSignature(ByteString.copyFrom(signBytes(CompactFormat.createSigningInput(manifest))))
        .addEntries(
            Wire.PackageBundle.Entry.newBuilder()
                .setPayload(payload.build().toByteString())
                .addVersions(Wire.Content.getDefaultInstance()));
  }

  synchronized SignedPackage signPackage() {
    String header =
        encodeBase64(
            Json.encode(
                Map.of(
                    "alg",
                    "EdDSA",
                    "b64",
                    false,
                    "crit",
                    List.of("b64"),
                    "kid",
                    "k" + keyGeneration)));
    String payload =
        """
        {"packageId": "p-%d", "deviceId": "%s", "memberId": "m-1", "expiresAt": "%s", "staleAt": "%s",
         "member": {"name": "Zoë"}, "recommendations": [{"recommendationId": "r", "version": 1}]}\
        """
            .formatted(
                ++packageCount,
                packageDeviceId,
                now.plus(Duration.ofDays(4)),
                now.plus(Duration.ofHours(24)));
    return new SignedPackage(
        header, payload, encodeBase64(signBytes((header + "." + payload).getBytes(UTF_8))));
  }

  private byte[] signBytes(byte[] input) {
    try {
      Signature signature = Signature.getInstance("Ed25519");
      signature.initSign(keyPair.getPrivate());
      signature.update(input);
      return signature.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
