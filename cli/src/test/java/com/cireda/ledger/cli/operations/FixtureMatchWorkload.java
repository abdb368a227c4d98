package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.Source;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of {@link FixtureWorkload} in which patients are matched with members. */
record FixtureMatchWorkload(FixtureClient client, FixtureFacts facts) {
  private static final String SOURCE_ID = "referrals";
  private static final String SOURCE_PATH = "/v1/sources/" + SOURCE_ID;

  /** More than the index of strong identifiers lists. */
  private static final int SHARED_NUMBER_COUNT = 50;

  void writeHistory() {
    client.putSource(SOURCE_ID, new Source("clinic", null, "linked", "UTC"));
    client
        .getAdmin()
        .post(
            "/v1/members",
            Map.of(
                "members",
                List.of(
                    createPerson("memberId", "matched", "Ida Brook", "1941-05-06", "401-22-7381"),
                    createPerson("memberId", "probable", "Una Field", "1942-06-07", null),
                    createPerson("memberId", "namesake", "Una Field", "1942-06-07", null),
                    createPerson("memberId", "possible", "Eva Stone", "1943-07-08", null),
                    createPerson("memberId", "distinct", "Ada Marsh", "1944-08-09", null))));
    sendPatients();
    EmbeddedCluster.POLLING.waitUntil(
        "the matcher has graded three patients",
        () -> {
          JsonNode counts = readCounts();
          return counts.path("probableCount").asInt() == 2
              && counts.path("possibleCount").asInt() == 1;
        });
    recordReads();

    distinguishMember("distinct", Map.of("sourceId", SOURCE_ID, "patientId", "distinct"));
    distinguishMember("probable", Map.of("otherMemberId", "namesake"));
    EmbeddedCluster.POLLING.waitUntil(
        "the matcher has regraded a patient",
        () -> readCounts().path("probableCount").asInt() == 1);
    recordReads();
    doubtLinkAndDeath();
  }

  /** The link opens a stored item, and the statement contradicts a stored automatic link. */
  void writeFollowUp() {
    var link = Map.of("memberId", "possible", "sourceId", SOURCE_ID, "patientId", "possible");
    client.recordAnswer(
        "/v1/identity/links",
        null,
        Map.of("links", List.of(link), "confirm", true, "reason", "asked"),
        200,
        "");
    Map<String, Object> changed =
        createPerson("patientId", "matched", "Ida Brook", "1941-05-06", "402-33-8492");
    changed.put("purpose", "update");
    client.recordPostAs(SOURCE_ID, SOURCE_PATH + "/patients", Map.of("patients", List.of(changed)));
  }

  void readFollowUp() {
    client.recordRead("/v1/members/possible/facts");
    client.recordAnswer(SOURCE_PATH + "/quarantine", null, null, 200, "/items/0/quarantineId");
  }

  private void sendPatients() {
    Map<String, Object> matched =
        createPerson("patientId", "matched", "Ida Brook", "1941-05-06", "401-22-7381");
    matched.put("middleName", "Rose");
    List<Map<String, Object>> patients =
        List.of(
            matched,
            createPerson("patientId", "probable", "Una Field", "1942-06-07", null),
            createPerson("patientId", "possible", "Eva Stone", "1943-07-09", null),
            createPerson("patientId", "distinct", "Ada Marsh", "1944-08-09", null));
    client.postAs(SOURCE_ID, SOURCE_PATH + "/patients", Map.of("patients", patients));
    client.sendFacts(
        SOURCE_ID,
        Stream.of("matched", "probable", "possible", "distinct")
            .map(facts::createMetforminOrder)
            .toArray(Observation[]::new));
    var latentItem =
        Map.of(
            "quarantineId", "latent",
            "file", "a.hl7",
            "line", 1,
            "cause", "no date",
            "format", "hl7v2",
            "content", "MSH|",
            "patientIds", List.of("possible"),
            "latent", true);
    client.postAs(
        SOURCE_ID,
        SOURCE_PATH + "/observations",
        Map.of("observations", List.of(), "quarantine", List.of(latentItem)));
    client.postAs(
        SOURCE_ID,
        SOURCE_PATH + "/patients",
        Map.of(
            "patients",
            IntStream.range(0, SHARED_NUMBER_COUNT)
                .mapToObj(index ->
                    Map.of(
                        "patientId",
                        "shared-" + index,
                        "socialSecurityNumber",
                        "403-44-9513",
                        "multipleBirth",
                        true))
                .toList()));
  }

