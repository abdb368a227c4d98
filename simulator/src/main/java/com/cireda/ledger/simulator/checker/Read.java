package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Route;
import com.cireda.ledger.simulator.history.History;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A successful read with an {@code asOf}, and all its pages. */
record Read(List<Operation> pages) {
  static final String FACTS = "GET /v1/members/{id}/facts";
  static final String RECOMMENDATIONS = "GET /v1/members/{id}/recommendations";
  static final String ACTIONS = "GET /v1/members/{id}/actions";
  static final String SOURCES = "GET /v1/sources";
  static final String TRACE = "GET /v1/identity/changes/{id}/trace";
  static final Set<String> MODELLED_TEMPLATES =
      Set.of(FACTS, RECOMMENDATIONS, ACTIONS, SOURCES, TRACE);

  /** Joins pages through {@code next}, and drops the reads whose last page was not fetched. */
  static List<Read> collectAll(List<Operation> operations) {
    List<Operation> pages =
        operations.stream()
            .filter(operation ->
                operation.getAttempt().method().equals("GET")
                    && operation.systemTime() != Micros.MIN)
            .toList();
    Map<String, Operation> pagesByTarget = new HashMap<>();
    pages.forEach(
        page -> pagesByTarget.put(page.getAttempt().node() + page.getAttempt().path(), page));
    Map<History.Entry, String> nextPaths = new ConcurrentHashMap<>();
    pages.parallelStream()
        .forEach(page ->
            nextPaths.computeIfAbsent(
                page.entry(), entry -> Json.findText(entry.reply().read(), "next")));
    Set<String> laterPaths = new HashSet<>(nextPaths.values());
    List<Read> reads = new ArrayList<>();
    for (Operation first : pages) {
      List<Operation> chain = new ArrayList<>();
      Operation page = laterPaths.contains(first.getAttempt().path()) ? null : first;
      while (page != null && chain.size() <= nextPaths.size()) {
        chain.add(page);
        String nextPath = nextPaths.get(page.entry());
        if (nextPath == null) {
          reads.add(new Read(chain));
        }
        page = nextPath == null ? null : pagesByTarget.get(page.getAttempt().node() + nextPath);
      }
    }
    return reads;
  }

  Route getRoute() {
    return pages.getFirst().route();
  }

  long getTime() {
    return pages.getFirst().systemTime();
  }

  /** Returns the first page, with the lists of the later pages appended to its own. */
  JsonNode loadAnswer() {
    ObjectNode answer = pages.getFirst().parseReply(ObjectNode.class);
    for (Operation page : pages.subList(1, pages.size())) {
      for (var property : page.parseReply(ObjectNode.class).properties()) {
        if (property.getValue() instanceof ArrayNode items) {
          answer.withArrayProperty(property.getKey()).addAll(items);
        }
      }
    }
    answer.remove("next");
    return answer;
  }

  @Override
  public String toString() {
    return pages.getFirst().toString();
  }
}
