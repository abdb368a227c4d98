package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import org.opentest4j.AssertionFailedError;

/**
 * A request and the part of its reply that never changes.
 *
 * @param token null for the admin token
 * @param body null for a GET; a JSON string is sent as plain text
 * @param pointer the JSON pointer of {@code expected} in the reply
 */
record FixtureAnswer(
    String path, String token, JsonNode body, int status, String pointer, JsonNode expected) {
  private static final Set<Integer> RESEND_STATUSES = Set.of(202, 429, 503, 504);

  static List<FixtureAnswer> readAll(Path file) throws IOException {
    return Json.MAPPER
        .readerFor(FixtureAnswer.class)
        .<FixtureAnswer>readValues(file.toFile())
        .readAll();
  }

  static void writeAll(Path file, List<FixtureAnswer> answers) throws IOException {
    Files.write(
        file, answers.stream().map(answer -> Json.MAPPER.valueToTree(answer).toString()).toList());
  }

  /** The SDK's transport cannot repeat the {@code Idempotency-Key} of an earlier call. */
  static HttpClient createHttpClient(ClusterFile cluster) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(new File(cluster.caFile()))
                .build();
    return HttpClient.newBuilder().sslContext(context.context()).build();
  }

  /** Reports the paths of the answers that differ, and the first difference in full. */
  static void assertUnchanged(List<FixtureAnswer> answers, ClusterFile cluster) throws IOException {
    assertThat(answers).isNotEmpty();
    try (HttpClient http = createHttpClient(cluster)) {
      List<FixtureAnswer> changed =
          answers.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      8,
                      answer ->
                          Optional.of(answer)
                              .filter(_ ->
                                  !answer.fetchActual(http, cluster).equals(answer.expected()))))
              .flatMap(Optional::stream)
              .toList();
      if (!changed.isEmpty()) {
        FixtureAnswer first = changed.getFirst();
        throw new AssertionFailedError(
            "%d answers differ: %s%nexpected: %s%n  actual: %s"
                .formatted(
                    changed.size(),
                    changed.stream().map(FixtureAnswer::path).limit(20).toList(),
                    first.expected(),
                    first.fetchActual(http, cluster)));
      }
    }
  }

  JsonNode fetchActual(HttpClient http, ClusterFile cluster) {
    HttpResponse<byte[]> reply = sendRequest(http, cluster);
    JsonNode actual = Json.decode(reply.body(), JsonNode.class);
    if (reply.statusCode() != status) {
      throw new AssertionError(
          "%s has status %d instead of %d: %s".formatted(path, reply.statusCode(), status, actual));
    }
    return actual.requiredAt(pointer);
  }

  HttpResponse<byte[]> sendRequest(HttpClient http, ClusterFile cluster) {
    var request =
        HttpRequest.newBuilder(cluster.nodes().getFirst().url().resolve(path))
            .timeout(Duration.ofMinutes(1))
            .header("Authorization", "Bearer " + (token == null ? cluster.adminToken() : token));
    if (body != null) {
      request
          .header("Idempotency-Key", "fixture")
          .POST(
              HttpRequest.BodyPublishers.ofString(
                  body.isTextual() ? body.asText() : body.toString()));
    }
    return EmbeddedCluster.POLLING.waitForValue(
        path + " has a final reply",
        () -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join(),
        attempt -> !RESEND_STATUSES.contains(attempt.statusCode()));
  }
}