  /** Also links a patient to a merged member. */
  private void doubtLinkAndDeath() {
    client.putSource("registry", new Source("clinic", null, "linked", "UTC"));
    editMember(createPerson("memberId", "doubted", "Søs Holm", "1945-09-10", "404-55-1624"));
    Map<String, Object> patient =
        createPerson("patientId", "doubted", "Søs Holm", "1945-09-10", "404-55-1624");
    var alias = Map.of("name", "Kim Lund", "socialSecurityNumber", "405-66-2735");
    var unlinked = Map.of("patientId", "renamed", "name", "Kim Berg", "aliases", List.of(alias));
    client.postAs(
        "registry",
        "/v1/sources/registry/patients",
        Map.of("patients", List.of(patient, unlinked)));
    client.sendFacts("registry", facts.createMetforminOrder("doubted"));
    editMember(Map.of("memberId", "doubted", "removeNumbers", List.of("socialSecurityNumber")));
    editMember(Map.of("memberId", "doubted", "deceasedAt", "1980-01-01"));
    Instant doubtedAt = client.readSystemTime();
    editMember(Map.of("memberId", "doubted", "alive", true));

    editMember(createPerson("memberId", "absorbed", "Søs Holm", "1945-09-10", null));
    client.getAdmin().mergeMembers(new Merge("merge-absorbed", "absorbed", "doubted", "same"));
    var link = Map.of("memberId", "absorbed", "sourceId", "registry", "patientId", "absorbed");
    client.sendFacts("registry", facts.createMetforminOrder("absorbed"));
    client
        .getAdmin()
        .post("/v1/identity/links", Map.of("links", List.of(link), "reason", "a crosswalk"));
    for (Instant asOf : List.of(doubtedAt, client.readSystemTime())) {
      Stream.of(
              "/v1/members/doubted?",
              "/v1/members/doubted/recommendations?",
              "/v1/members?name=Sos&",
              "/v1/sources/registry/quarantine?")
          .forEach(path -> client.recordRead(path + "asOf=" + asOf));
    }
  }

  private void editMember(Map<String, Object> member) {
    client.getAdmin().post("/v1/members", Map.of("members", List.of(member)));
  }

  private void distinguishMember(String memberId, Map<String, String> other) {
    var request = new HashMap<>(other);
    request.putAll(Map.of("memberId", memberId, "reason", "two people"));
    client.getAdmin().post("/v1/identity/distinctions", request);
  }

  private JsonNode readCounts() {
    return client
        .getAdmin()
        .get("/v1/identity/counts")
        .required("sources")
        .valueStream()
        .filter(counts -> counts.path("sourceId").asText().equals(SOURCE_ID))
        .findFirst()
        .orElseThrow();
  }

  private void recordReads() {
    Instant asOf = client.readSystemTime();
    Stream.of(
            "/v1/identity/counts?",
            "/v1/identity/candidates?sourceId=" + SOURCE_ID + "&",
            "/v1/identity/candidates?memberId=probable&",
            "/v1/members?name=Field&",
            "/v1/members/matched/edits?",
            "/v1/members/matched/facts?",
            "/v1/members/probable/recommendations?",
            "/v1/members/distinct/recommendations?",
            SOURCE_PATH + "/unlinked-patients?")
        .forEach(path -> client.recordRead(path + "asOf=" + asOf));
  }

  private static Map<String, Object> createPerson(
      String idField, String id, String name, String birthDate, String socialSecurityNumber) {
    var person =
        new HashMap<String, Object>(
            Map.of(idField, id, "name", name, "birthDate", birthDate, "sex", "female"));
    if (socialSecurityNumber != null) {
      person.put("socialSecurityNumber", socialSecurityNumber);
    }
    return person;
  }
}
