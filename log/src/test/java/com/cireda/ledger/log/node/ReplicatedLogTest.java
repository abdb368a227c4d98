package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.createIncrement;
import static com.cireda.ledger.log.node.Entries.encodeText;
import static com.cireda.ledger.log.node.Entries.readEntries;
import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.toReceipt;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.log.Claims;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.Update;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The API on a healthy cluster of three voters and one non-voter. */
class ReplicatedLogTest {
  private static final int NON_VOTER = 3;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4, 3).startAll();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Each retained entry takes heap, and no entry is discarded while a partition lacks replicas. */
  @Test
  void logWithSuspendedTicksDoesNotGrowAndConfirmsItsEnd(@TempDir Path ownDirectory)
      throws Exception {
    try (TestCluster idle = new TestCluster(ownDirectory, 4, 3).startAll()) {
      IntStream.range(0, 3).forEach(node -> idle.getLog(node).setTicksSuspended(true));
      ReplicatedLog log = idle.getLog(3);
      long index = log.submitBarrier().join().index();

      for (int pollCount = 0; pollCount < 40; pollCount++) {
        assertThat(log.getStatus().committedIndex()).isLessThanOrEqualTo(index + 10);
        Thread.sleep(100);
      }

      TestCluster.waitUntil(
          "the log is idle", () -> log.isIdleAt(log.getStatus().committedIndex()));
      assertThat(log.isIdleAt(index - 1)).isFalse();
      idle.crashNodes(0, 1);
      TestCluster.waitUntil("the lost quorum is noticed", () -> !log.isIdleAt(Long.MAX_VALUE));
    }
  }

  @Test
  void tailsOnDifferentClosedSegmentsDeliverEveryEntry(@TempDir Path ownDirectory)
      throws Exception {
    try (TestCluster single = new TestCluster(ownDirectory, 1, 1).startAll()) {
      ReplicatedLog log = single.getLog(0);
      Map<String, Receipt> written = Entries.writeEntries(log, Entries.createFiller(8_000), 4_000);
      LongStream.of(1, 1_100, 2_200)
          .parallel()
          .forEach(firstIndex ->
              assertThatCode(() ->
                      assertThat(Entries.readTexts(log, firstIndex))
                          .hasSize(
                              (int)
                                  written.values().stream()
                                      .filter(receipt -> receipt.index() >= firstIndex)
                                      .count())
                          .allSatisfy(
                              (text, receipt) -> assertThat(receipt).isEqualTo(written.get(text))))
                  .doesNotThrowAnyException());
    }
  }

  @Test
  void everyNodeSubmitsAndReadsTheSameEntries() throws Exception {
    long firstIndex = cluster.getLog(0).submitBarrier().join().index();
    Map<String, Receipt> expected = new HashMap<>();
    for (int node = 0; node < 4; node++) {
      expected.putAll(writeEntries(cluster.getLog(node), "from" + node + "-", 100));
    }
    for (int node = 0; node < 4; node++) {
      assertThat(readTexts(cluster.getLog(node), firstIndex)).isEqualTo(expected);
    }
    assertThat(cluster.getLog(NON_VOTER).getStatus().role()).isEqualTo(LogStatus.Role.NON_VOTER);
  }

  @Test
  void tailDeliversOnlyItsPartitionsWithBroadcastAndControl() throws Exception {
    Slice kept = new Slice(70, encodeText("kept"));
    LogEntry entry =
        new LogEntry(
            List.of(),
            List.of(),
            List.of(new Slice(1, encodeText("dropped")), kept),
            encodeText("broadcast"),
            ByteBuffer.allocate(0),
            Duration.ZERO);
    Receipt receipt = cluster.getLog(0).submit(entry).join();
    for (int node : List.of(0, NON_VOTER)) {
      assertThat(readEntries(cluster.getLog(node), receipt.index(), receipt.index(), Set.of(2, 70)))
          .containsExactly(
              new CommittedEntry(
                  receipt.index(),
                  receipt.systemTimeMicros(),
                  true,
                  List.of(kept),
                  entry.broadcast(),
                  entry.control()));
    }
  }

  @Test
  void oneOfSeveralCompareAndSetsIsAdmittedAndTheVoidOnesCarryNothing() throws Exception {
    List<Receipt> receipts =
        IntStream.range(0, 20)
            .mapToObj(i -> cluster.getLog(i % 4).submit(createIncrement("contended", 0)))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    assertThat(receipts).filteredOn(Receipt::admitted).hasSize(1);
    for (Receipt receipt : receipts) {
      CommittedEntry entry =
          readEntries(cluster.getLog(1), receipt.index(), receipt.index(), Set.of(0)).getFirst();
      assertThat(toReceipt(entry)).isEqualTo(receipt);
      assertThat(entry.slices()).hasSize(receipt.admitted() ? 1 : 0);
    }
  }

  @Test
  void aClaimVoidsOnlyEntriesThatMissedItEvenUnderAnotherLeader() throws Exception {
    // A leader's first claim starts its table, and is void unless it has read the whole log.
    submitClaim(0, 0, 0).join();
    long readIndex = cluster.getLog(0).submitBarrier().join().index();
    List<Receipt> receipts =
        IntStream.range(0, 20).mapToObj(i -> submitClaim(i % 4, readIndex, i / 4)).toList().stream()
            .map(CompletableFuture::join)
            .toList();
    assertThat(receipts).filteredOn(Receipt::admitted).hasSize(5);
    long lastIndex = cluster.getLog(0).submitBarrier().join().index();
    assertThat(submitClaim(NON_VOTER, lastIndex, 1).join().admitted()).isTrue();

    handOverLeadership();
    Receipt stale = submitClaim(NON_VOTER, lastIndex, 1).join();
    assertThat(stale.admitted()).isFalse();
    assertThat(submitClaim(NON_VOTER, stale.index(), 1).join().admitted()).isTrue();
  }

  private static CompletableFuture<Receipt> submitClaim(int node, long readIndex, long key) {
    var claims = new Claims(readIndex, new long[] {key}, new long[] {-1});
    return cluster
        .getLog(node)
        .submit(new LogEntry(List.of(), List.of(), List.of(), null, null, Duration.ZERO, claims));
  }

  private static void handOverLeadership() throws Exception {
    ReplicatedLog leader = cluster.getLog(cluster.findLeader());
    long term = leader.getStatus().term();
    leader.handOverLeadership();
    TestCluster.waitUntil(
        "another node leads",
        () ->
            leader.getStatus().term() > term
                && leader.getStatus().role() == LogStatus.Role.FOLLOWER);
  }

  @Test
  void exportReturnsTheStateAtThatIndex() throws Exception {
    LogEntry entry =
        new LogEntry(List.of(), List.of(new Update.ToEntryIndex("exported")), List.of(), null);
    Receipt first = cluster.getLog(0).submit(entry).join();
    cluster.getLog(0).submit(entry).join();
    LogState state = cluster.getLog(NON_VOTER).exportState(first.index());
    assertThat(state.index()).isEqualTo(first.index());
    assertThat(state.systemTimeMicros()).isEqualTo(first.systemTimeMicros());
    assertThat(state.registers()).containsEntry("exported", first.index());
  }

  @Test
  void ticksAdvanceTimeWhenIdle() throws Exception {
    Receipt start = cluster.getLog(0).submitBarrier().join();
    CommittedEntry later =
        readEntries(cluster.getLog(NON_VOTER), start.index(), start.index() + 3, Set.of())
            .getLast();
    assertThat(later.systemTimeMicros()).isGreaterThan(start.systemTimeMicros() + 1_000);
  }

  @Test
  void entryNearTheLimitCommitsAndOnePastItIsRefused() throws Exception {
    ByteBuffer data = Entries.encodeText(Entries.createFiller(LogEntry.MAX_BYTES - 100));
    Receipt receipt =
        cluster
            .getLog(NON_VOTER)
            .submit(new LogEntry(List.of(), List.of(), List.of(), data))
            .join();
    ByteBuffer delivered =
        readEntries(cluster.getLog(NON_VOTER), receipt.index(), receipt.index(), Set.of())
            .getFirst()
            .broadcast();
    assertThat(delivered.position()).isZero();
    assertThat(data.mismatch(delivered)).isEqualTo(-1);
    LogEntry oversized =
        new LogEntry(List.of(), List.of(), List.of(), ByteBuffer.allocate(LogEntry.MAX_BYTES));
    assertThatThrownBy(() -> cluster.getLog(0).submit(oversized))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void handoverUnderLoadLosesAndDoublesNothing() throws Exception {
    long firstIndex = cluster.getLog(0).submitBarrier().join().index();
    try (Workload workload = new Workload(cluster.getLog(0), cluster.getLog(NON_VOTER))) {
      for (int round = 0; round < 3; round++) {
        workload.waitForProgress();
        handOverLeadership();
      }
      workload.waitForProgress();
      assertThat(workload.stopAndGetReceipts()).isEqualTo(readTexts(cluster.getLog(1), firstIndex));
    }
  }
}
