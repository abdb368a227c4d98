package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.Main;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.feed.InterruptingWriter;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.server.backup.BackupManifest;
import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Programs that remember their progress outside the cluster continue after a restore. */
@Order(SharedCluster.BEFORE_START)
class RestoredProgressTest {
  @TempDir Path directory;

  @Test
  void aSubscriptionWaitsForItsConfirmationAndThenAnnouncesTheRestore() throws IOException {
    var bodiesByPath =
        Map.of(
            "/kept",
            new CopyOnWriteArrayList<JsonNode>(),
            "/ended",
            new CopyOnWriteArrayList<JsonNode>());
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bodiesByPath.forEach((path, bodies) ->
        receiver.createContext(
            path,
            exchange -> {
              bodies.add(Json.MAPPER.readTree(exchange.getRequestBody()));
              exchange.sendResponseHeaders(204, -1);
              exchange.close();
            }));
    receiver.start();
    try (var cluster = new RestorableCluster(directory)) {
      bodiesByPath.keySet().forEach(path -> putSubscription(cluster, receiver, path));
      String backup = cluster.createBackup();
      Instant backupTime =
          Instant.EPOCH.plus(
              BackupManifest.read(Path.of(backup)).logState().systemTimeMicros(),
              ChronoUnit.MICROS);
      cluster.restoreBackup(backup);
      cluster.createCaseload("later");
      assertThat(cluster.getAdmin().get("/v1/subscriptions").findValues("pausedAt")).hasSize(2);

      putSubscription(cluster, receiver, "/kept");
      List<JsonNode> received = Objects.requireNonNull(bodiesByPath.get("/kept"));
      EmbeddedCluster.POLLING.waitUntil("two deliveries", () -> received.size() >= 2);

      assertThat(received.getFirst().required("type").asText()).isEqualTo("ledger.restored");
      assertThat(Instant.parse(received.getFirst().requiredAt("/data/lostAfter").asText()))
          .isEqualTo(backupTime);
      assertThat(received.get(1).requiredAt("/data/memberId").asText()).isEqualTo("later");
      assertThat(bodiesByPath.get("/ended")).isEmpty();
    } finally {
      receiver.stop(0);
    }
  }

