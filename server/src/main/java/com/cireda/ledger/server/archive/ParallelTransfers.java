package com.cireda.ledger.server.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Overlaps the waits of several uploads or downloads. */
final class ParallelTransfers {
  private ParallelTransfers() {}

  /** Returns the results in order. The first failure in that order interrupts the others. */
  static <T> List<T> runTransfers(int threadCount, List<Callable<T>> transfers)
      throws IOException, InterruptedException {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("archive-transfer-", 0).daemon().factory())) {
      try {
        var results = new ArrayList<T>();
        for (Future<T> transfer : transfers.stream().map(threads::submit).toList()) {
          results.add(transfer.get());
        }
        return results;
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
      } finally {
        threads.shutdownNow();
      }
    }
  }
}
