package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A person who was enrolled twice and merged gets the answers and signals of one who was enrolled
 * once, on every route that has or filters by a member id.
 */
@ExtendWith(TestNode.Resolver.class)
class MergedPersonTest {
  private static final int SEED_COUNT = Integer.getInteger("merged.seedCount", 6);
  private static final int STEP_COUNT = 8;
  private static final String DRUG =
      "'type': 'medicationOrder', 'system': 'http://www.nlm.nih.gov/research/umls/rxnorm', 'code': '%s'";
  private static final String RESULT =
      "'type': 'lab', 'system': 'http://loinc.org', 'code': '%s', 'value': %s, 'unit': '%s'";
  private static final String METFORMIN = DRUG.formatted("860975");
  private static final List<String> CONTENTS =
      List.of(
          METFORMIN,
          DRUG.formatted("314076"),
          RESULT.formatted("33914-3", 40, "mL/min/{1.73_m2}"),
          RESULT.formatted("33914-3", 90, "mL/min/{1.73_m2}"),
          RESULT.formatted("2823-3", 6.8, "mmol/L"),
          RESULT.formatted("2823-3", 4.1, "mmol/L"));

  /** The fields that record when, or under which identity, an answer arose. */
  private static final String IGNORED_FIELD =
      "asOf|systemTime|.*At|waitingSince|from|.*[vV]ersion(From|To)?|packageId|mergedFrom|signature|keyId|uuid|reviewId";

  /** They list the enrolments and the merge themselves. */
  private static final Set<String> REQUEST_HISTORY_ROUTES =
      Set.of("/v1/audit", "/v1/events", "/v1/members/{memberId}/edits");

  private final TestNode node;

  MergedPersonTest(TestNode node) {
    this.node = node;
  }

  /** Has two patient ids in each source, which are those of two members if {@code isDuplicated}. */
  private final class Person {
    final String id;
    final boolean isDuplicated;
    final Instant start;
    final Map<String, String> tokensByKind = new TreeMap<>();
    final String tabletToken;
    final Map<String, JsonNode> answers = new TreeMap<>();

    Person(String id, boolean isDuplicated, Instant start) {
      this.id = id;
      this.isDuplicated = isDuplicated;
      this.start = start;
      for (String kind : List.of("clinic", "lab")) {
        tokensByKind.put(kind, node.putSource(id + '-' + kind, kind));
        post(
            "/v1/sources/ID-" + kind + "/observations",
            tokensByKind.get(kind),
            "{'observations': [], 'watermark': '%s'}".formatted(start));
      }
      tabletToken = node.putDevice(id + "-tablet", id + "-nurse");
      for (int side = 0; side < 2; side++) {
        post(
            "/v1/members",
            ADMIN,
            """
            {'members': [{'memberId': '%s', 'name': 'Ann %s', 'birthDate': '1948-03-05', 'sex': 'female',
              'identifiers': [{'sourceId': 'ID-lab', 'patientId': 'p%3$s'}, {'sourceId': 'ID-clinic', 'patientId': 'p%3$s'}]}]}
            """
                .formatted(getMemberId(side), id, side));
      }
    }

    String getMemberId(int side) {
      return isDuplicated && side == 1 ? id + "-merged" : id;
    }

    JsonNode post(String route, String token, String body) {
      return node.post(route.replace("ID", id), token, body.replace("ID", id)).json();
    }

    void sendFact(int side, String recordId, int revision, String content, Duration age) {
      String kind = content.contains("'lab'") ? "lab" : "clinic";
      post(
          "/v1/sources/ID-" + kind + "/observations",
          tokensByKind.get(kind),
          "{'observations': [{'patientId': 'p%s', 'recordId': '%s', 'revision': %s, %s, 'validFrom': '%s'}]}"
              .formatted(side, recordId, revision, content, start.minus(age)));
    }

    void putVisit(int side, int hours) {
      post(
          "/v1/visits",
          ADMIN,
          "{'visits': [{'visitId': 'ID-visit%s', 'clinicianId': 'ID-nurse', 'memberId': '%s', 'start': '%s'}]}"
              .formatted(hours, getMemberId(side), start.plus(Duration.ofHours(hours))));
    }

    void runHistory(Random random) {
      int mergeStep = random.nextInt(STEP_COUNT);
      putVisit(1, 1);
      for (int step = 0; step < STEP_COUNT; step++) {
        int side = random.nextInt(2);
        if (random.nextInt(5) == 0) {
          putVisit(side, 2 + step);
        } else {
          int contentIndex = random.nextInt(CONTENTS.size());
          // A repeated record id makes a correction.
          sendFact(
              side,
              "r" + side + contentIndex / 2,
              step + 1,
              CONTENTS.get(contentIndex),
              Duration.ofDays(2 + step));
        }
        if (step == mergeStep && isDuplicated) {
          post(
              "/v1/identity/merges",
              ADMIN,
              "{'changeId': 'ID', 'fromMemberId': 'ID-merged', 'intoMemberId': 'ID', 'reason': 'duplicate'}");
        }
      }
      sendFact(random.nextInt(2), "metformin", 1, METFORMIN, Duration.ofDays(30));
      runVisit(random.nextInt(2));
    }

