package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A write that is sent once applies all after 200, nothing after 429 or 503, and never a part. */
record RefusalWorkload(Function<Round, Write> createWrite) implements Workload {
  /** {@code listEffects} tells for each effect of {@code request} whether it is visible. */
  record Write(Request request, Supplier<List<Boolean>> listEffects) {}

  /** Does not wait for the reply, so that many writes are in flight when a fault begins or ends. */
  @Override
  public void runRound(Round round) {
    Write write = createWrite.apply(round);
    CompletableFuture<Outcome> outcome =
        CompletableFuture.supplyAsync(
            () -> round.client().sendOnce(write.request()), Thread::startVirtualThread);
    // Only at the end has a late entry had time to commit.
    round.finalChecks().add(() -> assertEffects(write, outcome.join()));
  }

  @Override
  public Duration getRoundInterval() {
    return Duration.ofMillis(250);
  }

  private static void assertEffects(Write write, Outcome outcome) {
    List<Boolean> effects = write.listEffects().get();
    boolean isApplied = outcome.hasUnknownAttempt() ? effects.getFirst() : outcome.status() == 200;
    assertThat(outcome).matches(result -> result.status() == 200 || result.needsResend());
    assertThat(effects)
        .as("effects of %s after %s", write.request(), outcome)
        .containsOnly(isApplied);
  }

  static Write createEnrollment(Round round, Feed lab) {
    String memberId = round.id() + "-new";
    return new Write(
        round.createEnrollment(memberId, memberId, lab),
        () -> List.of(round.client().read("/v1/members/" + memberId).status() == 200));
  }

  /** The batch changes the catalog and, for most ids, two partitions. */
  static Write createBatch(Round round, Feed feed) {
    List<String> patientIds = List.of(round.id() + "-p1", round.id() + "-p2");
    var batch =
        new ObservationBatch(
            patientIds.stream().map(id -> feed.createFacts(id).createEgfr(1, 90)).toList(),
            null,
            List.of(new QuarantineItem(round.id(), "results.csv", 1, "unreadable", "csv", "a")),
            null);
    RecordingClient client = round.client();
    String sourcePath = feed.getPath();
    return new Write(
        feed.createRequest(batch),
        () -> {
          List<Boolean> effects = new ArrayList<>();
          for (String patientId : patientIds) {
            effects.add(
                !client
                    .readList(sourcePath + "/patients/" + patientId + "/facts", "facts")
                    .isEmpty());
          }
          // Resolving an item that was never opened gets 404.
          String path = sourcePath + "/quarantine/" + round.id() + "/resolution";
          effects.add(
              client.send(client.createAdminPost(path, Map.of("reason", "test"))).status() == 200);
          return effects;
        });
  }

  static Write createMerge(Round round, Feed lab) {
    String fromId = round.enrollMemberWithAlert("from", lab);
    String intoId = round.enrollMember("into", lab);
    RecordingClient client = round.client();
    return new Write(
        client.createAdminPost("/v1/identity/merges", new Merge(fromId, fromId, intoId, "same")),
        () ->
            List.of(
                client.read("/v1/members/" + fromId).requireBody().hasNonNull("mergedInto"),
                round.readFacts(fromId).isEmpty(),
                !round.readFacts(intoId).isEmpty()));
  }

  static Write createRevocation(Round round) {
    RecordingClient client = round.client();
    Device device = Device.register(client, round.id());
    return new Write(
        client.createAdminPost(
            "/v1/credentials/revocations", Map.of("kind", "device", "id", round.id())),
        () -> List.of(client.send(device.createDownload()).status() == 401));
  }
}
