package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Legal input of random, extreme shapes. */
@Order(SharedCluster.BEFORE_START)
class RandomShapesTest extends SmallHeapTestBase {
  private static final int RANDOM_STEP_COUNT = 150;

  @Test
  void randomShapes() {
    var random = new Random(SEED);
    LopsidedFeed.Tablet tablet = feed.createTablet("p0");
    for (int step = 0; step < RANDOM_STEP_COUNT; step++) {
      int count = drawSize(random, 10_000);
      String text = "t".repeat(drawSize(random, Math.min(16_000, 7_000_000 / count)));
      switch (random.nextInt(10)) {
        case 0 -> tablet.downloadPackage();
        case 1 -> assertThat(tablet.uploadActions(Math.min(count, 1000), text)).isNotEmpty();
        case 2 -> feed.sendQuarantined(count, text.length());
        case 3 -> {
          String patient = "m" + step;
          sendRandomRows(random, count, text, _ -> patient);
          feed.enrollMember(patient, patient);
          client
              .read("/v1/identity/changes/" + feed.mergeMembers(patient, "p0") + "/trace")
              .requireBody();
        }
        case 4 ->
            client
                .sendConcurrently(
                    Stream.of(
                            "facts?history=true&limit=10000",
                            "recommendations",
                            "actions?limit=10000",
                            "changes?from=2000-01-01T00:00:00Z")
                        .map(resource -> feed.createRead("p0", resource))
                        .toList())
                .forEach(Outcome::requireBody);
        default -> {
          int patientCount = drawSize(random, count);
          sendRandomRows(random, count, text, index -> "p" + index % patientCount);
        }
      }
    }
  }

  private void sendRandomRows(
      Random random, int rowCount, String display, IntFunction<String> getPatient) {
    String prefix = "r" + random.nextInt(20) + "/";
    int recordCount = drawSize(random, rowCount);
    int revisionCount = drawSize(random, 1_000_000);
    int kindCount = 1 + random.nextInt(6);
    int firstKind = random.nextInt(10);
    Outcome outcome =
        feed.sendRows(
            rowCount,
            index -> {
              String patient = getPatient.apply(index);
              String recordId = prefix + random.nextInt(recordCount);
              int revision = 1 + random.nextInt(revisionCount);
              return switch (firstKind + random.nextInt(kindCount)) {
                case 1 -> feed.createRetraction(patient, recordId, revision);
                case 2 ->
                    feed.createWeight(patient, recordId, 1, display)
                        .put("value", index)
                        .put("reissueRevision", revision);
                case 3 -> feed.createRetraction(patient, prefix, revision).put("prefix", true);
                case 4 ->
                    feed.createWeight(patient, recordId, revision, display)
                        .put("groupPrefix", prefix);
                case 5 ->
                    feed.createRetraction(patient, recordId, revision).put("status", "reassigned");
                default ->
                    feed.createWeight(patient, recordId, revision, display).put("value", index);
              };
            });
    assertThat(outcome.status()).as("status of %s", outcome.body()).isIn(200, 413);
  }

  /** Draws 1, {@code maximum} or a size between them, each a third of the time. */
  private static int drawSize(Random random, int maximum) {
    return (int) Math.round(Math.pow(maximum, Math.clamp(random.nextDouble(-1, 2), 0, 1)));
  }
}
