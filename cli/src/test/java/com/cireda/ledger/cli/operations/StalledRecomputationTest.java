package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.operations.EmbeddedCluster.POLLING;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.Visit;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node's recomputation blocks, as in a read of a hung disk, while it still applies the log. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class StalledRecomputationTest {
  private static final List<String> MEMBER_IDS =
      IntStream.range(0, 12).mapToObj(number -> "member" + number).toList();

  @Test
  void otherReplicasIssueTheAlertsOfItsPartitions(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(3, "configure", "--partitions=3", "--memory-budget-mib=64");
      cluster.startNodes("n1", "n2", "n3");
      cluster.waitUntilHealthy();
      var admin = new AdminClient(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      var feed =
          new FeedClient(cluster.getTransport(), "lab", admin.putSource("lab", Source.of("lab")));
      Instant now = Instant.now();
      for (String id : MEMBER_IDS) {
        admin.enrollMembers(
            List.of(
                new Member(id, id, "1950", "female", null, List.of(new Identifier("lab", id)))));
        admin.scheduleVisits(List.of(new Visit(id, "nurse", id, now, false)));
      }
      var diskRecovery = new CompletableFuture<Long>();
      try {
        blockRecomputation(cluster, "n2", diskRecovery);

        for (String id : MEMBER_IDS) {
          var facts = new Facts(id, now);
          feed.sendBatch(
              ObservationBatch.of(
                  List.of(facts.createOrder(Facts.METFORMIN), facts.createEgfr(1, 24)), null));
        }

        cluster.waitForReply(
            "n1",
            "/v1/recommendations?severity=critical",
            page -> page.findValuesAsText("memberId").containsAll(MEMBER_IDS));
      } finally {
        diskRecovery.complete(0L);
      }
    }
  }

  private static void blockRecomputation(
      EmbeddedCluster cluster, String nodeId, CompletableFuture<Long> recovery) throws Exception {
    Object queue = cluster.readServiceField(nodeId, "recomputation.queue");
    Field clockField = queue.getClass().getDeclaredField("nanoClock");
    clockField.setAccessible(true);
    clockField.set(queue, (LongSupplier) () -> recovery.join() + System.nanoTime());
    POLLING.waitUntil("the recomputation blocks", () -> recovery.getNumberOfDependents() > 0);
  }
}
