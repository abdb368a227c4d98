package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Visit;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** An attempt that the client SDK hedged never undoes a write that was sent after the reply. */
record OverwriteWorkload() implements Workload {
  @Override
  public void runRound(Round round) {
    RecordingClient client = round.client();
    String id = round.id();
    Instant start =
        sendMember(client, id, "First Name").requireSystemTime().plus(Duration.ofHours(1));
    sendMember(client, id, "Second Name");
    for (boolean isCancelled : List.of(false, true)) {
      var visit = new Visit(id, id, id, start, isCancelled);
      send(client, "/v1/visits", Map.of("visits", List.of(visit)));
    }
    var registration = Map.of("deviceId", id, "clinicianId", id);
    var revoked =
        new Device(id, send(client, "/v1/devices", registration).body().path("token").asText());
    send(client, "/v1/credentials/revocations", Map.of("kind", "device", "id", id));
    var renewed =
        new Device(id, send(client, "/v1/devices", registration).body().path("token").asText());

    round.checkNowAndFinally(() -> {
      JsonNode member = client.read("/v1/members/" + id).requireBody();
      assertThat(member.required("name").asText()).as("overwritten name").isEqualTo("Second Name");
      assertThat(member.required("visits")).as("cancelled visit").isEmpty();
      assertThat(
              client.sendConcurrently(List.of(revoked.createDownload(), renewed.createDownload())))
          .as("revoked and renewed tokens")
          .extracting(Outcome::status)
          .containsExactly(401, 200);
    });
  }

  private static Outcome sendMember(RecordingClient client, String memberId, String name) {
    var member = new Member(memberId, name, "1950-01-01", "female", null, List.of());
    return send(client, "/v1/members", Map.of("members", List.of(member)));
  }

  private static Outcome send(RecordingClient client, String path, Object body) {
    Outcome outcome = client.sendHedged(client.createAdminPost(path, body));
    outcome.requireBody();
    return outcome;
  }
}
