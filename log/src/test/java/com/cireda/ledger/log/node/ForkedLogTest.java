package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogForkedException;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.format.EntryFormat;
import com.cireda.ledger.log.format.SubmitRequest;
import com.cireda.ledger.log.voter.Voter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log loses committed entries while a reader of them keeps running. */
class ForkedLogTest {
  private static final int LOST_ENTRY_COUNT = 2_000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2 * LOST_ENTRY_COUNT})
  void tailFailsAfterAVouchHasDiscardedItsLastEntry(int newEntryCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2, 1).startAll();
        LogTail tail = cluster.getLog(1).openTail(1, Set.of(0))) {
      writeEntries(cluster.getLog(0), "damaged", 1);
      writeEntries(cluster.getLog(1), "lost", LOST_ENTRY_COUNT);
      Receipt last = cluster.getLog(1).submitBarrier().join();
      while (tail.poll(TestCluster.TIMEOUT).getLast().index() < last.index()) {}
      cluster.crashNodes(0);
      while (!tail.poll(Duration.ofMillis(100)).isEmpty()) {}
      cluster.damageEntry(0, "damaged0");
      cluster.startNodes(0);
      cluster.waitUntilWaitingFor(0, "has no other copy");
      cluster.getLog(0).vouchForDisk();
      Map<String, Receipt> expected = writeEntries(cluster.getLog(1), "new", newEntryCount);

      assertThatExceptionOfType(LogForkedException.class)
          .isThrownBy(() -> tail.poll(TestCluster.TIMEOUT));
      for (int node = 0; node < 2; node++) {
        try (LogTail reopened =
            cluster.getLog(node).openTail(last.index() + 1, last.systemTimeMicros(), Set.of(0))) {
          assertThatExceptionOfType(LogForkedException.class)
              .isThrownBy(() -> reopened.poll(TestCluster.TIMEOUT));
        }
      }
      assertThat(cluster.getLog(1).getStatus().committedIndex())
          .isLessThan(cluster.getLog(0).submitBarrier().join().index());
      assertThat(readTexts(cluster.getLog(1), 1)).isEqualTo(expected);
    }
  }

  @Test
  void retryFromANodeThatKnowsALostIndexCommitsAtMostOnce() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1).startAll()) {
      long lostIndex = cluster.getLog(0).submitBarrier().join().index() + LOST_ENTRY_COUNT;
      var voter = (Voter) TestCluster.readField(cluster.getLog(0), "voter");
      LogEntry entry = Entries.createEntry("retried");

      for (int attempt = 0; attempt < 2; attempt++) {
        ByteBuffer encoded = ByteBuffer.wrap(EntryFormat.encode(entry, 1));
        var request = new SubmitRequest(lostIndex, entry.claims(), encoded);
        var _ = RequestDispatcher.submitLocally(voter, request).join();
      }

      assertThat(readTexts(cluster.getLog(0), 1)).hasSizeLessThanOrEqualTo(1);
    }
  }
}
