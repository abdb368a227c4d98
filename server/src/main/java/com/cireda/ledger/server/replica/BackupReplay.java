package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.service.transaction.LedgerException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Replays the log into checkpoints taken at different indexes until all are at the same one. */
public final class BackupReplay {
  private BackupReplay() {}

  private interface Replay {
    void applyEntries(CatalogReplica catalog, SliceRouter router)
        throws IOException, InterruptedException, LogTruncatedException;
  }

  /** Leaves every store in {@code directory} flushed at {@code index}, which none has passed. */
  public static void replayThrough(
      long index, StoreDirectory directory, ReplicatedLog log, ApplyContext context)
      throws IOException, InterruptedException, LogTruncatedException {
    replayThrough(index, directory, log, context, System::nanoTime);
  }

  static void replayThrough(
      long index,
      StoreDirectory directory,
      ReplicatedLog log,
      ApplyContext context,
      LongSupplier nanoClock)
      throws IOException, InterruptedException, LogTruncatedException {
    var numbers = IntStream.range(0, context.partitionCount()).boxed().collect(Collectors.toSet());
    var _ =
        replayStores(
            directory,
            context,
            new ArrayList<>(),
            nanoClock,
            (catalog, router) -> {
              try (var follower = new LogFollower(log, numbers, catalog, router, "")) {
                if (!follower.routeThrough(index, ReplayMonitor.STALL_TIMEOUT)) {
                  throw new IOException(
                      "the log did not deliver index " + (follower.getIndex() + 1));
                }
              }
            });
  }

  /**
   * Applies all of {@code tail}, and returns the final topology. Merges and splits read the stores
   * in {@code directory}.
   *
   * @param latest the last known topology, which may follow the end of {@code tail}
   */
  public static Topology replayOffline(
      LogTail tail, Topology latest, StoreDirectory directory, int partitionCount)
      throws IOException, InterruptedException {
    var partitions = new ArrayList<PartitionReplica>();
    try (var workers = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      ApplyContext.ImportReader reader = (index, reads) -> readRows(partitions, index, reads);
      var context =
          new ApplyContext(
              partitionCount, RuleBundles::compile, workers, workers, SyncRowSink.NONE, reader);
      return replayStores(
          directory,
          context,
          partitions,
          System::nanoTime,
          (catalog, router) -> {
            // A suspension is logged after the entry from which it applies.
            if (latest.version() > catalog.getTopology().version()) {
              catalog.setFinalSuspensions(latest);
            }
            try (var follower = new LogFollower(_ -> tail, catalog, router, "")) {
              var _ = follower.routeThrough(Long.MAX_VALUE, Duration.ZERO);
            }
          });
    } catch (LogTruncatedException e) {
      throw new IOException(e);
    }
  }

  /** Adds the replicas that it opens to {@code partitions}. */
  private static Topology replayStores(
      StoreDirectory directory,
      ApplyContext context,
      List<PartitionReplica> partitions,
      LongSupplier nanoClock,
      Replay replay)
      throws IOException, InterruptedException, LogTruncatedException {
    var opened = new ArrayList<Replica>();
    var monitor = new ReplayMonitor(partitions, nanoClock);
    try {
      var catalog =
          new CatalogReplica(
              directory.openStore(Replica.CATALOG_ID),
              context.partitionCount(),
              context.ruleCompiler());
      opened.add(catalog);
      for (int number = 0; number < context.partitionCount(); number++) {
        partitions.add(
            new PartitionReplica(
                number,
                directory.openStore(number),
                catalog.getCatalog(),
                context,
                context.partitionCount()));
        opened.add(partitions.getLast());
        partitions.getLast().setImportTimeout(monitor::isStalled);
      }
      SliceRouter router = SliceRouter.createFor(partitions.size(), partitions);
      replay.applyEntries(catalog, router);
      long index = router.getPosition().index();
      if (!monitor.awaitIndex(index)) {
        throw new IOException("a copied partition could not be replayed through index " + index);
      }
      for (Replica replica : opened) {
        replica.saveProgress();
        replica.getStore().flush();
      }
      return catalog.getTopology();
    } finally {
      opened.forEach(Replica::close);
    }
  }

  private static List<List<Row>> readRows(
      List<PartitionReplica> partitions, long index, List<? extends Read> reads) {
    List<PartitionReplica> sources =
        reads.stream().map(read -> partitions.get(read.partition())).distinct().toList();
    try {
      if (PartitionReplica.awaitAll(
          sources, index, System.nanoTime() + ReplayMonitor.STALL_TIMEOUT.toNanos())) {
        return reads.stream()
            .map(read -> read.execute(partitions.get(read.partition()).getStore()))
            .toList();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new LedgerException(
        LedgerException.Code.UNAVAILABLE, "a partition has not reached index " + index);
  }
}
