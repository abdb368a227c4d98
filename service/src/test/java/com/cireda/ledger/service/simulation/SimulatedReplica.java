package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.apply.ReplicaHost;
import com.cireda.ledger.engine.apply.SliceOutline;
import com.cireda.ledger.engine.apply.SliceQueue;
import com.cireda.ledger.engine.apply.SliceTask;
import com.cireda.ledger.engine.chart.SnapshotThresholds;
import com.cireda.ledger.engine.evaluation.DueMemberScanner;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.partition.ChartRows;
import com.cireda.ledger.engine.partition.Partition;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.engine.summary.EncodedChartRead;
import com.cireda.ledger.model.Recomputation;
import com.cireda.ledger.model.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** One partition on the production {@link SliceQueue}. Its worker runs only when it is called. */
final class SimulatedReplica implements ReplicaHost {
  private record Checkpoint(InMemoryStore store, long index) {}

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final int number;
  private final boolean ignoresMemos;
  private final ArrayDeque<Runnable> work = new ArrayDeque<>();
  private final Map<Long, List<byte[]>> publishedRows = new HashMap<>();
  private final Map<Long, byte[]> pushedRecentRows = new HashMap<>();
  private final InMemoryMemberCache memberCache = new InMemoryMemberCache();
  private Checkpoint flushed = new Checkpoint(new InMemoryStore(), 0);
  private InMemoryStore store;
  private Partition partition;
  private SliceQueue queue;
  private long routedIndex;

  /** With {@code ignoresMemos}, it evaluates every recomputed member itself, and caches none. */
  SimulatedReplica(SimulatedCluster cluster, SimulatedNode node, int number, boolean ignoresMemos) {
    this.cluster = cluster;
    this.node = node;
    this.number = number;
    this.ignoresMemos = ignoresMemos;
    crash();
  }

  /** Queues the slices up to {@code index}, as the apply loop does while the worker is slow. */
  void routeTo(long index) {
    while (routedIndex < index) {
      SimulatedLog.Entry entry = cluster.getLog().getEntry(++routedIndex);
      node.advanceCatalog(routedIndex);
      Slice slice = entry.slices().get(number);
      if (slice != null) {
        byte[] data = (ignoresMemos ? removeMemos(slice) : slice).toByteArray();
        queue.addSlice(
            new SliceTask(entry.position(), new SliceOutline(ByteBuffer.wrap(data)), 0, 0, null));
      }
    }
  }

  void advanceTo(long index) {
    routeTo(index);
    while (getAppliedIndex() < index) {
      work.remove().run();
    }
  }

  long getAppliedIndex() {
    return queue.getOldest() == null ? routedIndex : queue.getOldest().position().index() - 1;
  }

  InMemoryMemberCache getMemberCache() {
    return memberCache;
  }

  InMemoryStore getStore() {
    return store;
  }

  void flush() {
    flushed = new Checkpoint(store.copyCommitted(), getAppliedIndex());
  }

  /** Loses every cache on the heap, queued slice and commit since the last flush. */
  void crash() {
    work.clear();
    store = flushed.store().copyCommitted();
    routedIndex = flushed.index();
    node.advanceCatalog(routedIndex);
    memberCache.removeEntriesAfter(routedIndex == 0 ? 0 : getSystemTime(routedIndex));
    // Comparing the nodes also proves that a snapshot gives the results of the whole chart.
    partition =
        new Partition(
            number,
            16 << 10,
            new SnapshotThresholds(0, 0, number % 2 * 400),
            ignoresMemos ? MemberCache.NONE : memberCache,
            store);
    queue = new SliceQueue(partition, node.getCatalog(), this);
  }

  void installCopyOf(SimulatedReplica peer) {
    peer.flush();
    flushed = peer.flushed;
    memberCache.clear();
    crash();
  }

  List<Row> readRows(long index, Read read) {
    advanceTo(index);
    return read instanceof EncodedChartRead chart
        ? EncodedChartRead.encodeAnswer(
            partition
                .getCachedCharts()
                .findOrDeriveChart(chart.memberId(), getEnvironment(chart.asOf()), chart.asOf()))
        : read.execute(store);
  }

