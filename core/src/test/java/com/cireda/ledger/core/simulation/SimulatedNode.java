package com.cireda.ledger.core.simulation;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.MemberSync;
import com.cireda.ledger.core.model.Recomputation;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.partition.DueMemberScanner;
import com.cireda.ledger.core.partition.Partition;
import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.rules.RuleBundles;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A catalog and one replica of each partition. Each applies the log only when called. */
final class SimulatedNode {
  static final int PARTITION_COUNT = 3;
  private static final Map<String, RuleBundle> BUNDLES = new ConcurrentHashMap<>();

  private final SimulatedCluster cluster;
  private final SimulatedLog log;
  private final InMemoryStore catalogStore = new InMemoryStore();
  private final List<Replica> replicas;
  private final boolean ignoresMemos;
  private Catalog catalog;

  /** With {@code ignoresMemos}, the node evaluates every recomputed member itself. */
  SimulatedNode(SimulatedCluster cluster, SimulatedLog log, boolean ignoresMemos) {
    this.ignoresMemos = ignoresMemos;
    this.cluster = cluster;
    this.log = log;
    openCatalog(log.getLastPosition());
    replicas = IntStream.range(0, PARTITION_COUNT).mapToObj(Replica::new).toList();
  }

  static RuleBundle compileBundle(String source) {
    return BUNDLES.computeIfAbsent(source, RuleBundles::compile);
  }

  Catalog getCatalog() {
    return catalog;
  }

  Replica getReplica(int partition) {
    return replicas.get(partition);
  }

  void advanceCatalog(long index) {
    while (catalog.getPosition().index() < index) {
      SimulatedLog.Entry entry = log.getEntry(catalog.getPosition().index() + 1);
      if (entry.catalogChange() != null) {
        catalog.applyChange(entry.position().systemTime(), entry.catalogChange(), catalogStore);
        catalogStore.commit();
      }
      catalog.advancePosition(entry.position());
    }
  }

  /** Discards every cache. Requests in flight keep the old catalog, as after a rebuild. */
  void restart() {
    openCatalog(catalog.getPosition());
    replicas.forEach(Replica::restart);
  }

  /** Applies the whole log and returns every stored row. */
  List<String> dumpRows() {
    replicas.forEach(replica -> replica.advanceTo(log.getLastPosition().index()));
    return Stream.concat(Stream.of(catalogStore), replicas.stream().map(replica -> replica.store))
        .flatMap(store -> store.dumpRows().stream())
        .toList();
  }

  private void openCatalog(Position position) {
    catalog = new Catalog(catalogStore, position, PARTITION_COUNT, SimulatedNode::compileBundle);
    // Odd positions leave the index incomplete, as on a node that has just started.
    if (position.index() % 2 == 0) {
      catalog.getDirectory().loadLinkIndex();
    }
  }

  final class Replica {
    private final int number;
    private final InMemoryStore store = new InMemoryStore();
    private Partition partition;
    private long appliedIndex;

    private Replica(int number) {
      this.number = number;
      restart();
    }

    void advanceTo(long index) {
      for (; appliedIndex < index; appliedIndex++) {
        applyNextEntry();
        store.commit();
      }
    }

    /** Crashes between applying an entry and committing its writes. */
    void crash() {
      if (appliedIndex < log.getLastPosition().index()) {
        applyNextEntry();
      }
      store.discardUncommitted();
      restart();
    }

    List<Row> readRows(long index, Read read) {
      advanceTo(index);
      return read.execute(store);
    }

    /** Returns the members that background recomputation would propose. */
    SortedSet<String> findOutdatedMembers() {
      var memberIds = new TreeSet<>(partition.getPendingMembers().listMemberIds());
      long appliedTime = log.getEntry(appliedIndex).position().systemTime();
      DueMemberScanner scanner = partition.getDueMemberScanner();
      if (scanner.mayHaveDueMembers(catalog, appliedTime)) {
        memberIds.addAll(scanner.findDueMembers(catalog, appliedTime));
      }
      return memberIds;
    }

    /** Evaluates at {@code index}, at or before this replica's, as when apply runs concurrently. */
    Recomputation prepareRecomputation(String memberId, long index) {
      long appliedTime = log.getEntry(index).position().systemTime();
      return partition.getEvaluationPreparer().prepareRecomputation(catalog, appliedTime, memberId);
    }

    Recomputation prepareSyncMemo(String memberId, long index) {
      long appliedTime = log.getEntry(index).position().systemTime();
      return partition.getEvaluationPreparer().prepareSyncMemo(catalog, appliedTime, memberId);
    }

    long getAppliedIndex() {
      return appliedIndex;
    }

    private void applyNextEntry() {
      SimulatedLog.Entry entry = log.getEntry(appliedIndex + 1);
      advanceCatalog(appliedIndex + 1);
      Slice slice = entry.slices().get(number);
      if (slice != null) {
        var imported =
            cluster.readReplicas(
                appliedIndex, Partition.listImports(catalog, entry.position().systemTime(), slice));
        long readCount = store.getReadCount();
        partition.applySlice(
            catalog,
            entry.position().systemTime(),
            ignoresMemos ? removeMemos(slice) : slice,
            imported,
            store);
        if (!ignoresMemos
            && slice.getRecomputationsList().stream().anyMatch(Recomputation::hasResult)) {
          cluster
              .getCoverage()
              .recordSituation(
                  store.getReadCount() == readCount ? "memo applied" : "memo rejected");
        }
        if (slice.getMemberSyncsList().stream().anyMatch(sync -> sync.getMemo().hasResult())) {
          cluster.getCoverage().recordSituation("sync with a memo");
        }
      }
    }

    private static Slice removeMemos(Slice slice) {
      var stripped = slice.toBuilder().clearRecomputations();
      for (Recomputation recomputation : slice.getRecomputationsList()) {
        stripped.addRecomputationsBuilder().setMemberId(recomputation.getMemberId());
      }
      stripped.getMemberSyncsBuilderList().forEach(MemberSync.Builder::clearMemo);
      return stripped.build();
    }

    private void restart() {
      partition = new Partition(number, 16 << 10, store);
    }
  }
}
