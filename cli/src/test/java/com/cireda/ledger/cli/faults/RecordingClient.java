package com.cireda.ledger.cli.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sends requests to random nodes, and records every attempt and every answer to a read. */
final class RecordingClient {
  /** A slower attempt stays in flight beside its resend, so it can take effect later. */
  private static final Duration FIRST_RESEND_DELAY = Duration.ofSeconds(1);

  private static final Polling RESENDING =
      new Polling(Duration.ofMillis(100), Duration.ofMinutes(3));

  private final Transport transport;
  private final ClusterFile cluster;
  private final RandomGenerator random;
  private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
  private final Map<String, JsonNode> answersByPinnedPath = new ConcurrentHashMap<>();

  /** One attempt. */
  record Exchange(Instant start, String nodeId, Request request, int status, String replyBody) {
    @Override
    public String toString() {
      return "%s %s %s %.600s -> %d %s"
          .formatted(start, nodeId, request, new String(request.body(), UTF_8), status, replyBody);
    }
  }

  RecordingClient(Transport transport, ClusterFile cluster, RandomGenerator random) {
    this.transport = transport;
    this.cluster = cluster;
    this.random = random;
  }

  List<ClusterFile.Node> getNodes() {
    return cluster.nodes();
  }

  List<Exchange> getExchanges() {
    return List.copyOf(exchanges);
  }

  void clearExchanges() {
    exchanges.clear();
  }

  Request createAdminPost(String path, Object body) {
    return Request.of("POST", path, cluster.adminToken(), body);
  }

  String getAdminToken() {
    return cluster.adminToken();
  }

  /** Resends {@code request} unchanged until its outcome is known. */
  Outcome send(Request request) {
    return sendUntilKnown(request, this::selectNode);
  }

  Outcome sendToNode(Request request, ClusterFile.Node node) {
    return sendUntilKnown(request, () -> node);
  }

  /** Sends {@code request} to all nodes at once, and to each until its outcome is known. */
  List<Outcome> sendToEveryNode(Request request) {
    return sendConcurrently(cluster.nodes(), node -> sendToNode(request, node));
  }

  /** Leaves the attempts to the client SDK, and records only the final reply. */
  Outcome sendHedged(Request request) {
    Instant start = Instant.now();
    return recordReply(start, "any", request, transport.send(request).join(), true);
  }

  Outcome sendOnce(Request request) {
    return sendAttempt(request, selectNode(), RESENDING.timeout());
  }

  /** Returns the outcomes in the order of {@code requests}. */
  List<Outcome> sendConcurrently(List<Request> requests) {
    return sendConcurrently(requests, this::send);
  }

  static <T> List<Outcome> sendConcurrently(List<T> items, Function<T, Outcome> sender) {
    return items.stream()
        .map(item ->
            CompletableFuture.supplyAsync(() -> sender.apply(item), Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /** Reads as the admin, and keeps a successful answer for {@link #assertAnswersUnchanged}. */
  Outcome read(String path) {
    Outcome outcome = send(Request.get(path, cluster.adminToken()));
    if (outcome.status() == 200) {
      String separator = path.contains("?") ? "&" : "?";
      String asOf = outcome.body().required("asOf").asText();
      answersByPinnedPath.put(
          path.contains("asOf=") ? path : path + separator + "asOf=" + asOf, outcome.body());
    }
    return outcome;
  }

  /** Concatenates the array {@code field} of every page. */
  List<JsonNode> readList(String path, String field) {
    List<JsonNode> items = new ArrayList<>();
    for (String next = path; next != null; ) {
      JsonNode page = read(next).requireBody();
      page.required(field).forEach(items::add);
      next = page.path("next").textValue();
    }
    return items;
  }

  /** Repeats each read so far on every node, as of the system time of its answer. */
  void assertAnswersUnchanged() {
    answersByPinnedPath.forEach((path, answer) ->
        assertThat(sendToEveryNode(Request.get(path, cluster.adminToken())))
            .as("answers of all nodes to %s", path)
            .extracting(Outcome::body)
            .containsOnly(answer));
  }

  private Outcome sendUntilKnown(Request request, Supplier<ClusterFile.Node> nodes) {
    List<Outcome> attempts = new ArrayList<>();
    Outcome last =
        RESENDING.waitForValue(
            request + " has a known outcome",
            () -> {
              Duration timeout = FIRST_RESEND_DELAY.multipliedBy(1 + attempts.size());
              attempts.add(sendAttempt(request, nodes.get(), timeout));
              return attempts.getLast();
            },
            outcome -> !outcome.needsResend());
    return new Outcome(
        last.status(), last.body(), attempts.stream().anyMatch(Outcome::hasUnknownAttempt));
  }

  private Outcome sendAttempt(Request request, ClusterFile.Node node, Duration timeout) {
    Instant start = Instant.now();
    Attempt attempt =
        transport
            .sendOnce(request, node.url())
            .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    return attempt == null
        ? recordReply(start, node.id(), request, null, true)
        : recordReply(start, node.id(), request, attempt.reply(), attempt.sent());
  }

  private Outcome recordReply(
      Instant start, String nodeId, Request request, Reply reply, boolean isSent) {
    int status = reply == null ? Outcome.NO_REPLY : reply.status();
    JsonNode body = reply == null ? MissingNode.getInstance() : reply.parseBody(JsonNode.class);
    exchanges.add(new Exchange(start, nodeId, request, status, "%.600s".formatted(body)));
    return new Outcome(status, body, isSent && Outcome.isUnknown(status));
  }

  private ClusterFile.Node selectNode() {
    return cluster.nodes().get(random.nextInt(cluster.nodes().size()));
  }
}