  /** Returns the members that background recomputation would propose. */
  SortedSet<String> findOutdatedMembers() {
    var memberIds = new TreeSet<>(partition.getPendingMembers().listMemberIds());
    long appliedTime = getSystemTime(getAppliedIndex());
    DueMemberScanner scanner = partition.getDueMemberScanner();
    if (scanner.mayHaveDueMembers(node.getCatalog(), appliedTime)) {
      memberIds.addAll(scanner.findDueMembers(node.getCatalog(), appliedTime));
    }
    return memberIds;
  }

  /** Evaluates at {@code index}, at or before this replica's, as when apply runs concurrently. */
  Recomputation prepareRecomputation(String memberId, long index) {
    return partition
        .getEvaluationPreparer()
        .prepareRecomputation(node.getCatalog(), getSystemTime(index), memberId);
  }

  @Override
  public Transaction beginTransaction() {
    return new StoreTransaction();
  }

  @Override
  public void runOnWorker(Priority priority, Runnable step) {
    work.add(step);
  }

  @Override
  public void publishSyncRows(SliceTask task, List<byte[]> rows) {
    SliceTask oldest = queue.getOldest();
    cluster
        .getCoverage()
        .recordSituation(
            oldest == null
                ? "sync on the loop"
                : oldest.equals(task) ? "sync on a worker" : "sync that passes a slice");
    publishedRows.put(task.position().index(), rows);
    pushedRecentRows.put(task.position().index(), queue.encodeRecentRows(task, rows));
  }

  byte[] getPushedRecentRows(long index) {
    return pushedRecentRows.getOrDefault(index, new byte[0]);
  }

  /** Returns what it published for the sync at {@code index}, running the worker only if needed. */
  List<byte[]> awaitSyncRows(long index) {
    routeTo(index);
    if (!publishedRows.containsKey(index)) {
      advanceTo(index);
    }
    List<byte[]> rows = publishedRows.get(index);
    var sync = new SyncSlice(cluster.getLog().getEntry(index).slices().get(number).toByteArray());
    if (rows == null || !ChartRows.needsCharts(sync, getSystemTime(index), rows)) {
      return rows;
    }
    advanceTo(index);
    long systemTime = getSystemTime(index);
    return ChartRows.appendCharts(
        sync,
        systemTime,
        rows,
        id -> {
          EncodedChart chart =
              partition.getCachedCharts().findChart(id, getEnvironment(systemTime), systemTime);
          cluster.getCoverage().recordSituation(chart == null ? "new chart" : "cached chart");
          return chart;
        });
  }

  private Environment getEnvironment(long systemTime) {
    return node.getCatalog().getEnvironments().get(systemTime);
  }

  void loadHead(String memberId) {
    long appliedTime = getSystemTime(getAppliedIndex());
    partition.loadHead(memberId, appliedTime);
    partition.prepareMember(node.getCatalog(), appliedTime, memberId);
  }

  @Override
  public CompletionStage<List<List<Row>>> readImports(long index, List<Read> reads) {
    return CompletableFuture.supplyAsync(() -> cluster.readReplicas(index, reads), work::add);
  }

  @Override
  public void reportProgress() {}

  @Override
  public void reportFailure(Throwable cause) {
    work.addFirst(() -> {
      throw new AssertionError("partition " + number + " failed", cause);
    });
  }

  private long getSystemTime(long index) {
    return cluster.getLog().getEntry(index).position().systemTime();
  }

  private static Slice removeMemos(Slice slice) {
    var stripped = slice.toBuilder().clearRecomputations();
    for (Recomputation recomputation : slice.getRecomputationsList()) {
      stripped.addRecomputationsBuilder().setMemberId(recomputation.getMemberId());
    }

    return stripped.build();
  }

  private final class StoreTransaction extends InMemoryWrites implements Transaction {
    private final long initialReadCount = store.getReadCount();

    @Override
    public boolean canCommitWithoutWaiting(Position position) {
      return routedIndex % 7 != 0;
    }

    @Override
    public void commit(Position position) {
      Slice slice = cluster.getLog().getEntry(position.index()).slices().get(number);
      if (!ignoresMemos
          && slice.getRecomputationsList().stream().anyMatch(Recomputation::hasResult)) {
        cluster
            .getCoverage()
            .recordSituation(
                store.getReadCount() == initialReadCount ? "memo applied" : "memo rejected");
      }

      moveTo(store);
    }
  }
}
