package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Seeded faults while entries are written, tailed and truncated. The system properties {@code
 * faultSeed} and {@code faultCount} select a longer run.
 */
class RandomFaultsTest {
  private static final long SEED = Long.getLong("faultSeed", 1);
  private static final int FAULT_COUNT = Integer.getInteger("faultCount", 8);
  private static final int VOTER_COUNT = 3;
  private static final int OBSERVER = 4;

  private enum Fault {
    CRASH,
    EMPTY_DISK,
    OLD_DISK,
    CRASH_ALL,
    REPLACE_VOTER
  }

  private final Random random = new Random(SEED);
  private final List<Integer> voters = new ArrayList<>(List.of(0, 1, 2));
  private final Set<Integer> nodesWithCopies = new HashSet<>();
  private final Map<String, Receipt> tailed = new HashMap<>();
  private int spare = 3;
  private long tailedIndex;

  @Test
  void everyAcknowledgedEntryIsTailedOnceWithItsReceipt(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, OBSERVER + 1, VOTER_COUNT).startAll();
        Workload workload = new Workload(cluster.getLog(OBSERVER))) {
      for (int round = 0; round < FAULT_COUNT; round++) {
        injectFault(cluster, workload, Fault.values()[round % Fault.values().length]);
        cluster.waitUntilHealthy();
        workload.waitForProgress();
        tailAndTruncate(cluster);
      }
      Map<String, Receipt> acknowledged = workload.stopAndGetReceipts();
      tailAndTruncate(cluster);
      assertThat(tailed).as("seed %d", SEED).isEqualTo(acknowledged);
    }
  }

  private void injectFault(TestCluster cluster, Workload workload, Fault fault) throws Exception {
    int node =
        random.nextBoolean() ? cluster.findLeader() : voters.get(random.nextInt(VOTER_COUNT));
    if (fault == Fault.REPLACE_VOTER) {
      voters.set(voters.indexOf(node), spare);
      spare = node;
      cluster
          .getLog(OBSERVER)
          .setVoters(cluster.getPeers(voters.stream().mapToInt(voter -> voter).toArray()));
      for (int voter : voters) {
        TestCluster.waitUntil(
            "n" + voter + " votes",
            () -> cluster.getLog(voter).getStatus().role() != LogStatus.Role.NON_VOTER);
      }
      return;
    }
    int[] crashed =
        fault == Fault.CRASH_ALL
            ? voters.stream().mapToInt(voter -> voter).toArray()
            : new int[] {node};
    cluster.crashNodes(crashed);
    if (fault == Fault.EMPTY_DISK) {
      cluster.wipeDisk(node);
    } else if (fault == Fault.OLD_DISK && nodesWithCopies.remove(node)) {
      cluster.restoreDiskCopy(node);
    } else {
      cluster.copyDisk(node);
      nodesWithCopies.add(node);
    }
    if (fault != Fault.CRASH_ALL) {
      workload.waitForProgress();
      if (random.nextBoolean()) {
        // Rolls a segment and deletes it, so that the node returns behind the start of the log.
        cluster
            .getLog(OBSERVER)
            .submit(
                new LogEntry(
                    List.of(),
                    List.of(),
                    List.of(),
                    Entries.encodeText(Entries.createFiller(8_300_000))))
            .join();
        workload.waitForProgress();
        tailAndTruncate(cluster);
      }
    }
    cluster.startNodes(crashed);
  }

  /** Also checks that every running voter agrees on the entries. */
  private void tailAndTruncate(TestCluster cluster) throws Exception {
    long lastIndex = cluster.getLog(OBSERVER).submitBarrier().join().index();
    List<CommittedEntry> entries =
        Entries.readEntries(cluster.getLog(OBSERVER), tailedIndex + 1, lastIndex, Set.of(0));
    for (CommittedEntry entry : entries) {
      for (Slice slice : entry.slices()) {
        assertThat(tailed.put(Entries.decodeText(slice.data()), Entries.toReceipt(entry)))
            .as("duplicate, seed %d", SEED)
            .isNull();
      }
    }
    List<ReplicatedLog> running =
        voters.stream().map(cluster::getLog).filter(Objects::nonNull).toList();
    for (ReplicatedLog log : running) {
      assertThat(Entries.readEntries(log, tailedIndex + 1, lastIndex, Set.of(0)))
          .as("seed %d", SEED)
          .isEqualTo(entries);
    }
    tailedIndex = lastIndex;
    running.forEach(log -> log.truncateThrough(lastIndex));
    running.forEach(log -> Entries.truncateThrough(log, lastIndex));
  }
}
