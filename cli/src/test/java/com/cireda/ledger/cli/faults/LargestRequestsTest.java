package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.cli.faults.RouteCases.RouteCase;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Sends the largest request of each operation of openapi.yaml from many callers at once, to a node
 * with a 1 GiB heap, while another tablet syncs. AccessControlTest has the roles and ended tokens.
 */
@Order(SharedCluster.BEFORE_START)
class LargestRequestsTest {
  private static final int CALLER_COUNT = Integer.getInteger("routes.callerCount", 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private record Operation(String method, String path, boolean hasLimit) {}

  private final Map<String, Operation> operationsById = new HashMap<>();
  private final SoftAssertions assertions = new SoftAssertions();
  private final AtomicLong maxSyncNanos = new AtomicLong();
  private Transport transport;
  private RecordingClient client;

  LargestRequestsTest() throws IOException {
    JsonNode document =
        new YAMLMapper().readTree(new File("../server/src/main/resources/openapi.yaml"));
    for (var path : document.required("paths").properties()) {
      path.getValue()
          .forEachEntry((method, definition) -> {
            if (definition.has("operationId")) {
              operationsById.put(
                  definition.get("operationId").asText(),
                  new Operation(
                      method.toUpperCase(Locale.ROOT),
                      path.getKey(),
                      definition.path("parameters").toString().contains("parameters/limit")));
            }
          });
    }
  }

  @Test
  void everyOperationHasACase() {
    assertThat(new RouteCases().listCases())
        .map(RouteCase::getOperationId)
        .containsExactlyInAnyOrderElementsOf(operationsById.keySet());
  }

  @Test
  @Tag("slow")
  @EnabledIfSystemProperty(named = "routes.callerCount", matches = ".+")
  void noOperationStopsTheNodeOrAnotherTablet() throws Exception {
    try (var cluster = new TemporaryCluster(JavaProcesses::createBuilder);
        var processes =
            new ClusterProcesses(LopsidedInputTest::createProcess, cluster.getDirectory())) {
      processes.createCluster(
          List.of(
              "--nodes=1",
              "--partitions=4",
              "--clock=simulated",
              "--base-port=" + processes.reserveBasePort(),
              "--heap-mib=1024",
              "--memory-budget-mib=512"));
      ClusterFile file = ClusterFile.read(cluster.getDirectory());
      try (var opened = new Transport(file.toTransportOptions().withTimeouts(TIMEOUT, TIMEOUT))) {
        transport = opened;
        client = new RecordingClient(transport, file, new Random(1));
        runCases(() -> assertThat(processes.findProcesses()).as("the running nodes").hasSize(1));
      }
      assertions.assertAll();
      cluster.deleteOnClose();
    }
  }

  private void runCases(ThrowingCallable nodeCheck) throws Exception {
    var cases = new RouteCases();
    cases.createCallers(client, CALLER_COUNT);
    LopsidedFeed.Tablet other = new LopsidedFeed(client, "other", "clinic").createTablet("a");
    var isRunning = new AtomicBoolean(true);
    try (var tasks = new TaskGroup()) {
      tasks.startTask(() -> {
        while (isRunning.get()) {
          long startNanos = System.nanoTime();
          assertThat(other.uploadActions(1, "")).isEqualTo("applied");
          maxSyncNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
          Thread.sleep(50);
        }
      });
      for (RouteCase routeCase : cases.listCases()) {
        runCase(cases, routeCase);
        assertThatCode(nodeCheck).as(routeCase.getOperationId()).doesNotThrowAnyException();
      }
      isRunning.set(false);
      tasks.awaitAll();
    }
  }

  private void runCase(RouteCases cases, RouteCase routeCase) {
    String id = routeCase.getOperationId();
    Operation operation = operationsById.get(id);
    List<Request> requests =
        IntStream.range(0, CALLER_COUNT)
            .mapToObj(caller ->
                cases.createRequest(
                    routeCase, caller, operation.method(), operation.path(), operation.hasLimit()))
            .toList();
    checkBodyLimit(id, requests.getFirst());
    String since = client.read("/v1/sources/s0").requireBody().required("asOf").asText();
    long startNanos = System.nanoTime();
    List<Attempt> attempts =
        requests.stream().map(this::sendOnce).toList().stream()
            .map(CompletableFuture::join)
            .toList();
    System.out.printf(
        "%s: statuses %s, replies of up to %d bytes, in %d ms; the slowest other sync in %d ms%n",
        id,
        attempts.stream().map(LargestRequestsTest::getStatus).sorted().toList(),
        attempts.stream()
            .mapToInt(attempt -> attempt.reply() == null ? 0 : attempt.reply().decodeBody().length)
            .max()
            .orElseThrow(),
        (System.nanoTime() - startNanos) / 1_000_000,
        maxSyncNanos.getAndSet(0) / 1_000_000);
    for (Attempt attempt : attempts) {
      assertions
          .assertThat(getStatus(attempt))
          .as("%s: %s", id, describeOutcome(attempt))
          .isIn(routeCase.getExpectedStatus(), 202, 429, 503, 504);
    }
    // Later cases read what each caller writes, and a refusal must not be the only answer.
    for (Attempt initial : attempts) {
      Attempt answered =
          new Polling(Duration.ofMillis(200), TIMEOUT)
              .waitForValue(
                  id + " is answered",
                  () -> getFinalAttempt(initial),
                  attempt -> !needsResend(attempt));
      assertions
          .assertThat(getStatus(answered))
          .as("%s: %s", id, describeOutcome(answered))
          .isEqualTo(routeCase.getExpectedStatus());
    }
    if (routeCase.isAudited()) {
      // Of identical writes, only the first changes anything.
      assertions
          .assertThat(IntStream.range(0, CALLER_COUNT).mapToObj(routeCase::formatActor))
          .as("the audit records of %s", id)
          .anyMatch(actor -> hasRecordAfter(actor, since));
    }
  }

  private boolean hasRecordAfter(String actor, String since) {
    return client
        .read("/v1/audit?actor=%s&since=%s".formatted(actor, since))
        .requireBody()
        .required("records")
        .findValuesAsText("systemTime")
        .stream()
        .anyMatch(time -> !time.equals(since));
  }

  /** Shows that the case has the route's largest body. */
  private void checkBodyLimit(String id, Request largest) {
    if (largest.body().length > 0) {
      byte[] body = Arrays.copyOf(largest.body(), largest.body().length + 1);
      Attempt attempt =
          sendOnce(Request.of(largest.method(), largest.path(), largest.token(), body)).join();
      assertions.assertThat(getStatus(attempt)).as("%s with one more byte", id).isEqualTo(413);
    }
  }

  private Attempt getFinalAttempt(Attempt attempt) {
    return needsResend(attempt) ? sendOnce(attempt.request()).join() : attempt;
  }

  private CompletableFuture<Attempt> sendOnce(Request request) {
    return transport.sendOnce(request, client.getNodes().getFirst().url());
  }

  private static boolean needsResend(Attempt attempt) {
    return List.of(202, 429, 503, 504).contains(getStatus(attempt));
  }

  private static int getStatus(Attempt attempt) {
    return attempt.reply() == null ? Outcome.NO_REPLY : attempt.reply().status();
  }

  private static String describeOutcome(Attempt attempt) {
    return attempt.reply() == null
        ? String.valueOf(attempt.failure())
        : "%.300s".formatted(new String(attempt.reply().decodeBody(), StandardCharsets.UTF_8));
  }
}
