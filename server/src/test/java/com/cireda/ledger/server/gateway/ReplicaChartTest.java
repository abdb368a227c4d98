package com.cireda.ledger.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node's replicas keep of the charts, and what happens without it. */
class ReplicaChartTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(20), Duration.ofMinutes(1));

  @AutoClose private final TestNode node = new TestNode();
  private final TestPatient patient = new TestPatient(node, "chart");
  private final TestTablet tablet = new TestTablet(node, patient);

  ReplicaChartTest() throws Exception {}

  /** A resend gets no pushed rows, like a sync whose rows are late. */
  @Test
  void aPreparedChartServesTheFirstSyncAndAResend() throws Exception {
    MemberCache cache = getReplica().getPartition().getMemberCache();
    POLLING.waitUntil(
        "the chart is prepared",
        () -> cache.findEntry(MemberCache.Kind.CHART, patient.memberId, Long.MAX_VALUE) != null);
    long derivationCount = CacheCounter.CHARTS.getMissCount();

    JsonNode payload = tablet.downloadWithChart();
    String request = formatFinding(payload);
    JsonNode items = parsePayload(tablet.sendSync(request)).at("/chart/vitals/items");

    assertThat(items.findValuesAsText("recordId")).containsExactly(tablet.deviceId + "/1");
    assertThat(parsePayload(tablet.sendSync(request)).at("/chart/vitals/items")).isEqualTo(items);
    assertThat(CacheCounter.CHARTS.getMissCount()).isEqualTo(derivationCount);
  }

  @Test
  void aChartIsUpdatedAfterAFeedWithoutASync() throws Exception {
    var _ = tablet.downloadWithChart();
    patient.postRows(
        """
        'recordId': 'pulse', 'revision': 1, 'type': 'vital', 'value': 70,
        'system': 'http://loinc.org', 'code': '8867-4', 'validFrom': '%s'
        """
            .formatted(node.getSystemTime()));
    MemberCache cache = getReplica().getPartition().getMemberCache();

    POLLING.waitUntil(
        "the cached chart has the row",
        () ->
            new String(
                    cache
                        .findEntry(MemberCache.Kind.CHART, patient.memberId, Long.MAX_VALUE)
                        .value(),
                    ISO_8859_1)
                .contains("pulse"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"extensions", "derivations"})
  void aFullQueueSavesTheActionsAndAnswers202(String poolName) throws Exception {
    String request = formatFinding(tablet.downloadWithChart());
    POLLING.waitUntil(
        "nothing is being prepared",
        () -> node.get("/metrics", null).http().body().contains("cireda_prepare_backlog 0"));
    // An entry from the future is of no use, and is not replaced.
    getReplica()
        .getPartition()
        .getMemberCache()
        .putEntry(
            MemberCache.Kind.CHART,
            patient.memberId,
            new MemberCache.Entry(Long.MAX_VALUE / 2, new byte[0]));
    var pool = (ThreadPoolExecutor) TestNode.readField(getReplica(), "charts", "workers", poolName);
    var release = new CompletableFuture<Boolean>();
    try {
      while (pool.getQueue().remainingCapacity() > 0) {
        pool.execute(release::join);
      }

      Response refused =
          node.tryPost("/v1/devices/" + tablet.deviceId + "/sync", tablet.token, request);

      assertThat(refused.status()).isEqualTo(202);
      assertThat(refused.getText("/acknowledgedThrough")).isEqualTo("1");
    } finally {
      release.complete(true);
    }
    POLLING.waitUntil("the queue is empty", pool.getQueue()::isEmpty);
    assertThat(parsePayload(tablet.sendSync(request)).at("/chart/vitals/items")).hasSize(1);
  }

  @Test
  void aChartThatItsGatewayHasReadIsNotExtendedAgainForALatePush() throws Exception {
    String request = formatFinding(tablet.downloadWithChart());
    var pool =
        (ThreadPoolExecutor) TestNode.readField(getReplica(), "charts", "workers", "extensions");
    long extensionCount = CacheCounter.CHARTS.getHitCount();
    var release = new CompletableFuture<Boolean>();
    try {
      for (int count = 0; count < pool.getMaximumPoolSize(); count++) {
        pool.execute(release::join);
      }

      assertThat(parsePayload(tablet.sendSync(request)).at("/chart/vitals/items")).hasSize(1);
    } finally {
      release.complete(true);
    }

    pool.shutdown();
    POLLING.waitUntil("the push has ended", pool::isTerminated);
    assertThat(CacheCounter.CHARTS.getHitCount()).isEqualTo(extensionCount + 1);
  }

  @Test
  void aDamagedCacheGivesTheSameChart() throws Exception {
    JsonNode before = parsePayload(tablet.sendSync(formatFinding(tablet.downloadWithChart())));
    node.stopNode();
    try (Stream<Path> files = Files.walk(node.config.dataDir().resolve("cache"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] content = Files.readAllBytes(file);
        if (file.toString().matches(".*\\.(sst|blob)")) {
          Arrays.fill(content, 0, content.length / 4, (byte) 1);
          Files.write(file, content);
        }
      }
    }
    node.startNode();

    assertThat(tablet.downloadWithChart().get("chart").findValues("items"))
        .isEqualTo(before.get("chart").findValues("items"));
  }

  private PartitionReplica getReplica() throws ReflectiveOperationException {
    var replicas =
        (LocalReplicas) TestNode.readField(node.findComponent(ReplicaSupervisor.class), "replicas");
    return replicas.findPartition(
        replicas.getCatalog().getCatalog().getPartition(patient.memberId));
  }

  private String formatFinding(JsonNode payload) {
    return """
    {'chart': true, 'actions': [{'sequence': 1, 'kind': 'observe', 'memberId': '%s',
      'packageId': '%s', 'occurredAt': '%s', 'observation': {'type': 'vital',
      'system': 'http://loinc.org', 'code': '8867-4', 'value': 70, 'unit': '/min'}}]}
    """
        .formatted(
            patient.memberId,
            payload.get("packageId").asText(),
            payload.get("systemTime").asText());
  }

  private static JsonNode parsePayload(Response response) {
    return TestNode.parseJson(response.getText("/packages/0/payload"));
  }
}
