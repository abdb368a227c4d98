package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.testing.Executables;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.ReservedPort;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tablets that know only the address of HAProxy, which runs the documented configuration. */
class LoadBalancerTest {
  private static final int TABLET_COUNT = 6;
  private static final int SYNCS_PER_PHASE = 5;
  private static final Polling POLLING = new Polling(Duration.ofMillis(20), Duration.ofMinutes(2));

  @RegisterExtension final TestLedger ledger = new TestLedger();

  private final AtomicInteger syncCount = new AtomicInteger();
  private volatile boolean isNodeKilled;

  @Test
  void everyActionAppliesOnceWhileTheLeaderIsKilled() throws Exception {
    ledger.skipChecker(); // The history has no node id for the proxy.
    Path executable = Executables.findOrSkipTest("haproxy");
    String leaderId = ledger.getAdmin().get("/v1/status").required("leaderId").asText();
    List<TestDevice> devices =
        IntStream.range(0, TABLET_COUNT)
            .mapToObj(i ->
                ledger
                    .createDevice("d" + i, ledger.enrollMemberWithAlert("p" + i))
                    .downloadPackages())
            .toList();
    try (var port = new ReservedPort()) {
      URI url = URI.create("https://" + SharedCluster.PUBLIC_NAME + ":" + port.getNumber());
      Process haproxy = startHaproxy(executable, url);
      // A connection per sync spreads each tablet over all nodes.
      try (var transport =
          new Transport(
              ledger
                  .getClusterFile()
                  .toTransportOptions()
                  .withGateways(List.of(url))
                  .withConnections(false, 2))) {
        List<CompletableFuture<Void>> tablets =
            devices.stream()
                .map(device ->
                    CompletableFuture.runAsync(
                        () -> runTablet(device, transport), Thread::startVirtualThread))
                .toList();
        POLLING.waitUntil(
            "the tablets sync through HAProxy",
            () -> syncCount.get() >= TABLET_COUNT * SYNCS_PER_PHASE);
        ledger.getCluster().killNode(leaderId);
        isNodeKilled = true;
        tablets.forEach(CompletableFuture::join);
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void waitingPollIsSignalledThroughHaproxy() throws Exception {
    ledger.skipChecker();
    Path executable = Executables.findOrSkipTest("haproxy");
    TestDevice device =
        ledger.createDevice("d", ledger.enrollMemberWithAlert("p")).downloadPackages();
    Instant downloadTime = ledger.readTime();
    try (var port = new ReservedPort()) {
      URI url = URI.create("https://" + SharedCluster.PUBLIC_NAME + ":" + port.getNumber());
      Process haproxy = startHaproxy(executable, url);
      try (var transport =
          new Transport(ledger.getClusterFile().toTransportOptions().withGateways(List.of(url)))) {
        DeviceClient client = device.createClient(transport);
        assertThat(client.fetchKeys().keys()).isNotEmpty();
        var poll = new FutureTask<>(() -> client.awaitNews(downloadTime, Duration.ofSeconds(30)));
        Thread.startVirtualThread(poll);
        assertThat(client.awaitNews(downloadTime, Duration.ofSeconds(1))).isFalse();

        ledger.sendFacts("lab", ledger.createFacts("p").createEgfr(2, 20));
        assertThat(poll.get()).isTrue();
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  private void runTablet(TestDevice device, Transport transport) {
    DeviceClient client = device.createClient(transport);
    String memberId = device.getPackages().iterator().next().memberId();
    var sequences = new ArrayList<Long>();
    for (int remainingCount = SYNCS_PER_PHASE;
        remainingCount > 0;
        remainingCount -= isNodeKilled ? 1 : 0) {
      Action action = device.createAction(memberId, "accept");
      var request = new SyncRequest(List.of(action), List.of(), null);
      SyncReply reply =
          POLLING
              .waitForValue(
                  "the verdict is ready",
                  () -> client.sendSync(request),
                  attempt -> attempt.status() != 202)
              .parseBody(SyncReply.class);
      assertThat(reply.results()).extracting(SyncReply.Result::outcome).containsExactly("applied");
      assertThat(reply.packages()).hasSize(1);
      sequences.add(action.sequence());
      syncCount.incrementAndGet();
    }
    assertThat(ledger.readList(memberId, "actions", null))
        .extracting(saved -> saved.get("sequence").asLong())
        .isEqualTo(sequences);
  }

  private Process startHaproxy(Path executable, URI url) throws IOException {
    var builder =
        new ProcessBuilder(executable.toString(), "-db", "-n", "256", "-f", "../docs/haproxy.cfg");
    Map<String, String> environment = builder.environment();
    environment.put("CIREDA_LISTEN", url.getAuthority());
    environment.put("CIREDA_CA", ledger.getClusterFile().caFile());
    for (ClusterFile.Node node : ledger.getClusterFile().nodes()) {
      environment.put("CIREDA_" + node.id().toUpperCase(Locale.ROOT), node.url().getAuthority());
    }
    return builder.redirectErrorStream(true).redirectOutput(new File("target/haproxy.log")).start();
  }
}
