package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.CacheSizes;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleBundles;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A catalog and one replica of each partition. Each applies the log only when called. */
final class SimulatedNode {
  static final int PARTITION_COUNT = 3;
  private static final Map<String, RuleBundle> BUNDLES = new ConcurrentHashMap<>();

  private final SimulatedLog log;
  private final InMemoryStore catalogStore = new InMemoryStore();
  private final List<SimulatedReplica> replicas;

  private Function<String, RuleBundle> compiler = SimulatedNode::compileBundle;
  private Catalog catalog;

  /** With {@code ignoresMemos}, the node evaluates every recomputed member itself. */
  SimulatedNode(SimulatedCluster cluster, SimulatedLog log, boolean ignoresMemos) {

    this.log = log;
    openCatalog(log.getLastPosition());
    replicas =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(number -> new SimulatedReplica(cluster, this, number, ignoresMemos))
            .toList();
  }

  static RuleBundle compileBundle(String source) {
    return BUNDLES.computeIfAbsent(source, RuleBundles::compile);
  }

  Catalog getCatalog() {
    return catalog;
  }

  long getCatalogReadCount() {
    return catalogStore.getReadCount();
  }

  long getPartitionReadCount() {
    return replicas.stream().mapToLong(replica -> replica.getStore().getReadCount()).sum();
  }

  SimulatedReplica getReplica(int partition) {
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
    replicas.forEach(SimulatedReplica::flush);
    replicas.forEach(SimulatedReplica::crash);
  }

  void restartWithCompiler(Function<String, RuleBundle> newCompiler) {
    compiler = newCompiler;
    restart();
  }

  /** Applies the whole log and returns every stored row. */
  List<String> dumpRows() {
    replicas.forEach(replica -> replica.advanceTo(log.getLastPosition().index()));
    return Stream.concat(Stream.of(catalogStore), replicas.stream().map(SimulatedReplica::getStore))
        .flatMap(store -> store.dumpRows().stream())
        .toList();
  }

  private void openCatalog(Position position) {
    catalog =
        new Catalog(catalogStore, position, PARTITION_COUNT, compiler, new CacheSizes(1L << 30));
    // Odd positions leave the index incomplete, as on a node that has just started.
    if (position.index() % 2 == 0) {
      catalog.getMergedIdFilter().loadNextIds();
      catalog.getDirectory().loadLinkIndex();
    }
  }
}
