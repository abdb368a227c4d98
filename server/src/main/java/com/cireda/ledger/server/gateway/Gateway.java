package com.cireda.ledger.server.gateway;

import com.cireda.ledger.core.service.Ledger;
import com.cireda.ledger.server.cluster.LoadSignals;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Lane;
import com.cireda.ledger.server.gateway.admission.LaneLimits;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.http.ExchangeContext;
import com.cireda.ledger.server.gateway.http.HttpsServer;
import com.cireda.ledger.server.runtime.NodeRuntime;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Wires the routes, admission and worker threads to a node, and serves them. */
public final class Gateway implements AutoCloseable {
  /** Beyond this lag a new sync would only lengthen the wait of those already in the log. */
  private static final long MAX_APPLY_LAG_MILLIS = 2000;

  private static final Duration MAX_IDLE_APPLY_LAG = Duration.ofMillis(1);

  private final ExecutorService virtualThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("gateway").factory());

  // A virtual thread is never preempted, so parsing a large batch on one would hold a carrier
  // thread that syncs need. The backfill lane's limit bounds this pool.
  private final ExecutorService backfillThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("gateway-backfill-", 0).daemon().factory());

  private final HttpsServer server;

  private Gateway(NodeConfig config, NodeRuntime runtime) throws IOException {
    Ledger ledger = new Ledger(runtime.getCluster());
    Tokens tokens = new Tokens(new ClusterSecret(config.clusterSecret()), config.adminToken());
    Runtime jvm = Runtime.getRuntime();
    Admission admission =
        new Admission(
            lane -> LaneLimits.forNode(lane, jvm.availableProcessors(), jvm.maxMemory()),
            lane -> lane == Lane.BACKFILL ? backfillThreads : virtualThreads,
            new NodeBackpressure(runtime),
            System::nanoTime);
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    NodeMetrics.registerMeters(meters, runtime, admission);
    server =
        new HttpsServer(
            new HttpsServer.Binding(
                config.bindHost(),
                config.node().httpPort(),
                config.tls().certFile(),
                config.tls().keyFile()),
            RoutingTable.createRoutes(config, runtime, ledger, tokens, meters),
            new ExchangeContext(
                tokens,
                ledger.getAccess()::authenticatePrincipal,
                runtime::isReady,
                admission,
                meters));
  }

  /** Returns once the port accepts connections; the node need not be ready yet. */
  public static Gateway start(NodeConfig config, NodeRuntime runtime) throws IOException {
    return new Gateway(config, runtime);
  }

  @Override
  public void close() {
    server.close();
    virtualThreads.shutdownNow();
    backfillThreads.shutdownNow();
  }

  private record NodeBackpressure(NodeRuntime runtime) implements Admission.Backpressure {
    @Override
    public boolean isNodeImpaired() {
      return runtime.isImpaired();
    }

    @Override
    public boolean isLogAdvancing() {
      return runtime.isLogAdvancing();
    }

    @Override
    public boolean hasApplyBacklog() {
      return runtime.getLocalApplyLag().compareTo(MAX_IDLE_APPLY_LAG) > 0;
    }

    @Override
    public boolean allowsStart(Lane lane, long runningBytes) {
      LoadSignals load = runtime.getLoad();
      return switch (lane) {
        case STATUS, INTERACTIVE -> true;
        case SYNC, IDENTITY, LIVE_FEED -> load.applyLagMillis() <= MAX_APPLY_LAG_MILLIS;
        case BACKFILL -> runningBytes < load.bulkCreditBytes();
      };
    }
  }
}
