package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.Update;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Writes and reads entries whose only slice is a text in partition 0. */
final class Entries {
  private Entries() {}

  static ByteBuffer encodeText(String text) {
    return StandardCharsets.UTF_8.encode(text);
  }

  static String decodeText(ByteBuffer data) {
    return StandardCharsets.UTF_8.decode(data.duplicate()).toString();
  }

  /** Returns ASCII text that keeps its size in the log, because it does not compress. */
  static String createFiller(int byteCount) {
    var random = new SplittableRandom(byteCount);
    var filler = new StringBuilder(byteCount);
    random.ints(byteCount, 0, 128).forEach(filler::appendCodePoint);
    return filler.toString();
  }

  static LogEntry createEntry(String text) {
    return new LogEntry(List.of(), List.of(), List.of(new Slice(0, encodeText(text))), null);
  }

  /** Raises the register {@code key} from {@code expected} by one. */
  static LogEntry createIncrement(String key, long expected) {
    return new LogEntry(
        List.of(new Condition(key, expected, expected)),
        List.of(new Update.ToValue(key, expected + 1)),
        List.of(new Slice(0, encodeText(key + "=" + expected))),
        null);
  }

  static Map<String, Receipt> writeEntries(ReplicatedLog log, String prefix, int entryCount) {
    Map<String, CompletableFuture<Receipt>> futures = new HashMap<>();
    for (int i = 0; i < entryCount; i++) {
      futures.put(prefix + i, log.submit(createEntry(prefix + i)));
    }
    return futures.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().join()));
  }

  /** Reads the range inclusively, checking that indexes are dense and times strictly increase. */
  static List<CommittedEntry> readEntries(
      ReplicatedLog log, long firstIndex, long lastIndex, Set<Integer> partitions)
      throws InterruptedException, LogTruncatedException {
    List<CommittedEntry> entries = new ArrayList<>();
    try (LogTail tail = log.openTail(firstIndex, partitions)) {
      while (firstIndex + entries.size() <= lastIndex) {
        List<CommittedEntry> batch = tail.poll(TestCluster.TIMEOUT);
        assertThat(batch).as("entries from index %d", firstIndex + entries.size()).isNotEmpty();
        entries.addAll(batch);
      }
    }
    for (int i = 0; i < entries.size(); i++) {
      assertThat(entries.get(i).index()).isEqualTo(firstIndex + i);
      assertThat(entries.get(i).systemTimeMicros())
          .isGreaterThan(i == 0 ? 0 : entries.get(i - 1).systemTimeMicros());
    }
    return entries.subList(0, (int) (lastIndex - firstIndex + 1));
  }

  /** Returns every text from {@code firstIndex} on with its receipt, and fails on a duplicate. */
  static Map<String, Receipt> readTexts(ReplicatedLog log, long firstIndex)
      throws InterruptedException, LogTruncatedException {
    return readEntries(log, firstIndex, log.submitBarrier().join().index(), Set.of(0)).stream()
        .filter(entry -> !entry.slices().isEmpty())
        .collect(
            Collectors.toMap(
                entry -> decodeText(entry.slices().getFirst().data()), Entries::toReceipt));
  }

  static Receipt toReceipt(CommittedEntry entry) {
    return new Receipt(entry.index(), entry.systemTimeMicros(), entry.admitted());
  }

  static void truncateThrough(ReplicatedLog log, long index) {
    log.truncateThrough(index);
    TestCluster.waitUntil(
        "the log is truncated", () -> log.getStatus().firstRetainedIndex() == index + 1);
  }
}
