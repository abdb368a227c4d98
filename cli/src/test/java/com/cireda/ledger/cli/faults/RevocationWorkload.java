package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** From its acknowledgement on, a revocation holds on every node, also after a new registration. */
record RevocationWorkload(Feed lab) implements Workload {
  @Override
  public void runRound(Round round) {
    String memberId = round.enrollMemberWithAlert("m", lab);
    revokeDevice(round, memberId);
    var user = Map.of("userId", round.id(), "role", "auditor");
    RecordingClient client = round.client();
    JsonNode registration = client.send(client.createAdminPost("/v1/users", user)).requireBody();
    String token = registration.required("token").asText();
    revokeDuringRequest(round, "user", Request.get("/v1/members/" + memberId, token), "asOf");
    // Every read of every other workload grows with the number of sources.
    if (round.random().nextInt(10) == 0) {
      Feed feed = Feed.register(client, round.id(), "lab");
      Request batch = feed.createRequest(feed.createFacts("p").createEgfr(1, 90));
      revokeDuringRequest(round, "source", batch, "systemTime");
    }
  }

  private static void revokeDevice(Round round, String memberId) {
    RecordingClient client = round.client();
    Device device = Device.registerWithAccess(client, round.id(), memberId);
    MemberPackage shown = device.downloadPackage(client);
    client.send(device.createUpload(1, shown)).requireBody();

    List<Outcome> outcomes =
        revokeDuringRequest(round, "device", device.createUpload(2, shown), "systemTime");

    Outcome upload = outcomes.getFirst();
    int actionCount = client.readList("/v1/members/" + memberId + "/actions", "actions").size();
    if (upload.status() == 200 || !upload.hasUnknownAttempt()) {
      assertThat(actionCount).as("saved actions").isEqualTo(upload.status() == 200 ? 2 : 1);
    }
    Device renewed = Device.register(client, device.deviceId());
    assertRefusedByEveryNode(client, device.createDownload());
    // An attempt without a reply may still arrive, and would then end the new token too.
    if (!outcomes.getLast().hasUnknownAttempt()) {
      JsonNode reply = client.send(renewed.createDownload()).requireBody();
      assertThat(reply.required("acknowledgedThrough").asInt()).isEqualTo(actionCount);
    }
  }

  /** Returns the outcomes of {@code request} and of the concurrent revocation of its token. */
  private static List<Outcome> revokeDuringRequest(
      Round round, String kind, Request request, String timeField) {
    RecordingClient client = round.client();
    Request revocation =
        client.createAdminPost(
            "/v1/credentials/revocations", Map.of("kind", kind, "id", round.id()));
    List<Outcome> outcomes = client.sendConcurrently(List.of(request, revocation));
    Instant revocationTime = outcomes.getLast().requireSystemTime();
    if (outcomes.getFirst().status() != 401) {
      assertThat(Outcome.parseTime(outcomes.getFirst().requireBody(), timeField))
          .as("system time of a request with a revoked %s token", kind)
          .isBefore(revocationTime);
    }
    round.checkNowAndFinally(() -> assertRefusedByEveryNode(client, request));
    return outcomes;
  }

  private static void assertRefusedByEveryNode(RecordingClient client, Request request) {
    assertThat(client.sendToEveryNode(request))
        .as("%s with a revoked token", request)
        .extracting(Outcome::status)
        .containsOnly(401);
  }
}
