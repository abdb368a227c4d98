package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.api.Source;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of {@link FixtureWorkload} in which one source's records, patient statements and
 * identity events are ordered by stored state.
 */
final class FixtureSourceWorkload {
  private static final String SOURCE_ID = "hospital";
  private static final String SOURCE_PATH = "/v1/sources/" + SOURCE_ID;
  private static final List<String> PATIENT_IDS =
      List.of("ordered", "rezoned", "kept", "retired", "linked", "overruled", "redundant");

  private final FixtureClient client;
  private final FixtureFacts facts;
  private final Instant start;

  FixtureSourceWorkload(FixtureClient client, FixtureFacts facts) {
    this.client = client;
    this.facts = facts;
    start = facts.start();
  }

  void writeHistory() {
    client.putSource(SOURCE_ID, Source.of("clinic"));
    setTimeZone("America/Denver");
    PATIENT_IDS.forEach(patientId -> sendStatement(patientId, Map.of()));
    sendInstances();
    sendVersions();
    sendUnsavedRows();
    sendIdentityEvents();
    reportDeaths();
    reportListenerSessions();
    Instant beforeZoneChange = client.readSystemTime();
    changeTimeZone();
    recordReads(beforeZoneChange);
    recordReads(client.readSystemTime());
  }

  /** Sends an outdated version, statement and identity event, and a later local version. */
  void writeFollowUp() {
    client.recordFacts(
        SOURCE_ID, createVersion("counted", 5, 1, "own").build(), createLocalVersion(2));
    client.recordPostAs(
        SOURCE_ID,
        SOURCE_PATH + "/patients",
        createStatements(createStatement("rezoned", Map.of("name", "Jo Old", "version", 1))));
    client.recordPostAs(
        SOURCE_ID, SOURCE_PATH + "/identity-events", createEvent("link", "linked", 3));
  }

  void readFollowUp() {
    Stream.of("ordered/facts?history=true", "rezoned/facts?history=true", "rezoned", "linked")
        .forEach(resource -> client.recordRead("/v1/members/" + resource));
  }

  private void setTimeZone(String timeZone) {
    client.sendAsAdmin(
        "PUT",
        SOURCE_PATH,
        Map.of(
            "kind",
            "clinic",
            "mayEnroll",
            true,
            "timeZone",
            timeZone,
            "completeExports",
            true,
            "unterminatedFiles",
            true,
            "acknowledgedMllp",
            true));
  }

  /** One session ends, and the other holds the watermark until it times out. */
  private void reportListenerSessions() {
    String path = SOURCE_PATH + "/listener-sessions";
    client.sendBatch(SOURCE_ID, ObservationBatch.of(List.of(), start));
    for (String sessionId : List.of("ended", "silent")) {
      client.postAs(SOURCE_ID, path, Map.of("sessionId", sessionId, "drainedThrough", start));
    }
    client.postAs(SOURCE_ID, path, Map.of("sessionId", "ended", "ended", true));
    client.sendBatch(SOURCE_ID, ObservationBatch.of(List.of(), start.plusSeconds(1)));
    client.getAdmin().advanceClock(Duration.ofMinutes(6));
    client.sendBatch(SOURCE_ID, ObservationBatch.of(List.of(), start.plusSeconds(2)));
  }

  /** Two results share a number, and a correction names the second. */
  private void sendInstances() {
    List<String> roles = List.of("original", "original", "correction");
    for (int index = 0; index < roles.size(); index++) {
      int number = Math.min(index, 1);
      String time = start.minus(Duration.ofDays(30 - 10L * number)).toString();
      var instance =
          new Observation.Instance(
              roles.get(index), "filler-" + number, "eGFR", time, null, "reused", 1);
      client.sendFacts(
          SOURCE_ID,
          facts
              .createEgfrBuilder("ordered", "reused#1", index + 1, 70 + index)
              .validFrom(time)
              .instance(instance)
              .build());
    }
  }

  private void sendVersions() {
    client.sendFacts(SOURCE_ID, createVersion("counted", 20, 2, "own").build());
    client.sendFacts(SOURCE_ID, createVersion("counted", 10, 3, "own").build());
    client.sendFacts(SOURCE_ID, createVersion("changed", 10, 1, "message").build());
    client.sendFacts(
        SOURCE_ID,
        createVersion("changed", 20, 2, "message")
            .instance(Observation.Instance.of("update", "", ""))
            .inherits("start")
            .build());
    client.sendFacts(
        SOURCE_ID,
        facts
            .createEgfrBuilder("ordered", "ended", 1, 75)
            .order(new Observation.Order(1, 100, 1L, true, null, null))
            .build());
    client.sendFacts(
        SOURCE_ID,
        Observation.builder("ordered", "ended", 2)
            .status("retracted")
            .validTo(start.plus(Duration.ofDays(1)).toString())
            .order(new Observation.Order(1, 100, 2L, true, null, null))
            .instance(Observation.Instance.of("update", "", ""))
            .inherits("content")
            .build());
  }

  private Observation.Builder createVersion(
      String recordId, long revision, long counter, String clockZone) {
    String sentAt = start.minusSeconds(100 - counter).toString();
    return facts
        .createEgfrBuilder("ordered", recordId, revision, 60 + counter)
        .order(new Observation.Order(1, 100, counter, null, sentAt, sentAt))
        .clock(new Observation.Clock(revision / 4, clockZone, null, null, null));
  }

