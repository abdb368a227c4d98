package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.OpenApi.Operation;
import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.server.gateway.json.Texts;
import com.google.common.base.Joiner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Each operation of openapi.yaml reads its listed query parameters, and refuses all others. */
@ExtendWith(TestNode.Resolver.class)
class QueryParameterTest {
  private static final String ID = "query-parameters";
  private static final String TIME = "2020-01-01T00:00:00Z";

  /** Longer than any label. */
  private static final String INVALID_VALUE = "x".repeat(Texts.MAX_LABEL_BYTES + 1);

  /** By the end of a path, what its handler needs before it reads the other parameters. */
  private static final Map<String, Map<String, String>> REQUIRED_QUERIES =
      Map.of(
          "/merged-ids", Map.of("recordId", ID, "revision", "1", "occurredAt", TIME),
          "/identity/preview", Map.of("memberId", ID, "sourceId", ID, "patientId", ID),
          "{memberId}/changes", Map.of("from", TIME),
          "/visits", Map.of("clinicianId", ID));

  private static final Map<String, String> BODIES_BY_PATH =
      Map.of(
          "/v1/reviews/{reviewId}/resolution",
          "{'note': 'a'}",
          "/v1/identity/lookups",
          "{'identifiers': []}",
          "/v1/identity/splits/preview",
          "{'changeId': 'a', 'reason': 'a', 'memberId': 'a', 'intoMemberId': 'b', 'identifiers': [{'sourceId': 'a', 'patientId': 'a'}]}");

  private final TestNode node;
  private final String deviceToken;
  private final String sourceToken;

  QueryParameterTest(TestNode node) {
    this.node = node;
    deviceToken = node.putDevice(ID, ID);
    sourceToken = node.putSource(ID, "home");
  }

  @Test
  void operationRefusesTheParametersOfOtherOperations() {
    var allNames = new TreeSet<>(Set.of("unknown"));
    node.openApi.operations.forEach(
        operation -> allNames.addAll(node.openApi.listQueryNames(operation)));
    for (Operation operation : node.openApi.operations) {
      List<String> listedNames = node.openApi.listQueryNames(operation);
      for (String name : allNames) {
        if (!listedNames.contains(name)) {
          Response reply = callOperation(operation, Map.of(name, ID));
          assertThat(reply.status() + " " + reply.json().path("field").asText())
              .as("%s with %s", operation, name)
              .isEqualTo("400 " + name);
          assertThat(listedNames).allMatch(reply.getText("/detail")::contains);
        }
      }
    }
  }

  /** A handler that ignored a parameter could not notice that its value is invalid. */
  @Test
  void operationReadsEachListedParameter() {
    var assertions = new SoftAssertions();
    for (Operation operation : node.openApi.operations) {
      List<String> listedNames = node.openApi.listQueryNames(operation);
      for (String name : listedNames) {
        var query = new TreeMap<String, String>();
        REQUIRED_QUERIES.forEach((suffix, required) -> {
          if (operation.path().endsWith(suffix)) {
            query.putAll(required);
          }
        });
        // This route's recordId is required, and can be longer than a request line.
        if (!operation.path().matches(".*/(latest-revision|sent-rows)")) {
          query.put(name, INVALID_VALUE);
        }
        Response reply = callOperation(operation, query);
        assertions
            .assertThat(reply.status() + " " + reply.json().path("detail").asText())
            .as("%s with an invalid %s", operation, name)
            .startsWith("400 " + name);
      }
    }
    assertions.assertAll();
  }

  @Test
  void listsKeepOnlyTheItemsOfMemberId() {
    String since = node.getSystemTime();
    for (String memberId : List.of("filter-a", "filter-b")) {
      var patient = new TestPatient(node, memberId);
      node.post(
          "/v1/visits",
          ADMIN,
          "{'visits': [{'visitId': 'second-%s', 'clinicianId': 'filter', 'memberId': '%1$s', 'start': '%s'}]}"
              .formatted(patient.memberId, since));
    }
    // A sync evaluates its members.
    node.post("/v1/devices/filter/sync", node.putDevice("filter", "filter"), "{}");

    Map.of("recommendations", "", "events", "&since=" + since, "visits", "&clinicianId=filter")
        .forEach((list, query) ->
            assertThat(
                    node.get("/v1/" + list + "?memberId=filter-a" + query, ADMIN)
                        .listTexts("/" + list, "memberId"))
                .as(list)
                .containsExactly("filter-a"));
    for (String path : List.of("recommendations?", "events?", "visits?clinicianId=filter&")) {
      node.send("GET", "/v1/" + path + "memberId=", ADMIN, null)
          .assertProblem(400, "invalidRequest");
    }
    Response first = node.get("/v1/visits?memberId=filter-a&limit=1", ADMIN);
    assertThat(List.of(first, node.get(first.getText("/next"), ADMIN)))
        .flatMap(page -> page.listTexts("/visits", "visitId"))
        .containsExactlyInAnyOrder("filter-a", "second-filter-a");
    assertThat(
            node.get("/v1/recommendations?memberId=filter-a&severity=info", ADMIN)
                .json()
                .required("recommendations"))
        .isEmpty();
  }

  private Response callOperation(Operation operation, Map<String, String> query) {
    Set<String> roles = operation.getRoles();
    String token =
        roles.contains("admin") ? ADMIN : roles.contains("device") ? deviceToken : sourceToken;
    return node.sendUnchecked(
        operation.method(),
        operation.path().replaceAll("\\{\\w+}", ID)
            + "?"
            + Joiner.on('&').withKeyValueSeparator('=').join(query),
        token,
        operation.method().equals("GET")
            ? null
            : BODIES_BY_PATH.getOrDefault(operation.path(), "{}").replace('\'', '"'));
  }
}
