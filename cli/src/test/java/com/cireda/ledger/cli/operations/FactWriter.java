package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Writes batches with one fact for each member, and records when each was acknowledged. */
final class FactWriter {
  private static final String SOURCE_ID = "lab";

  /** Enough members for every partition to hold some. */
  private static final List<String> MEMBER_IDS =
      IntStream.range(0, 16).mapToObj(i -> "m" + i).toList();

  private final String token;
  private final FeedClient feed;
  private final ConcurrentSkipListMap<Instant, String> recordIdsByTime =
      new ConcurrentSkipListMap<>();

  FactWriter(Transport transport, String adminToken) {
    var admin = new AdminClient(transport, adminToken);
    token = admin.putSource(SOURCE_ID, Source.of("lab"));
    feed = new FeedClient(transport, SOURCE_ID, token);
    admin.enrollMembers(
        MEMBER_IDS.stream()
            .map(id ->
                new Member(id, id, "1950", "female", null, List.of(new Identifier(SOURCE_ID, id))))
            .toList());
  }

  Instant writeBatch() {
    String recordId = "r" + recordIdsByTime.size();
    Instant systemTime = feed.sendBatch(createBatch(recordId));
    recordIdsByTime.put(systemTime, recordId);
    return systemTime;
  }

  /** Grows the log by about {@code mebibyteCount} with facts of a patient who is not enrolled. */
  void writePadding(int mebibyteCount) {
    var random = new SplittableRandom(1);
    for (int batch = 0; batch < mebibyteCount; batch++) {
      String patientId = "padding" + batch;
      feed.sendBatch(
          ObservationBatch.of(
              IntStream.range(0, 1000)
                  .mapToObj(row ->
                      createBuilder(patientId, "-" + row).display(createRandomText(random)).build())
                  .toList(),
              null));
    }
  }

  /** Returns 1,000 characters that the log cannot compress. */
  private static String createRandomText(SplittableRandom random) {
    return new String(random.ints(1000, '!', '~').toArray(), 0, 1000);
  }

  /** Writes one more batch with the same token through another cluster's transport. */
  Instant writeBatchTo(Transport transport) {
    return new FeedClient(transport, SOURCE_ID, token).sendBatch(createBatch("elsewhere"));
  }

  /** Writes batches continuously until the result is closed. */
  AutoCloseable writeInBackground() {
    var stopped = new AtomicBoolean();
    var writing =
        CompletableFuture.runAsync(
            () -> {
              do {
                writeBatch();
              } while (!stopped.get());
            },
            Thread::startVirtualThread);
    return () -> {
      stopped.set(true);
      writing.join();
    };
  }

  /** Asserts that the node shows exactly the batches that were acknowledged up to {@code asOf}. */
  void assertFacts(EmbeddedCluster cluster, String nodeId, Instant asOf)
      throws IOException, InterruptedException {
    for (String memberId : MEMBER_IDS) {
      assertThat(readRecordIds(cluster, nodeId, memberId, asOf))
          .as("facts of %s on %s", memberId, nodeId)
          .isEqualTo(
              recordIdsByTime.headMap(asOf, true).values().stream()
                  .map(recordId -> memberId + recordId)
                  .sorted()
                  .toList());
    }
  }

  private static List<String> readRecordIds(
      EmbeddedCluster cluster, String nodeId, String memberId, Instant asOf)
      throws IOException, InterruptedException {
    String path = "/v1/members/" + memberId + "/facts?limit=10000&asOf=" + asOf;
    var recordIds = new ArrayList<String>();
    while (path != null) {
      JsonNode page = cluster.waitForReply(nodeId, path, _ -> true);
      recordIds.addAll(page.required("facts").findValuesAsText("recordId"));
      path = page.path("next").textValue();
    }
    // An order-insensitive assertion would take quadratic time.
    return recordIds.stream().sorted().toList();
  }

  private static ObservationBatch createBatch(String recordId) {
    return ObservationBatch.of(
        MEMBER_IDS.stream().map(id -> createBuilder(id, recordId).build()).toList(), null);
  }

  private static Observation.Builder createBuilder(String patientId, String recordId) {
    return Observation.builder(patientId, patientId + recordId, 1)
        .type("lab")
        .code("http://loinc.org", "2951-2")
        .validFrom("2026-01-01");
  }
}
