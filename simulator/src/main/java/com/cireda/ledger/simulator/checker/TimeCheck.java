package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Members;
import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Route;
import com.cireda.ledger.simulator.history.Attempt;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Checks that system time follows real time, and that an answer as of a time never changes. */
record TimeCheck(Findings findings) {
  private record Query(String template, String id, Map<String, String> parameters, long time) {}

  private record Answer(Read read, int hash) {}

  void checkRealTimeOrder(List<Operation> operations) {
    // A resent identity change answers with its original time, so its first attempt counts.
    Map<JsonNode, Long> changeFloors = new HashMap<>();
    operations.stream()
        .filter(operation -> isIdentityChange(operation) && operation.mayHaveCommitted())
        .forEach(operation ->
            changeFloors.merge(
                operation.parseRequest(JsonNode.class), operation.floor(), Math::min));
    for (Operation operation : operations) {
      boolean isRead = operation.getAttempt().method().equals("GET");
      String asOf = operation.route().query().get("asOf");
      if (operation.systemTime() == Micros.MIN) {
        if (operation.isSuccessful()
            && !operation.matches("POST /v1/devices/{id}/news")
            && (!isRead || Read.MODELLED_TEMPLATES.contains(operation.route().template()))) {
          findings.reportViolation(
              Violation.Kind.MALFORMED_REPLY,
              operation + (isRead ? " lacks asOf" : " lacks systemTime"));
        }
      } else if (asOf != null) {
        findings.expectEqual(
            Violation.Kind.AS_OF_CHANGED,
            () -> operation + ": asOf",
            operation.systemTime(),
            Micros.parse(asOf));
      } else {
        long floor =
            isIdentityChange(operation)
                ? changeFloors.getOrDefault(operation.parseRequest(JsonNode.class), Micros.MIN)
                : operation.floor();
        if (operation.systemTime() < floor && !isAnsweredResend(operation, operations)) {
          findings.reportViolation(
              isRead ? Violation.Kind.STALE_READ : Violation.Kind.REAL_TIME_ORDER,
              operation + " started after a reply at " + Micros.format(floor));
        }
      }
    }
  }

  void checkRepeatedReads(List<Read> reads) {
    Map<Query, Answer> answers = new ConcurrentHashMap<>();
    reads.parallelStream()
        .forEach(read -> {
          Route route = read.getRoute();
          Map<String, String> parameters = new HashMap<>(route.query());
          parameters.keySet().removeAll(List.of("asOf", "limit"));
          var answer = new Answer(read, read.loadAnswer().hashCode());
          Answer first =
              answers.putIfAbsent(
                  new Query(route.template(), route.id(), parameters, read.getTime()), answer);
          if (first != null) {
            findings.addCount("repeatedReads", 1);
            if (first.hash != answer.hash) {
              findings.reportViolation(
                  Violation.Kind.AS_OF_CHANGED, read + " differs from " + first.read);
            }
          }
        });
  }

  /**
   * Whether {@code resend} may have got the time of an earlier attempt with its Idempotency-Key.
   * The history has no keys, so that is an equal attempt whose success the client had not yet seen.
   */
  private static boolean isAnsweredResend(Operation resend, List<Operation> operations) {
    Attempt attempt = resend.getAttempt();
    if (attempt.method().equals("GET") || resend.matches(Route.SYNC)) {
      return false;
    }
    return operations.stream()
        .filter(first ->
            first.route().equals(resend.route())
                && first.entry().clockId().equals(resend.entry().clockId()))
        .filter(first -> first.floor() < resend.systemTime())
        .filter(first ->
            first.getAttempt().isOutcomeUnknown()
                || (first.systemTime() == resend.systemTime()
                    && first.getAttempt().endNanos() > attempt.startNanos()))
        .anyMatch(first ->
            Arrays.equals(first.entry().request().read(), resend.entry().request().read()));
  }

  private static boolean isIdentityChange(Operation operation) {
    return operation.matches(Members.MERGE) || operation.matches(Members.SPLIT);
  }
}
