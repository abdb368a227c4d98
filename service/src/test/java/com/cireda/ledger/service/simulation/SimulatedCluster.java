package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.partition.RecentRows;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.SyncCommit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Three in-memory nodes behind the {@link Cluster} port, with every fault that it permits. */
final class SimulatedCluster {
  private static final int NODE_COUNT = 3;
  private static final int FAULT_PERCENT = 3;

  private final Random random;
  private final Scheduler scheduler;
  private final SimulatedLog log;
  private final List<SimulatedNode> nodes;
  private final List<Runnable> delayedCommits = new ArrayList<>();
  private final Coverage coverage;
  private boolean faultsEnabled;
  private boolean failsOnWait;
  private int readCount;

  SimulatedCluster(Random random, Scheduler scheduler, Coverage coverage, long startTime) {
    this(random, scheduler, coverage, startTime, EngineFeature.LATEST_VERSION);
  }

  SimulatedCluster(
      Random random, Scheduler scheduler, Coverage coverage, long startTime, int engineVersion) {
    this.random = random;
    this.scheduler = scheduler;
    this.coverage = coverage;
    log = new SimulatedLog(startTime);
    // Comparing the first node with the others proves that a memo equals a local evaluation.
    nodes =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(index -> new SimulatedNode(this, log, index == 0))
            .toList();
    log.raiseEngineVersion(engineVersion);
  }

  /** Connects to a random node. {@code onAdmitted} gets each admitted entry's system time. */
  Cluster connectGateway(LongConsumer onAdmitted) {
    return connectGateway(onAdmitted, () -> {});
  }

  Cluster connectGateway(LongConsumer onAdmitted, Runnable beforeSubmit) {
    return new Connection(pickNode(), onAdmitted, beforeSubmit);
  }

  /** Counts the gateways' reads of partitions. */
  int getReadCount() {
    return readCount;
  }

  /** Returns false, and abandons {@code request}, if it waits for an entry that the log lacks. */
  boolean runUnlessBlocked(Runnable request) {
    failsOnWait = true;
    try {
      request.run();
      return true;
    } catch (CancellationException _) {
      return false;
    } finally {
      failsOnWait = false;
    }
  }

  Coverage getCoverage() {
    return coverage;
  }

  SimulatedLog getLog() {
    return log;
  }

