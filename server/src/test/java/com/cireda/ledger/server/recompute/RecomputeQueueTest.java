package com.cireda.ledger.server.recompute;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.replica.PendingReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clock stands still between an update and its poll, so the partition is never quiet. */
class RecomputeQueueTest {
  private final AtomicLong nanoClock = new AtomicLong();
  private final RecomputeQueue queue = new RecomputeQueue(nanoClock::get);
  private PendingReplica partition;

  @BeforeEach
  void openReplica(@TempDir Path root) throws IOException {
    partition = new PendingReplica(root, "m");
  }

  @AfterEach
  void closeReplica() {
    partition.close();
  }

  @Test
  void newDriverSweepsABusyPartitionAtOnceAndThenWaits() {
    assertThat(pollAsDriver()).isNotNull();
    assertThat(pollAsDriver()).isNull();
  }

  @Test
  void busyPartitionIsSweptAfterTwoMinutesAlthoughItsDriverChanged() {
    var _ = pollAsDriver();

    queue.updatePartitions(List.of(), partition.getCatalog());
    nanoClock.addAndGet(Duration.ofMinutes(2).toNanos());

    assertThat(pollAsDriver()).extracting(RecomputeQueue.Candidate::memberId).isEqualTo("m");
  }

  @Test
  void candidateOfAFailedStepDoesNotWaitForTheNextSweep() {
    RecomputeQueue.Candidate candidate = pollAsDriver();
    assertThat(candidate).isNotNull();

    queue.restoreCandidate(candidate);

    assertThat(queue.pollCandidate(/* maySweep= */ true)).isEqualTo(candidate);
  }

  @Test
  void sweepThatAChangeOfTheDriverInterruptsIsDueAgainAtOnce() {
    queue.restoreCandidate(pollAsDriver());
    queue.updatePartitions(List.of(), partition.getCatalog());
    assertThat(queue.pollCandidate(/* maySweep= */ true)).isNull();

    assertThat(pollAsDriver()).isNotNull();
  }

  private RecomputeQueue.Candidate pollAsDriver() {
    queue.updatePartitions(List.of(partition.getReplica()), partition.getCatalog());
    return queue.pollCandidate(/* maySweep= */ true);
  }
}
