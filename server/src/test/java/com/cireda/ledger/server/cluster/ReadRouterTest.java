package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.ReadCodec;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads from two remote replicas, whose answers take as long as the test decides. */
@Timeout(120)
class ReadRouterTest {
  @Test
  void largeReadAsksOneReplicaAndOutlastsTheTimeout(@TempDir Path directory) throws Exception {
    var certificate = TestCertificate.create(directory);
    var tls = new TlsFiles(certificate.certFile(), certificate.certFile(), certificate.keyFile());
    var answer = new CompletableFuture<byte[]>();
    var largeRequestCount = new AtomicInteger();
    var reports = new Reports(Duration.ofHours(1), () -> 0);
    var members = new ArrayList<Topology.Member>();
    try (var closer = Closer.create()) {
      PeerTransport transport = null;
      for (String nodeId : List.of("n1", "n2", "n3")) {
        var port = new ReservedPort();
        closer.register(port::close);
        var address = new NodeAddress(nodeId, "z", "127.0.0.1", 1, 2, port.getNumber());
        transport =
            new PeerTransport(
                NodeConfig.withDefaults(
                    address,
                    directory,
                    List.of(address),
                    List.of(nodeId),
                    tls,
                    "s".repeat(64),
                    "a".repeat(64)));
        closer.register(transport::close);
        transport.listen(request -> {
          largeRequestCount.addAndGet(request.getRead().getIndex() == 1 ? 1 : 0);
          return answer;
        });
        members.add(new Topology.Member(address, Topology.State.ACTIVE));
        reports.recordReport(NodeReport.newBuilder().setNodeId(nodeId).build());
      }
      NodeMonitor monitor =
          Reflection.newProxy(
              NodeMonitor.class,
              (_, method, _) ->
                  method.getName().equals("getHealth") ? Health.HEALTHY : (Object) 0L);
      var router =
          new ReadRouter(
              "n3",
              createReplicas(members),
              transport,
              reports,
              new BackgroundBudget(),
              monitor,
              new ResponderDelays(monitor, () -> 0));
      List<Read> reads = List.of(new Read.Get(0, Table.CHARTS, Keys.encode("m")));

      var large =
          CompletableFuture.supplyAsync(
              () -> router.readLargeRows(1, reads), Thread::startVirtualThread);
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> router.readRows(2, reads)).isInstanceOf(LedgerException.class);
      }
      answer.complete(ReadCodec.encodeResults(List.of(List.of())));

      assertThat(large.get()).containsExactly(List.of());
      assertThat(largeRequestCount).hasValue(1);
    }
  }

  /** Returns the state of a node that has no replica itself. */
  static LocalReplicas createReplicas(List<Topology.Member> members)
      throws ReflectiveOperationException {
    var replicas = new LocalReplicas(1);
    Field topology = LocalReplicas.class.getDeclaredField("closedTopology");
    topology.setAccessible(true);
    topology.set(
        replicas,
        new Topology(
            1,
            members,
            List.of(new Topology.Placement(List.of("n1", "n2"), null, null)),
            null,
            List.of(),
            List.of()));
    return replicas;
  }
}