  Position getLastPosition() {
    return log.getLastPosition();
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  SimulatedNode pickNode() {
    return nodes.get(random.nextInt(NODE_COUNT));
  }

  void enableFaults() {
    faultsEnabled = true;
  }

  void disableFaults() {
    faultsEnabled = false;
    delayedCommits.forEach(Runnable::run);
    delayedCommits.clear();
  }

  /** Applies entries on one node, restarts part of it, or commits a delayed entry. */
  void runBackgroundStep() {
    SimulatedNode node = pickNode();
    int partition = random.nextInt(SimulatedNode.PARTITION_COUNT);
    SimulatedReplica replica = node.getReplica(partition);
    long index = log.getLastPosition().index() - random.nextInt(4);
    int choice = random.nextInt(100);
    if (choice < 1) {
      node.restart();
    } else if (choice < 4) {
      replica.crash();
    } else if (choice < 6) {
      replica.installCopyOf(pickNode().getReplica(partition));
    } else if (choice < 14) {
      replica.flush();
    } else if (choice < 20 && !delayedCommits.isEmpty()) {
      delayedCommits.remove(random.nextInt(delayedCommits.size())).run();
    } else if (choice < 40) {
      node.advanceCatalog(index);
    } else if (choice < 50) {
      String memberId = "m" + random.nextInt(9);
      node.getReplica(node.getCatalog().getPartition(memberId)).loadHead(memberId);
    } else if (choice < 75) {
      replica.routeTo(index);
    } else {
      replica.advanceTo(index);
    }
  }

  List<List<Row>> readReplicas(long index, List<? extends Read> reads) {
    return reads.stream()
        .map(read -> pickNode().getReplica(read.partition()).readRows(index, read))
        .toList();
  }

  private Cluster.Commit appendEntry(Proposal proposal, LongConsumer onAdmitted) {
    Cluster.Commit commit =
        log.appendProposal(proposal, 1 + random.nextInt(2) * random.nextInt(1000));
    // Staging and leases change no answer.
    CatalogChange change = proposal.buildCatalogChange();
    if (commit.admitted()
        && (change == null || !(change.hasStagedRules() || change.hasSplitLease()))) {
      onAdmitted.accept(commit.position().systemTime());
      if (proposal.buildCatalogChange() != null
          && proposal.buildCatalogChange().getUnroutedFactsCount() > 0) {
        coverage.recordSituation("facts routed by the catalog");
      }
    } else {
      coverage.recordSituation("void entry");
    }
    return commit;
  }

  private boolean drawFault() {
    return faultsEnabled && random.nextInt(100) < FAULT_PERCENT;
  }

  private final class Connection implements Cluster {
    private final SimulatedNode node;
    private final LongConsumer onAdmitted;
    private final Runnable beforeSubmit;

    Connection(SimulatedNode node, LongConsumer onAdmitted, Runnable beforeSubmit) {
      this.beforeSubmit = beforeSubmit;
      this.node = node;
      this.onAdmitted = onAdmitted;
    }

    @Override
    public Catalog getCatalog() {
      return node.getCatalog();
    }

    @Override
    public Commit submitProposal(Proposal proposal) {
      beforeSubmit.run();
      beginCall();
      if (drawFault()) {
        delayedCommits.add(() -> appendEntry(proposal, onAdmitted));
        throw new LedgerException(Code.OUTCOME_UNKNOWN, "injected: the commit is delayed");
      }
      Commit commit = appendEntry(proposal, onAdmitted);
      scheduler.suspendCurrentTask();
      if (drawFault()) {
        throw new LedgerException(Code.OUTCOME_UNKNOWN, "injected: the reply is lost");
      }
      return commit;
    }

    @Override
    public CompletableFuture<SyncCommit> submitSync(Proposal proposal) {
      return CompletableFuture.supplyAsync(
          () -> collectRows(submitProposal(proposal)), Runnable::run);
    }

    private SyncCommit collectRows(Commit commit) {
      long index = commit.position().index();
      var rowsByPartition = new HashMap<Integer, List<byte[]>>();
      var recentRows = new HashMap<Integer, byte[]>();
      for (int partition : log.getEntry(index).slices().keySet()) {
        SimulatedReplica replica = pickNode().getReplica(partition);
        List<byte[]> rows = replica.awaitSyncRows(index);
        if (rows != null && !drawFault()) {
          rowsByPartition.put(partition, rows);
          recentRows.put(partition, replica.getPushedRecentRows(index));
        }
      }
      return new SyncCommit(
          commit,
          rowsByPartition,
          (partition, key) ->
              RecentRows.findPushedRow(recentRows.getOrDefault(partition, new byte[0]), key));
    }

    @Override
    public void startBlockingTask(Runnable task) {
      task.run();
    }

    @Override
    public <T> T runBulkComputation(Supplier<T> computation) {
      return computation.get();
    }

    @Override
    public Position commitBarrier() {
      beginCall();
      return appendEntry(new Proposal(), _ -> {}).position();
    }

    @Override
    public void awaitCatalog(long index) {
      beginCall();
      while (log.getLastPosition().index() < index) {
        if (failsOnWait) {
          throw new CancellationException();
        }
        // A lease would last thousands of the usual ticks.
        boolean hasLease =
            !node.getCatalog()
                .getSplitLeases()
                .listMemberIds(log.getLastPosition().systemTime())
                .isEmpty();
        appendEntry(new Proposal().advanceClock(hasLease ? 1_000_000 : 0), _ -> {});
      }
      node.advanceCatalog(index);
    }

    @Override
    public List<List<Row>> readRows(long index, List<? extends Read> reads) {
      beginCall();
      readCount++;
      return readReplicas(index, reads);
    }

    private void beginCall() {
      scheduler.suspendCurrentTask();
      if (drawFault()) {
        throw new LedgerException(Code.UNAVAILABLE, "injected: timeout");
      }
    }
  }
}
