package com.cireda.ledger.cli.faults;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** One execution of a workload, on members and devices whose ids start with its {@code id}. */
record Round(String id, Random random, RecordingClient client, List<Runnable> finalChecks) {
  /** Runs {@code check} now, and again after the last fault. */
  void checkNowAndFinally(Runnable check) {
    check.run();
    finalChecks.add(check);
  }

  /** Enrolls a member whom {@code feed} knows by the member id. */
  String enrollMember(String name, Feed feed) {
    String memberId = id + "-" + name;
    client.send(createEnrollment(memberId, memberId, feed)).requireBody();
    return memberId;
  }

  Request createEnrollment(String memberId, String patientId, Feed feed) {
    var identifiers = List.of(new Identifier(feed.sourceId(), patientId));
    var member = new Member(memberId, "Test Member", "1950-01-01", "female", null, identifiers);
    return client.createAdminPost("/v1/members", Map.of("members", List.of(member)));
  }

  /** Enrolls a member whose record {@code egfr} makes metformin-renal critical. */
  String enrollMemberWithAlert(String name, Feed feed) {
    String memberId = enrollMember(name, feed);
    Facts facts = feed.createFacts(memberId);
    client
        .send(feed.createRequest(facts.createOrder(Facts.METFORMIN), facts.createEgfr(1, 24)))
        .requireBody();
    return memberId;
  }

  /** Returns the active facts that are effective now. */
  List<JsonNode> readFacts(String memberId) {
    return client.readList("/v1/members/" + memberId + "/facts", "facts");
  }

  static List<String> listValues(List<JsonNode> objects, String field) {
    return objects.stream().map(object -> object.required(field).asText()).toList();
  }
}
