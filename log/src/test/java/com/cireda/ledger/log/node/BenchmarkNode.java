package com.cireda.ledger.log.node;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.Update;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One node of {@link LogBenchmark}: its share of the load, and a tail of every partition. */
final class BenchmarkNode {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 3);
  private static final int ENTRY_BYTES = Integer.getInteger("entryBytes", 8_000);
  private static final int ENTRIES_PER_SECOND = Integer.getInteger("entriesPerSecond", 3_500);
  private static final int BULK_MEGABYTES_PER_SECOND =
      Integer.getInteger("bulkMegabytesPerSecond", 50);
  private static final int IN_FLIGHT_PER_NODE = Integer.getInteger("inFlightPerNode", 0);
  private static final int BULK_ENTRY_BYTES = 200_000;
  private static final int PARTITION_COUNT = 64;
  private static final int SLICES_PER_ENTRY = 20;

  private final ReplicatedLog log;
  private final long nodeToken = new SecureRandom().nextLong();
  private final Semaphore window = new Semaphore(IN_FLIGHT_PER_NODE);
  private final AtomicLong failureCount = new AtomicLong();
  private LongStream.Builder waitsNanos = LongStream.builder();
  private long byteCount;
  private long startNanos;
  private Duration startCpuTime = Duration.ZERO;

  private BenchmarkNode(ReplicatedLog log) {
    this.log = log;
  }

  public static void main(String[] arguments) throws IOException {
    ReplicatedLog log = NodeProcess.openLog(arguments);
    TestCluster.waitUntil("the log is ready", () -> log.getStatus().waitingFor().isEmpty());
    IO.println("ready");
    IO.readln();
    BenchmarkNode node = new BenchmarkNode(log);
    Thread.ofPlatform().name("tail").daemon().start(node::runTail);
    Thread.ofPlatform()
        .name("load")
        .daemon()
        .start(() -> node.runLoad(ENTRY_BYTES, ENTRIES_PER_SECOND, true));
    Thread.ofPlatform()
        .name("bulk")
        .daemon()
        .start(() -> node.runLoad(BULK_ENTRY_BYTES, BULK_MEGABYTES_PER_SECOND * 5, false));
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      IO.println(line.equals("reset") ? node.resetStatistics() : node.formatReport());
    }
  }

  /** Poisson arrivals, or a closed loop if {@code inFlightPerNode} is set. */
  private void runLoad(int entryBytes, int clusterRate, boolean measured) {
    SplittableRandom random = new SplittableRandom(nodeToken + entryBytes);
    int sliceBytes = entryBytes / SLICES_PER_ENTRY;
    byte[] data = new byte[entryBytes]; // Random throughout, so that the log cannot compress it.
    random.nextBytes(data);
    List<Slice> slices =
        IntStream.range(0, SLICES_PER_ENTRY)
            .mapToObj(
                i -> new Slice(3 * i, ByteBuffer.wrap(data).slice(i * sliceBytes, sliceBytes)))
            .toList();
    long dueNanos = System.nanoTime();
    while (clusterRate > 0) {
      if (measured && IN_FLIGHT_PER_NODE > 0) {
        window.acquireUninterruptibly();
        dueNanos = System.nanoTime();
      } else {
        dueNanos += (long) (random.nextExponential() * 1e9 * NODE_COUNT / clusterRate);
        while (dueNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
      }
      String key = "device/" + random.nextInt(8_000);
      ByteBuffer marker =
          ByteBuffer.allocate(16).putLong(0, measured ? nodeToken : 0).putLong(8, dueNanos);
      var _ =
          log.submit(
                  new LogEntry(
                      List.of(new Condition(key, 0, Long.MAX_VALUE)),
                      List.of(new Update.ToEntryIndex(key)),
                      slices,
                      marker))
              .whenComplete((receipt, failure) -> {
                if (failure != null && failureCount.getAndIncrement() == 0) {
                  System.err.println("first failure: " + failure.getMessage());
                }
              });
    }
  }

  private void runTail() {
    try (LogTail tail =
        log.openTail(1, IntStream.range(0, PARTITION_COUNT).boxed().collect(Collectors.toSet()))) {
      while (true) {
        for (CommittedEntry entry : tail.poll(TestCluster.TIMEOUT)) {
          recordEntry(entry);
          log.truncateThrough(entry.index() - 40_000);
        }
      }
    } catch (InterruptedException | LogTruncatedException e) {
      throw new IllegalStateException(e);
    }
  }

  private synchronized void recordEntry(CommittedEntry entry) {
    for (Slice slice : entry.slices()) {
      byteCount += slice.data().remaining();
    }
    if (entry.broadcast() != null && entry.broadcast().getLong(0) == nodeToken) {
      waitsNanos.add(System.nanoTime() - entry.broadcast().getLong(8));
      window.release();
    }
  }

  private synchronized LogStatus.Role resetStatistics() {
    waitsNanos = LongStream.builder();
    byteCount = 0;
    startNanos = System.nanoTime();
    startCpuTime = getCpuTime();
    return log.getStatus().role();
  }

  private synchronized String formatReport() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cores = getCpuTime().minus(startCpuTime).toMillis() / 1e3 / seconds;
    long[] waits = waitsNanos.build().sorted().toArray();
    waitsNanos = LongStream.builder();
    LogStatus status = log.getStatus();
    return String.format(
        Locale.ROOT,
        "%-9s term %d: submitted %.0f/s, tailed %.0f MB/s, p50 %.2f ms, p99 %.2f ms, max %.0f ms, %.2f cores, %d failed",
        status.role(),
        status.term(),
        waits.length / seconds,
        byteCount / 1e6 / seconds,
        waits[waits.length / 2] / 1e6,
        waits[waits.length * 99 / 100] / 1e6,
        waits[waits.length - 1] / 1e6,
        cores,
        failureCount.get());
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