  /** Opens a dispute, quarantines a tied row and an item, and exceeds the code report's limit. */
  private void sendUnsavedRows() {
    for (String patientId : List.of("ordered", "rezoned")) {
      client.sendFacts(SOURCE_ID, facts.createEgfrBuilder(patientId, "disputed", 1, 80).build());
    }
    client.sendFacts(
        SOURCE_ID,
        facts
            .createEgfrBuilder("ordered", "stranger", 1, 80)
            .tie(new Observation.Tie(1, 100, "arrival"))
            .patient(new Observation.Patient("Max Other", "2001-09-09", "male"))
            .build());
    var item =
        new QuarantineItem(
            "cut", "a.json", 1, "truncated", "fhir", "{", List.of("kept"), null, true, "A", null);
    client.sendBatch(SOURCE_ID, new ObservationBatch(List.of(), null, List.of(item), null));
    client.sendFacts(
        SOURCE_ID,
        IntStream.rangeClosed(0, 2000)
            .mapToObj(index ->
                Observation.builder("unlinked", "local-" + index, 1)
                    .type("medicationStatement")
                    .code("urn:local", Integer.toString(index))
                    .validFrom(start.toString())
                    .build())
            .toArray(Observation[]::new));
  }

  private void sendIdentityEvents() {
    Stream.of(
            createEvent("merge", "retired", 4),
            createEvent("link", "linked", 3),
            createEvent("unlink", "linked", 2))
        .forEach(event -> client.postAs(SOURCE_ID, SOURCE_PATH + "/identity-events", event));
    // Without demographics, the target starts from those of an existing member.
    client
        .getAdmin()
        .post(
            "/v1/identity/splits",
            Map.of(
                "changeId", "split-3",
                "memberId", "kept",
                "identifiers", List.of(Map.of("sourceId", SOURCE_ID, "patientId", "retired")),
                "intoMemberId", "separated",
                "reason", "two people"));
  }

  private Map<String, Object> createEvent(String kind, String otherPatientId, int ageDays) {
    return Map.of(
        "kind",
        kind,
        "patientId",
        "kept",
        "otherPatientId",
        otherPatientId,
        "occurredAt",
        start.minus(Duration.ofDays(ageDays)).toString(),
        "eventId",
        kind,
        "localTime",
        true);
  }

  private void reportDeaths() {
    Map<String, Object> death = Map.of("vitalStatus", "deceased", "deceasedAt", "2026-03-05");
    client
        .getAdmin()
        .post(
            "/v1/members",
            Map.of(
                "members", List.of(Map.of("memberId", "redundant", "deceasedAt", "2026-03-04"))));
    sendStatement("redundant", death);
    sendStatement("overruled", death);
    client
        .getAdmin()
        .post(
            "/v1/members",
            Map.of("members", List.of(Map.of("memberId", "overruled", "alive", true))));
    sendStatement("retired", death);
    client
        .getAdmin()
        .post(
            "/v1/members",
            Map.of(
                "members", List.of(Map.of("memberId", "separated", "deceasedAt", "2026-03-05"))));
    sendStatement("ordered", death);
    sendStatement("ordered", Map.of("vitalStatus", "alive"));
  }

  /** Also sends a statement from the future, and ones that do not link under their first id. */
  private void changeTimeZone() {
    client.sendFacts(SOURCE_ID, createLocalVersion(0));
    Map<String, Object> localStatement =
        Map.of("name", "Jo New", "statedAt", start.toString(), "localTime", true, "version", 2);
    sendStatement("rezoned", localStatement);
    sendStatement(
        "ordered",
        Map.of("statedAt", client.readSystemTime().plus(Duration.ofHours(20)).toString()));
    setTimeZone("America/Los_Angeles");
    client.sendFacts(SOURCE_ID, createLocalVersion(1));
    sendStatement("rezoned", localStatement);
    client.postAs(
        SOURCE_ID,
        SOURCE_PATH + "/patients",
        createStatements(
            Map.of("patientId", "undated", "authority", "A", "name", "Jo Doe"),
            Map.of("patientId", "ordered", "name", "Max Other", "birthDate", "2001-09-09"),
            Map.of("patientId", "kept", "authority", "B", "name", "Al Third", "sex", "male")));
  }

  private Observation createLocalVersion(int versionIndex) {
    long second = start.plus(Duration.ofHours(2L * versionIndex)).getEpochSecond();
    return facts
        .createEgfrBuilder("rezoned", "local", 4 * second, 70 + versionIndex)
        .clock(new Observation.Clock(second, "source", null, null, null))
        .build();
  }

  private void sendStatement(String patientId, Map<String, Object> fields) {
    client.postAs(
        SOURCE_ID, SOURCE_PATH + "/patients", createStatements(createStatement(patientId, fields)));
  }

  private static Map<String, Object> createStatement(String patientId, Map<String, Object> fields) {
    var statement =
        new HashMap<String, Object>(
            Map.of(
                "patientId", patientId,
                "authority", "A",
                "purpose", "update",
                "name", "Jo Doe",
                "birthDate", "1951-02-03",
                "sex", "female"));
    statement.putAll(fields);
    return statement;
  }

  private static Map<String, Object> createStatements(Map<?, ?>... statements) {
    return Map.of("patients", List.of(statements), "enroll", true);
  }

  private void recordReads(Instant asOf) {
    for (String memberId : PATIENT_IDS) {
      Stream.of("?", "/facts?history=true&", "/recommendations?", "/versions?")
          .forEach(path -> client.recordRead("/v1/members/" + memberId + path + "asOf=" + asOf));
    }
    Stream.of(
            "?",
            "/quarantine?",
            "/quarantined-facts?",
            "/archived-messages?",
            "/unlinked-patients?",
            "/code-map?")
        .forEach(path -> client.recordRead(SOURCE_PATH + path + "asOf=" + asOf));
    Stream.of("/v1/members?", "/v1/terminology?", "/v1/identity/changes/split-3/trace?")
        .forEach(path -> client.recordRead(path + "asOf=" + asOf));
  }
}
