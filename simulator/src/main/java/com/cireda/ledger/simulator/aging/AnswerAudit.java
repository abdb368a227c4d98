package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** Checks that acknowledged verdicts and as-of answers stay the same for years. Thread-safe. */
final class AnswerAudit {
  private static final int CONCURRENCY = 8;

  private record Query(String path, String field) {}

  private final AdminClient admin;

  /** By member id, the sum of the hashes of its acknowledged verdicts. */
  private final Map<String, Long> verdictSums = new ConcurrentHashMap<>();

  private final Map<Query, Integer> answerHashes = new ConcurrentHashMap<>();
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  AnswerAudit(AdminClient admin) {
    this.admin = admin;
  }

  void recordVerdict(String memberId, String deviceId, SyncReply.Result result) {
    verdictSums.merge(
        memberId,
        hashVerdict(deviceId, result.sequence(), result.outcome(), result.systemTime()),
        Long::sum);
    counts.merge(result.outcome() + "Count", 1L, Long::sum);
  }

  /** Reads the lists of {@code memberId} as of {@code asOf}, which later checks repeat. */
  void recordAnswers(String memberId, Instant asOf) {
    for (String field : List.of("facts", "recommendations", "actions", "packages")) {
      var query = new Query("/v1/members/%s/%s?asOf=%s".formatted(memberId, field, asOf), field);
      answerHashes.put(query, hashAnswer(query));
    }
  }

  void checkAnswers() throws IOException, InterruptedException {
    TaskGroup.runForEach(
        answerHashes.entrySet(),
        CONCURRENCY,
        recorded -> {
          counts.merge("repeatedAnswerCount", 1L, Long::sum);
          if (hashAnswer(recorded.getKey()) != recorded.getValue()) {
            violations.add("the answer of " + recorded.getKey().path() + " changed");
          }
        });
  }

  void checkVerdicts() throws IOException, InterruptedException {
    TaskGroup.runForEach(
        verdictSums.entrySet(),
        CONCURRENCY,
        expected -> {
          List<JsonNode> actions =
              admin.getAllPages(
                  "/v1/members/" + expected.getKey() + "/actions?limit=10000", "actions");
          counts.merge("auditedActionCount", (long) actions.size(), Long::sum);
          long sum =
              actions.stream()
                  .mapToLong(action ->
                      hashVerdict(
                          action.required("deviceId").asText(),
                          action.required("sequence").asLong(),
                          action.required("outcome").asText(),
                          Instant.parse(action.required("systemTime").asText())))
                  .sum();
          if (sum != expected.getValue()) {
            violations.add(
                "the actions of member "
                    + expected.getKey()
                    + " differ from its acknowledged verdicts");
          }
        });
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  List<String> listViolations() {
    return List.copyOf(violations);
  }

  private int hashAnswer(Query query) {
    return admin.getAllPages(query.path(), query.field()).toString().hashCode();
  }

  private static long hashVerdict(
      String deviceId, long sequence, String outcome, Instant systemTime) {
    return UUID.nameUUIDFromBytes(
            "%s %d %s %s"
                .formatted(deviceId, sequence, outcome, systemTime)
                .getBytes(StandardCharsets.UTF_8))
        .getLeastSignificantBits();
  }
}
