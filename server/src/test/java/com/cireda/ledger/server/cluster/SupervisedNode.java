package com.cireda.ledger.server.cluster;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.server.replica.ApplyContext;
import com.cireda.ledger.server.replica.CheckpointSource;
import com.cireda.ledger.server.replica.LocalReader;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.replica.SyncRowSink;
import com.cireda.ledger.server.scrub.ScrubTarget;
import com.cireda.ledger.server.scrub.Scrubber;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** One process of {@link SupervisionSimulationTest}, whose periodic tasks the test runs. */
final class SupervisedNode implements CheckpointSource, AutoCloseable {
  final LocalReplicas replicas = new LocalReplicas(1);
  final Reports reports = new Reports(Duration.ofMinutes(1), () -> 0);
  final ExecutorService applyThread = Executors.newSingleThreadExecutor();
  final ReplicaSupervisor supervisor;
  final Scrubber scrubber;
  final DigestAudit audit;

  private final String nodeId;
  private final Supplier<Map<String, SupervisedNode>> reachablePeers;

  SupervisedNode(
      String nodeId,
      ReplicatedLog log,
      StoreDirectory directory,
      Supplier<Map<String, SupervisedNode>> reachablePeers) {
    this.nodeId = nodeId;
    this.reachablePeers = reachablePeers;
    var context =
        new ApplyContext(
            1,
            RuleBundles::compile,
            applyThread,
            applyThread,
            SyncRowSink.NONE,
            (_, _) -> List.of());
    supervisor = new ReplicaSupervisor(nodeId, log, replicas, context, directory, this);
    scrubber =
        new Scrubber(
            this::listScrubTargets,
            (peer, request) ->
                Optional.ofNullable(reachablePeers.get().get(peer.id()))
                    .map(node ->
                        CompletableFuture.completedFuture(node.scrubber.handleRequest(request)))
                    .orElseGet(
                        () -> CompletableFuture.failedFuture(new IOException("unreachable"))));
    audit = new DigestAudit(nodeId, reports, scrubber);
  }

  /** Records the current report of {@code peerId}, or that it is unreachable. */
  void pollPeer(String peerId) {
    SupervisedNode peer = reachablePeers.get().get(peerId);
    if (peer == null) {
      reports.recordFailure(peerId);
      return;
    }
    var report = NodeReport.newBuilder().setNodeId(peerId);
    for (Replica replica : peer.replicas.listReplicas()) {
      report.putStores(
          replica.getStoreId(),
          StoreReport.newBuilder()
              .setServing(replica.isServing())
              .putAllDigests(replica.getDigests().getLatest())
              .build());
    }
    reports.recordReport(report.build());
  }

  /** Returns the actors of the stored audit records, unless the replica refuses to answer. */
  Optional<List<String>> readActors(long index) throws InterruptedException {
    var scan = new Read.Scan(0, Table.AUDIT, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false);
    return Optional.ofNullable(
            new LocalReader(replicas).readRows(index, List.of(scan), System.nanoTime()))
        .map(rows ->
            Messages.parseAll(AuditRecord.parser(), rows.getFirst()).stream()
                .map(AuditRecord::getActor)
                .toList());
  }

  /** Returns whether no thread of this node has work left through {@code index}. */
  boolean isIdle(long index) {
    return !supervisor.isCopying()
        && replicas.listReplicas().stream()
            .allMatch(replica ->
                replica.isStopped()
                    || (replica.isCaughtUp() && replica.getProgress().index() == index));
  }

  @Override
  public boolean isAvailable(int storeId) {
    return findServingReplica(storeId).isPresent();
  }

  @Override
  public void copyCheckpoint(int storeId, StoreDirectory target) throws IOException {
    var path = target.newTemporaryPath();
    findServingReplica(storeId)
        .orElseThrow(() -> new IOException("no source"))
        .getStore()
        .createCheckpoint(path);
    target.installStore(storeId, path);
  }

  private Optional<Replica> findServingReplica(int storeId) {
    return reachablePeers.get().values().stream()
        .flatMap(peer -> peer.replicas.listReplicas().stream())
        .filter(replica -> replica.getStoreId() == storeId && replica.isServing())
        .findFirst();
  }

  private List<ScrubTarget> listScrubTargets() {
    return DigestAudit.listScrubTargets(nodeId, replicas);
  }

  @Override
  public void close() {
    supervisor.close();
    applyThread.close();
  }
}
