package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each answered access has its audit record by then, and no record lacks an attempt. */
final class AuditWorkload implements Workload {
  private final Feed lab;
  private final List<Access> accesses = new ArrayList<>();

  /** {@code key} is the actor, operation and member of the expected record. */
  private record Access(String key, int attemptCount, Instant answeredBefore) {}

  AuditWorkload(Feed lab) {
    this.lab = lab;
  }

  @Override
  public void runRound(Round round) {
    RecordingClient client = round.client();
    String memberId = round.enrollMember("m", lab);
    var user = Map.of("userId", round.id(), "role", "auditor");
    String token =
        client
            .send(client.createAdminPost("/v1/users", user))
            .requireBody()
            .required("token")
            .asText();
    String memberPath = "/v1/members/" + memberId;
    String actor = "user:" + round.id();
    recordAccess(client, Request.get(memberPath + "/facts", token), actor, "readFacts", memberId);
    Instant asOf = Outcome.parseTime(client.read(memberPath).requireBody(), "asOf");
    Request earlierActions = Request.get(memberPath + "/actions?asOf=" + asOf, token);
    recordAccess(client, earlierActions, actor, "readActions", memberId);
    Request access = Device.register(client, round.id()).createAccessRequest(memberId);
    recordAccess(client, access, "device:" + round.id(), "unscheduledAccess", memberId);
  }

  @Override
  public void finish(RecordingClient client) {
    Map<String, List<Instant>> timesByKey = new HashMap<>();
    for (JsonNode record : client.readList("/v1/audit?limit=10000", "records")) {
      String key =
          String.join(
              " ",
              record.path("actor").asText(),
              record.path("operation").asText(),
              record.path("memberId").asText());
      timesByKey
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(Outcome.parseTime(record, "systemTime"));
    }
    for (Access access : accesses) {
      assertThat(timesByKey.getOrDefault(access.key(), List.of()))
          .as("audit records of %s", access)
          .hasSizeBetween(1, access.attemptCount())
          .first()
          .matches(time -> !time.isAfter(access.answeredBefore()));
    }
    client.assertAnswersUnchanged();
  }

  private void recordAccess(
      RecordingClient client, Request request, String actor, String operation, String memberId) {
    int previousCount = client.getExchanges().size();
    client.send(request).requireBody();
    int attemptCount = client.getExchanges().size() - previousCount;
    Instant now = Outcome.parseTime(client.read(lab.getPath()).requireBody(), "asOf");
    accesses.add(new Access(String.join(" ", actor, operation, memberId), attemptCount, now));
  }
}
