package com.cireda.ledger.server.replica;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.cireda.ledger.engine.writes.MemberException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.topology.PartitionNames;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.EvaluationFailure;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the open replicas equal to those that the topology assigns to this node: opens missing
 * ones, replaces failed ones and deletes the rest. One thread calls {@link #reconcileReplicas}
 * repeatedly.
 */
public final class ReplicaSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);

  /** Opening and closing a store mostly waits for fsync. */
  private static final int FILE_THREAD_COUNT = 8;

  private final String nodeId;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final ApplyContext context;
  private final StoreRecovery recovery;
  private final ServedDigests servedDigests;
  private final ExecutorService catchUpThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("catch-up-", 0).daemon().factory());
  private final Map<Integer, EvaluationFailure> evaluationFailures = new ConcurrentHashMap<>();
  private boolean hasOpenedStores;

  public ReplicaSupervisor(
      String nodeId,
      ReplicatedLog log,
      LocalReplicas replicas,
      ApplyContext context,
      StoreDirectory directory,
      CheckpointSource checkpoints) {
    this.nodeId = nodeId;
    this.log = log;
    this.replicas = replicas;
    this.context = context;
    servedDigests = directory.readServedDigests();
    recovery = new StoreRecovery(log, directory, checkpoints, servedDigests);
  }

  /** Stores the digests that the next replay must reach. One thread calls this periodically. */
  public void recordServedDigests() throws IOException {
    servedDigests.recordDigests(replicas.listReplicas());
  }

  /** Makes one pass. Throws {@link ExecutionException} while the log has no quorum. */
  public void reconcileReplicas() throws IOException, InterruptedException, ExecutionException {
    if (!hasOpenedStores) {
      hasOpenedStores = true;
      openStoresAhead();
    }
    ApplyLoop applyLoop = replicas.getApplyLoop();
    if (applyLoop == null) {
      openCatalog();
    } else if (applyLoop.getCatalog().getFailure() != null) {
      closeAll(applyLoop);
    } else if (applyLoop.getCatalog().isCaughtUp()) {
      // An earlier topology could name this node for other partitions than the current one.
      recovery.clearFault(Replica.CATALOG_ID);
      reconcilePartitions(applyLoop);
    }
  }

  /** Uses the time that the log takes to recover and to elect a leader. */
  private void openStoresAhead() {
    try (ExecutorService fileThreads = Executors.newFixedThreadPool(FILE_THREAD_COUNT)) {
      IntStream.range(Replica.CATALOG_ID, context.partitionCount())
          .forEach(storeId -> fileThreads.execute(() -> recovery.openStoreAhead(storeId)));
    }
  }

  private void openCatalog() throws IOException, InterruptedException, ExecutionException {
    if (recovery.isWaiting(Replica.CATALOG_ID)) {
      return;
    }
    long headIndex = findHeadIndex();
    if (!recovery.prepareStore(Replica.CATALOG_ID, headIndex)) {
      return;
    }
    CatalogReplica catalog =
        recovery.openReplica(
            Replica.CATALOG_ID,
            headIndex,
            store -> new CatalogReplica(store, context.partitionCount(), context.ruleCompiler()));
    if (catalog != null) {
      LOG.info("Opened the catalog at index {} of {}", catalog.getProgress().index(), headIndex);
      var applyLoop = new ApplyLoop(log, nodeId, catalog, headIndex, context.rowSink());
      replicas.setApplyLoop(applyLoop);
      applyLoop.start();
    }
  }

  private void reconcilePartitions(ApplyLoop applyLoop)
      throws IOException, InterruptedException, ExecutionException {
    Topology topology = applyLoop.getCatalog().getTopology();
    Set<Integer> assigned = topology.findPartitions(nodeId);
    var prepared = new ArrayList<Integer>();
    for (int partition = 0; partition < topology.placements().size(); partition++) {
      PartitionReplica replica = replicas.findPartition(partition);
      boolean isAssigned = assigned.contains(partition);
      if (replica == null && !isAssigned) {
        recovery.deleteStore(partition);
        evaluationFailures.remove(partition);
      } else if (replica == null) {
        if (recovery.prepareStore(partition, applyLoop.getRouter().getPosition().index())) {
          prepared.add(partition);
        }
      } else if (!isAssigned || replica.isStopped() || replica.getFailure() != null) {
        closePartition(applyLoop, replica);
      } else if (replica.isServing()) {
        recovery.clearFault(partition);
        evaluationFailures.remove(partition);
      }
    }
    if (!prepared.isEmpty()) {
      openPartitions(applyLoop, prepared);
    }
  }

  private void openPartitions(ApplyLoop applyLoop, List<Integer> partitions)
      throws InterruptedException, ExecutionException {
    long headIndex = findHeadIndex();
    try (ExecutorService fileThreads = Executors.newFixedThreadPool(FILE_THREAD_COUNT)) {
      partitions.forEach(
          partition -> fileThreads.execute(() -> openPartition(applyLoop, partition, headIndex)));
    }
    List<PartitionReplica> opened =
        partitions.stream().map(replicas::findPartition).filter(Objects::nonNull).toList();
    if (!opened.isEmpty()) {
      catchUpThreads.execute(new CatchUp(log, applyLoop, opened));
    }
  }

  private void openPartition(ApplyLoop applyLoop, int partition, long headIndex) {
    // The highest count of any node, because one that is joining will receive more than it has.
    Topology topology = applyLoop.getCatalog().getTopology();
    int replicaCount =
        topology.members().stream()
            .mapToInt(member -> topology.findPartitions(member.id()).size())
            .reduce(1, Math::max);
    replicas.setPartition(
        partition,
        recovery.openReplica(
            partition,
            headIndex,
            store ->
                new PartitionReplica(
                    partition, store, applyLoop.getCatalog().getCatalog(), context, replicaCount)));
  }

  /** A full log confirms its end instead, or a store that keeps failing to open would grow it. */
  private long findHeadIndex() throws InterruptedException, ExecutionException {
    long committedIndex = log.getStatus().committedIndex();
    return log.isIdleAt(committedIndex) ? committedIndex : log.submitBarrier().get().index();
  }

  private void closePartition(ApplyLoop applyLoop, PartitionReplica replica) {
    replicas.setPartition(replica.getStoreId(), null);
    closeReplica(replica);
    applyLoop.getRouter().removeReplica(replica);
  }

  private void closeReplica(Replica replica) {
    replica.close();
    Throwable failure = replica.getFailure();
    if (failure != null) {
      recovery.recordFault(replica.getStoreId(), failure);
    }
    // Suspending a member at an entry that this node has served would change past answers.
    if (failure instanceof MemberException e
        && !(e.getCause() instanceof StoreException)
        && e.getSystemTime() > replica.getDigests().getServedDigest().getSystemTime()) {
      evaluationFailures.put(
          replica.getStoreId(),
          EvaluationFailure.newBuilder()
              .setMemberId(e.getMemberId())
              .setSystemTime(e.getSystemTime())
              .setInChartWrite(e.isInChartWrite())
              .setDescription(Fault.of(e, null).description())
              .build());
    }
  }

  /** Returns, by partition, the members' failures at which replicas have halted. */
  public Map<Integer, EvaluationFailure> getEvaluationFailures() {
    return Map.copyOf(evaluationFailures);
  }

  public List<Integer> listUnreplayablePartitions() {
    return IntStream.range(0, context.partitionCount())
        .filter(id -> replicas.findPartition(id) == null && recovery.isUnreplayable(id))
        .filter(id -> !evaluationFailures.containsKey(id))
        .boxed()
        .toList();
  }

  private void closeAll(ApplyLoop applyLoop) {
    applyLoop.stop();
    replicas.setApplyLoop(null);
    try (ExecutorService fileThreads = Executors.newFixedThreadPool(FILE_THREAD_COUNT)) {
      for (PartitionReplica replica : replicas.listPartitions()) {
        fileThreads.execute(() -> closePartition(applyLoop, replica));
      }
    }
    closeReplica(applyLoop.getCatalog());
  }

  /**
   * Whether every replica of this node serves, apart from those that fail persistently or wait for
   * an unavailable partition. A partition that it is only receiving has its replicas on other
   * nodes.
   */
  public boolean hasStartedReplicas() {
    Topology topology = replicas.getTopology();
    return replicas.isCatalogServing()
        && listUnservedPartitions(topology).stream()
            .filter(id -> topology.getPlacement(id).replicas().contains(nodeId))
            .allMatch(
                id -> recovery.hasPersistentFault(id) || isDisputed(id) || lacksImportSource(id));
  }

  /** Whether the catalog has failed so often that no partition is expected to open soon. */
  public boolean hasFailedCatalog() {
    return recovery.hasPersistentFault(Replica.CATALOG_ID);
  }

  /** Whether a store is being copied from another node. */
  public boolean isCopying() {
    return recovery.isCopying();
  }

  private boolean isDisputed(int storeId) {
    Replica replica = replicas.findReplica(storeId);
    return replica != null && replica.isDisputed();
  }

  private boolean lacksImportSource(int storeId) {
    return replicas.findReplica(storeId) instanceof PartitionReplica replica
        && replica.lacksImportSource();
  }

  private String describeWait(int storeId) {
    Replica replica = replicas.findReplica(storeId);
    if (replica != null && replica.getStore().hasForeignWrite()) {
      return "another replica's content, or a restore: another program has written to the store";
    }
    if (replica != null && replica.getStore().hasLostTableFiles()) {
      return "another replica's content, or a restore: another program has removed or added table files; if it only compacted them, deleting stores/*/%s while this node is stopped accepts that"
          .formatted(Store.TABLE_RECORD_NAME);
    }
    if (replica != null && replica.getDigests().getServedDigest().getContradicted()) {
      return "another replica: the replay differs from what this node had served; deleting stores/%s while it is stopped accepts that"
          .formatted(ServedDigests.FILE_NAME);
    }
    if (isDisputed(storeId)) {
      return "a majority: the digest differs from another replica's";
    }
    if (lacksImportSource(storeId)) {
      return "the facts of a link change, from a partition that no replica serves";
    }
    return replica != null && replica.isCaughtUp()
        ? "another replica to confirm the digest"
        : recovery.describeStatus(storeId);
  }

  /** Describes the stores of this node that do not serve, grouped by what they wait for. */
  public List<String> listProblems() {
    if (!replicas.isCatalogServing()) {
      return List.of("the catalog waits for " + describeWait(Replica.CATALOG_ID));
    }
    return listUnservedPartitions(replicas.getTopology()).stream()
        .collect(groupingBy(this::describeWait, TreeMap::new, toList()))
        .entrySet()
        .stream()
        .map(group -> PartitionNames.formatRanges(group.getValue()) + " wait for " + group.getKey())
        .toList();
  }

  private List<Integer> listUnservedPartitions(Topology topology) {
    return topology.findPartitions(nodeId).stream()
        .filter(partition -> {
          PartitionReplica replica = replicas.findPartition(partition);
          return replica == null || !replica.isServing();
        })
        .toList();
  }

  /**
   * Flushes and closes every replica. The caller has stopped calling {@link #reconcileReplicas}.
   */
  @Override
  public void close() {
    recovery.close();
    ApplyLoop applyLoop = replicas.getApplyLoop();
    if (applyLoop != null) {
      closeAll(applyLoop);
    }
    catchUpThreads.shutdownNow();
    catchUpThreads.close();
  }
}
