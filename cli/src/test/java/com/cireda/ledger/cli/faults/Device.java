package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Creates the requests of a device whose clinician has the same id. */
record Device(String deviceId, String token) {
  static Device register(RecordingClient client, String deviceId) {
    var body = Map.of("deviceId", deviceId, "clinicianId", deviceId);
    JsonNode reply = client.send(client.createAdminPost("/v1/devices", body)).requireBody();
    return new Device(deviceId, reply.required("token").asText());
  }

  /** Registers a device and gives it unscheduled access to {@code memberId}. */
  static Device registerWithAccess(RecordingClient client, String deviceId, String memberId) {
    Device device = register(client, deviceId);
    client.send(device.createAccessRequest(memberId)).requireBody();
    return device;
  }

  Request createAccessRequest(String memberId) {
    return createPost("access", Map.of("memberId", memberId, "reason", "urgent visit"));
  }

  Request createDownload() {
    return createPost("sync", Map.of());
  }

  Request createDownload(Instant noticesAfter) {
    return createPost("sync", Map.of("noticesAfter", noticesAfter));
  }

  MemberPackage downloadPackage(RecordingClient client) {
    return parsePackage(client.send(createDownload())).parsePayload();
  }

  static SignedPackage parsePackage(Outcome sync) {
    List<SignedPackage> packages =
        Json.MAPPER.convertValue(sync.requireBody(), SyncReply.class).packages();
    assertThat(packages).hasSize(1);
    return packages.getFirst();
  }

  /** Creates an upload that accepts the only recommendation of {@code shown}. */
  Request createUpload(long sequence, MemberPackage shown) {
    assertThat(shown.recommendations()).hasSize(1);
    Recommendation recommendation = shown.recommendations().getFirst();
    var action =
        new Action(
            sequence,
            shown.memberId(),
            shown.packageId(),
            recommendation.recommendationId(),
            recommendation.version(),
            "accept",
            shown.systemTime(),
            null,
            null,
            null);
    return createPost("sync", new SyncRequest(List.of(action), List.of(), "none"));
  }

  /** Returns {@code applied}, or the reason of the verdict on an upload's action. */
  static String parseVerdict(Outcome upload) {
    JsonNode result = upload.requireBody().required("results").required(0);
    return result.path("reason").asText(result.required("outcome").asText());
  }

  private Request createPost(String operation, Object body) {
    return Request.of("POST", "/v1/devices/" + deviceId + "/" + operation, token, body);
  }
}