  /**
   * The receiver is down until the confirmation, and then refuses the type that it does not know.
   */
  @Test
  void aRefusedAnnouncementIsSkippedAndTheBacklogFollows() throws IOException {
    var isUp = new AtomicBoolean();
    var memberIds = new CopyOnWriteArrayList<String>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          JsonNode memberId = Json.MAPPER.readTree(exchange.getRequestBody()).at("/data/memberId");
          boolean isAccepted =
              isUp.get() && memberId.isTextual() && memberIds.add(memberId.asText());
          exchange.sendResponseHeaders(isAccepted ? 204 : 400, -1);
          exchange.close();
        });
    receiver.start();
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/old";
    try (var cluster = new RestorableCluster(directory)) {
      putSubscription(cluster, receiver, "/old");
      raiseAlert(cluster, "backlog");
      String since = cluster.getAdmin().get("/v1/sources").required("asOf").asText();
      cluster.restoreBackup(cluster.createBackup());
      raiseAlert(cluster, "later");
      isUp.set(true);
      cluster.sendRequest("PUT", "/v1/subscriptions/old", Map.of("url", url, "since", since));
      Supplier<String> getRefusedId =
          () ->
              cluster
                  .getAdmin()
                  .get("/v1/subscriptions")
                  .at("/subscriptions/0/refusedEventId")
                  .asText();
      EmbeddedCluster.POLLING.waitUntil("a named refusal", () -> !getRefusedId.get().isEmpty());

      cluster.sendRequest(
          "PUT", "/v1/subscriptions/old", Map.of("url", url, "skipEventId", getRefusedId.get()));

      EmbeddedCluster.POLLING.waitUntil("the later event", () -> memberIds.contains("later"));
      assertThat(memberIds).startsWith("backlog");
    } finally {
      receiver.stop(0);
    }
  }

  private static void putSubscription(RestorableCluster cluster, HttpServer receiver, String path) {
    cluster.sendRequest(
        "PUT",
        "/v1/subscriptions" + path,
        Map.of("url", "http://127.0.0.1:" + receiver.getAddress().getPort() + path));
  }

  @Test
  void aConsumerGetsEveryEventAfterASecondRestoreToALaterTime() throws IOException {
    var consumer = new FeedConsumer();
    try (var cluster = new RestorableCluster(directory)) {
      var backups = new ArrayList<String>();
      for (String memberId : List.of("before", "between")) {
        raiseAlert(cluster, memberId);
        backups.add(cluster.createBackup());
      }
      raiseAlert(cluster, "lost");
      consumer.followFeed(cluster.getAdmin());
      for (String backup : backups) {
        cluster.restoreBackup(backup);
        raiseAlert(cluster, "restored" + backups.indexOf(backup));
        consumer.followFeed(cluster.getAdmin());
      }
      assertThat(
              consumer.eventsById.values().stream()
                  .map(event -> event.required("memberId").asText())
                  .distinct())
          .containsExactly("before", "between", "restored1");
    }
  }

  private static void raiseAlert(RestorableCluster cluster, String memberId) {
    cluster.createCaseload(memberId);
    EmbeddedCluster.POLLING.waitUntil(
        "the alert of " + memberId,
        () -> cluster.getAdmin().get("/v1/events").findValuesAsText("memberId").contains(memberId));
  }

  /** The consumer of docs/outbound.md. */
  private static final class FeedConsumer {
    private static final Pattern BACKUP_TIME = Pattern.compile("backup of (\\S+)");

    final Map<String, JsonNode> eventsById = new LinkedHashMap<>();
    private String query = "";

    void followFeed(AdminClient admin) {
      JsonNode page;
      try {
        page = admin.get("/v1/events" + query);
      } catch (ApiException e) {
        assertThat(e.getStatus()).isEqualTo(410);
        Instant since =
            Instant.parse(
                BACKUP_TIME.matcher(e.getMessage()).results().findFirst().orElseThrow().group(1));
        eventsById
            .values()
            .removeIf(event -> Instant.parse(event.required("systemTime").asText()).isAfter(since));
        page = admin.get("/v1/events?since=" + since);
      }
      page.required("events")
          .forEach(event -> eventsById.put(event.required("eventId").asText(), event));
      query = "?after=" + page.required("cursor").asText();
    }
  }

  /** The rows exceed what can be in flight, so the first one's error precedes the last progress. */
  @Test
  void anImportDoesNotResumeFromACheckpointOfAnotherHistory() throws IOException {
    Path rows =
        Files.writeString(
            directory.resolve("rows.csv"),
            IntStream.range(0, 70_000)
                .mapToObj(index -> "p" + index % 70 + "," + index + ",claim,CPT,1,2026-03-05\n")
                .collect(
                    Collectors.joining(
                        "",
                        "patientId,recordId,type,system,code,validFrom\np,bad,claim,CPT,1,unknown\n",
                        "")));
    try (var cluster = new RestorableCluster(directory)) {
      cluster.getAdmin().putSource("payer", Source.of("claims"));
      Supplier<String[]> arguments =
          () ->
              new String[] {
                "import",
                "--dir=" + cluster.getDirectory(),
                "--state-dir=" + directory.resolve("state"),
                "--source=payer",
                rows.toString()
              };
      assertThat(Main.createCommandLine().setErr(new InterruptingWriter()).execute(arguments.get()))
          .isOne();
      assertThat(directory.resolve("state/imports")).isDirectoryContaining("glob:**.checkpoint");

      cluster.restoreBackup(cluster.createBackup(), "--keep-tokens");
      cluster.confirmRestore();

      assertThat(CommandResult.runCommand((Object[]) arguments.get()).output())
          .contains("Imported 70001 records");
    }
  }
}
