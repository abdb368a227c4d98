package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A log in memory, and the clock of its readers. Time passes only while they poll. */
final class SimulatedLog implements ArchiveClock {
  private final List<CommittedEntry> entries = new ArrayList<>();
  private long systemTime = TimeUnit.DAYS.toMicros(7000);
  private long nanos;
  private long truncatedIndex;

  CommittedEntry appendEntry(Duration delay) {
    systemTime += TimeUnit.MICROSECONDS.convert(delay) + 1;
    long index = getLastIndex() + 1;
    var slice = new Slice(0, ByteBuffer.wrap(Longs.toByteArray(index)));
    entries.add(new CommittedEntry(index, systemTime, true, List.of(slice), null, null));
    return entries.getLast();
  }

  long getLastIndex() {
    return entries.size();
  }

  CommittedEntry getEntry(long index) {
    return entries.get(Math.toIntExact(index - 1));
  }

  void truncateThrough(long index) {
    truncatedIndex = Math.max(truncatedIndex, index);
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public void sleep(Duration duration) {}

  ReplicatedLog createView() {
    return Reflection.newProxy(
        ReplicatedLog.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "submitBarrier" -> {
                CommittedEntry entry = appendEntry(Duration.ZERO);
                yield CompletableFuture.completedFuture(
                    new Receipt(entry.index(), entry.systemTimeMicros(), true));
              }
              case "openTail" -> new Tail((long) arguments[0]);
              case "exportState" -> exportState((long) arguments[0]);
              case "readSystemTime" -> exportState((long) arguments[0]).systemTimeMicros();
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private LogState exportState(long index) throws LogTruncatedException {
    if (index < truncatedIndex) {
      throw new LogTruncatedException(index, truncatedIndex + 1);
    }
    return new LogState(index, getEntry(index).systemTimeMicros(), 0, Map.of());
  }

  private final class Tail implements LogTail {
    private long nextIndex;

    Tail(long firstIndex) {
      nextIndex = firstIndex;
    }

    @Override
    public List<CommittedEntry> poll(Duration timeout) throws LogTruncatedException {
      if (nextIndex <= truncatedIndex) {
        throw new LogTruncatedException(nextIndex, truncatedIndex + 1);
      }
      nanos += timeout.toNanos();
      var _ = appendEntry(timeout);
      var round = List.copyOf(entries.subList(Math.toIntExact(nextIndex - 1), entries.size()));
      nextIndex += round.size();
      return round;
    }

    @Override
    public void close() {}
  }
}
