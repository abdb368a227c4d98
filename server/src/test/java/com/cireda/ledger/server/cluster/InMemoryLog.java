package com.cireda.ledger.server.cluster;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.server.replica.EntryControls;
import com.google.common.reflect.Reflection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** The committed entries of a cluster with one partition. Thread-safe. */
final class InMemoryLog {
  private static final long ENTRY_INTERVAL_MICROS = 60_000;

  /** {@code slice} is empty in an entry without one. */
  private record Entry(ByteBuffer slice, ByteBuffer control) {}

  private final List<Entry> entries = new ArrayList<>();

  synchronized Receipt appendEntry(byte[] slice, ByteBuffer control) {
    entries.add(new Entry(ByteBuffer.wrap(slice), control));
    notifyAll();
    return new Receipt(entries.size(), entries.size() * ENTRY_INTERVAL_MICROS, true);
  }

  /** Loses the entries after {@code index}. Tails do not notice, as if its clock were behind. */
  synchronized void discardEntriesAfter(long index) {
    entries.subList(Math.toIntExact(index), entries.size()).clear();
  }

  synchronized long getLastIndex() {
    return entries.size();
  }

  /** Returns one node's access, which passes each slice through {@code sliceFilter}. */
  ReplicatedLog connectNode(UnaryOperator<ByteBuffer> sliceFilter) {
    return Reflection.newProxy(
        ReplicatedLog.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "submitBarrier" ->
                  CompletableFuture.completedFuture(
                      appendEntry(new byte[0], EntryControls.encodePlain()));
              case "readSystemTime" -> (long) arguments[0] * ENTRY_INTERVAL_MICROS;
              case "openTail" -> new Tail((long) arguments[0], sliceFilter);
              case "getStatus" -> getStatus();
              case "isIdleAt" -> false;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private synchronized LogStatus getStatus() {
    return new LogStatus(
        LogStatus.Role.NON_VOTER,
        null,
        1,
        List.of(),
        List.of(),
        entries.size(),
        1,
        0,
        Map.of(),
        List.of(),
        null);
  }

  private synchronized List<Entry> awaitEntries(int firstIndex, Duration timeout)
      throws InterruptedException {
    if (entries.size() < firstIndex) {
      TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
    }
    return List.copyOf(entries.subList(Math.min(firstIndex - 1, entries.size()), entries.size()));
  }

  private final class Tail implements LogTail {
    private final UnaryOperator<ByteBuffer> sliceFilter;
    private int nextIndex;

    Tail(long firstIndex, UnaryOperator<ByteBuffer> sliceFilter) {
      nextIndex = Math.toIntExact(firstIndex);
      this.sliceFilter = sliceFilter;
    }

    @Override
    public List<CommittedEntry> poll(Duration timeout) throws InterruptedException {
      var polled = new ArrayList<CommittedEntry>();
      for (Entry entry : awaitEntries(nextIndex, timeout)) {
        List<Slice> slices =
            entry.slice().hasRemaining()
                ? List.of(new Slice(0, sliceFilter.apply(entry.slice().duplicate())))
                : List.of();
        polled.add(
            new CommittedEntry(
                nextIndex,
                nextIndex * ENTRY_INTERVAL_MICROS,
                true,
                slices,
                null,
                entry.control().duplicate()));
        nextIndex++;
      }
      return polled;
    }

    @Override
    public void close() {}
  }
}
