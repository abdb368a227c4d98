package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Writers that run until closed. A failed submission fails the test. */
final class Workload implements AutoCloseable {
  private static final int WRITERS_PER_NODE = 8;

  private final Map<String, Receipt> receipts = new ConcurrentHashMap<>();
  private final List<CompletableFuture<?>> writers = new ArrayList<>();
  private volatile boolean running = true;

  Workload(ReplicatedLog... logs) {
    for (int i = 0; i < logs.length * WRITERS_PER_NODE; i++) {
      ReplicatedLog log = logs[i % logs.length];
      String prefix = "writer" + i + "-";
      writers.add(
          Futures.runBlocking(() -> {
            for (int sequence = 0; running; sequence++) {
              receipts.put(
                  prefix + sequence, log.submit(Entries.createEntry(prefix + sequence)).join());
            }
            return prefix;
          }));
    }
  }

  void waitForProgress() {
    int expectedCount = receipts.size() + 100;
    TestCluster.waitUntil("more entries commit", () -> receipts.size() >= expectedCount);
  }

  /** Stops the writers and returns their receipts. */
  Map<String, Receipt> stopAndGetReceipts() {
    close();
    writers.forEach(CompletableFuture::join);
    return receipts;
  }

  @Override
  public void close() {
    running = false;
  }
}