    /** A critical result signals the tablet, whose decision a correction then undermines. */
    void runVisit(int side) {
      String syncedAt = syncTablet("{'chart': true}").get("systemTime").asText();
      sendFact(
          side,
          "critical",
          1,
          RESULT.formatted("33914-3", 20, "mL/min/{1.73_m2}"),
          Duration.ofHours(1));
      assertThat(
              post("/v1/devices/ID-tablet/news", tabletToken, "{'after': '%s'}".formatted(syncedAt))
                  .get("news")
                  .asBoolean())
          .as("news for %s", id)
          .isTrue();
      JsonNode payload =
          TestNode.parseJson(syncTablet("{'chart': true}").at("/packages/0/payload").asText());
      answers.put("sync", payload);
      answers.put(
          "cards",
          post(
              "/cds-services/cireda-recommendations",
              ADMIN,
              "{'hook': 'patient-view', 'hookInstance': '%s', 'context': {'userId': 'Practitioner/1', 'patientId': 'ID'}}"
                  .formatted(UUID.randomUUID())));
      JsonNode alert =
          payload
              .get("recommendations")
              .valueStream()
              .filter(item -> item.get("ruleId").asText().equals("metformin-renal"))
              .findAny()
              .orElseThrow();
      answers.put(
          "verdicts",
          syncTablet(
                  "{'actions': [{'sequence': 1, 'memberId': 'ID', 'packageId': %s, 'recommendationId': %s, 'recommendationVersion': %s, 'kind': 'accept', 'occurredAt': '%s'}]}"
                      .formatted(
                          payload.get("packageId"),
                          alert.get("recommendationId"),
                          alert.get("version"),
                          start))
              .get("results"));
      sendFact(
          side,
          "critical",
          2,
          RESULT.formatted("33914-3", 22, "mL/min/{1.73_m2}"),
          Duration.ofHours(1));
      var _ = syncTablet("{}");
      readRoutes(payload.get("packageId").asText(), syncedAt);
    }

    JsonNode syncTablet(String body) {
      return post("/v1/devices/ID-tablet/sync", tabletToken, body);
    }

    void readRoutes(String packageId, String syncedAt) {
      for (OpenApi.Operation operation : node.openApi.operations) {
        String parameters = operation.definition().path("parameters").toString();
        boolean isFiltered = parameters.contains("/memberFilter");
        if (operation.method().equals("GET")
            && (isFiltered || operation.path().contains("{memberId}"))) {
          String uri =
              operation
                      .path()
                      .replace("{memberId}", id)
                      .replace("{packageId}", packageId)
                      .replace("{recommendationId}", id + ":metformin-renal")
                  + (isFiltered
                      ? "?memberId=" + id
                      : parameters.contains("/from") ? "?from=" + syncedAt : "");
          answers.put(operation.path(), node.get(uri, ADMIN).json());
        }
      }
    }

    String formatAnswer(String name) {
      JsonNode answer =
          TestNode.parseJson(
              answers.get(name).toString().replace(id + "-merged", id).replace(id, "ID"));
      normalizeAnswer(answer);
      return answer.toPrettyString();
    }
  }

  static IntStream streamSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void everyAnswerIsThatOfOneEnrolment(int seed) {
    Instant start = Instant.parse(node.getSystemTime());
    var single = new Person("single" + seed, false, start);
    var duplicated = new Person("double" + seed, true, start);

    List.of(single, duplicated)
        .forEach(person -> person.runHistory(new Random(1000L * seed * seed + seed)));

    assertThat(single.answers.keySet()).containsAll(REQUEST_HISTORY_ROUTES);
    for (String name : Sets.difference(single.answers.keySet(), REQUEST_HISTORY_ROUTES)) {
      assertThat(duplicated.formatAnswer(name)).as(name).isEqualTo(single.formatAnswer(name));
    }
  }

  /** Also sorts each list, because a merged member's facts arrive with the merge. */
  private static void normalizeAnswer(JsonNode json) {
    if (json instanceof ObjectNode object) {
      object.remove(
          object
              .propertyStream()
              .map(Map.Entry::getKey)
              .filter(name -> name.matches(IGNORED_FIELD))
              .toList());
      for (String name : List.of("payload", "detail")) {
        if (object.path(name).isTextual()) {
          String text = object.get(name).asText();
          object.set(
              name,
              name.equals("payload")
                  ? TestNode.parseJson(text)
                  : object.textNode(text.replaceAll("ersion \\d+", "")));
        }
      }
    }
    json.forEach(MergedPersonTest::normalizeAnswer);
    if (json instanceof ArrayNode array) {
      List<JsonNode> items =
          array
              .valueStream()
              // Each member had its own recommendations before the merge.
              .filter(item ->
                  !item.has("causes") || item.get("supporting").toString().contains("\"critical\""))
              .sorted(Comparator.comparing(JsonNode::toString))
              .toList();
      array.removeAll().addAll(items);
    }
  }
}
