package com.cireda.ledger.server.replica;

import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Replays the log into checkpoints taken at different indexes until all are at the same one. */
public final class BackupReplay {
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  private BackupReplay() {}

  /** Leaves every store in {@code directory} flushed at {@code index}, which none has passed. */
  public static void replayThrough(
      long index, StoreDirectory directory, ReplicatedLog log, ApplyContext context)
      throws IOException, InterruptedException, LogTruncatedException {
    var opened = new ArrayList<Replica>();
    try {
      var catalog =
          new CatalogReplica(
              directory.openStore(Replica.CATALOG_ID),
              context.partitionCount(),
              context.ruleCompiler());
      opened.add(catalog);
      var partitions = new ArrayList<PartitionReplica>();
      for (int number = 0; number < context.partitionCount(); number++) {
        partitions.add(
            new PartitionReplica(
                number,
                directory.openStore(number),
                catalog.getCatalog(),
                context,
                context.partitionCount()));
        opened.add(partitions.getLast());
        partitions.getLast().setMaxImportStall(STALL_TIMEOUT);
      }
      replayLog(index, catalog, partitions, log);
      for (Replica replica : opened) {
        replica.saveProgress();
        replica.getStore().flush();
      }
    } finally {
      opened.forEach(Replica::close);
    }
  }

  private static void replayLog(
      long index, CatalogReplica catalog, List<PartitionReplica> partitions, ReplicatedLog log)
      throws IOException, InterruptedException, LogTruncatedException {
    SliceRouter router = SliceRouter.createFor(partitions.size(), partitions);
    var numbers = partitions.stream().map(Replica::getStoreId).collect(Collectors.toSet());
    try (var follower = new LogFollower(log, numbers, catalog, router, "")) {
      if (!follower.routeThrough(index, STALL_TIMEOUT)) {
        throw new IOException("the log did not deliver index " + (follower.getIndex() + 1));
      }
    }
    long deadlineNanos = System.nanoTime() + STALL_TIMEOUT.toNanos();
    if (!PartitionReplica.awaitAll(partitions, index, deadlineNanos)) {
      throw new IOException("a copied partition could not be replayed through index " + index);
    }
  }
}
