package com.cireda.ledger.server.gateway;

import com.cireda.ledger.server.cluster.BackgroundBudget;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.api.HealthChecks;
import com.cireda.ledger.server.gateway.api.SyncRoutes;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.http.ExchangeContext;
import com.cireda.ledger.server.gateway.http.HttpsServer;
import com.cireda.ledger.server.gateway.oidc.ClinicianChecker;
import com.cireda.ledger.server.gateway.oidc.GrantDeadlines;
import com.cireda.ledger.server.gateway.oidc.IdentityProvider;
import com.cireda.ledger.server.gateway.outbound.OutboundTasks;
import com.cireda.ledger.server.gateway.sync.NewsDispatcher;
import com.cireda.ledger.server.gateway.sync.VersionCache;
import com.cireda.ledger.server.gateway.sync.VersionLoader;
import com.cireda.ledger.server.metrics.CertificateExpiry;
import com.cireda.ledger.server.metrics.SyncMetrics;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.devices.NewsDetector;
import com.cireda.ledger.service.outbound.Worklist;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Wires the routes, admission and worker threads to a node, and serves them. */
public final class Gateway implements AutoCloseable {
  /** Beyond this lag a new sync would only lengthen the wait of those already in the log. */
  private static final long MAX_APPLY_LAG_MILLIS = 2000;

  private final ExecutorService virtualThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("gateway").factory());

  // A virtual thread is never preempted, so a long computation on one would hold a carrier
  // thread that syncs and health checks need. Admission's slots bound this pool.
  private final ExecutorService platformThreads =
      Executors.newCachedThreadPool(PreemptibleThreads.createLongSliceFactory("gateway-worker-"));

  private final SyncMetrics syncMetrics;
  private final HealthChecks healthChecks = new HealthChecks();
  private final PendingAudit pendingAudit;
  private final HttpsServer server;
  private final NewsDispatcher news;
  private final VersionLoader versionLoader;
  private final OutboundTasks outbound;
  private final GrantDeadlines grantDeadlines;
  private final @Nullable ClinicianChecker clinicians;

  private Gateway(NodeConfig config, NodeRuntime runtime) throws IOException {
    Ledger ledger = new Ledger(runtime.getCluster());
    Tokens tokens =
        new Tokens(
            new ClusterSecret(config.clusterSecret()), config.adminToken(), runtime.getClock());
    Runtime jvm = Runtime.getRuntime();
    Admission admission =
        new Admission(
            priority -> priority.computeLimits(jvm.availableProcessors(), jvm.maxMemory()),
            new NodeBackpressure(runtime),
            System::nanoTime);
    runtime.publishSyncWait(admission::getSyncWait);
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    syncMetrics = new SyncMetrics(meters);
    new CertificateExpiry(config.tls()).registerMeters(meters);
    NodeMetrics.registerMeters(meters, runtime, admission);
    VersionCache versionCache = new VersionCache(runtime::getCacheGeneration);
    news = new NewsDispatcher(new NewsDetector(runtime.getCluster())::readNews, runtime::isReady);
    var worklist = new Worklist(runtime.getCluster());
    clinicians =
        config.oidcFile() == null
            ? null
            : new ClinicianChecker(
                new IdentityProvider(config.oidcFile(), runtime.getClock()),
                runtime.getCluster(),
                new ClusterSecret(config.clusterSecret()),
                () -> OutboundTasks.isReadyLeader(runtime));
    pendingAudit = new PendingAudit(runtime, config.dataDir());
    server =
        new HttpsServer(
            new HttpsServer.Binding(
                config.bindHost(),
                config.node().httpPort(),
                config.tls().selectHttpsFiles().certFile(),
                config.tls().selectHttpsFiles().keyFile(),
                config.http3()),
            RoutingTable.createRoutes(
                config,
                runtime,
                ledger,
                versionCache,
                news,
                worklist,
                tokens,
                clinicians,
                meters,
                admission,
                healthChecks,
                pendingAudit),
            new ExchangeContext(
                tokens,
                new CallerConfirmation(ledger.getAccess(), runtime)::authenticatePrincipal,
                ledger.getAccess()::isCredentialCached,
                ledger.getAccess()::isKnownRevoked,
                route ->
                    runtime.isReady()
                        || (route.path().equals(SyncRoutes.SYNC_PATH)
                            && runtime.isReadyAs(NodeRuntime.Role.GATEWAY)),
                runtime::getRefusalDetail,
                () -> runtime.hasSlowLink() && (!runtime.isReady() || admission.isBehindPeers()),
                admission,
                priority ->
                    priority == Priority.SYNC || priority == Priority.STATUS
                        ? virtualThreads
                        : platformThreads,
                meters));
    news.startTimers();
    pendingAudit.startRetries();
    versionLoader = new VersionLoader(versionCache, runtime);
    outbound = new OutboundTasks(runtime, worklist, meters);
    grantDeadlines =
        new GrantDeadlines(runtime.getCluster(), () -> OutboundTasks.isReadyLeader(runtime));
  }

  /** Returns once the port accepts connections; the node need not be ready yet. */
  public static Gateway start(NodeConfig config, NodeRuntime runtime) throws IOException {
    return new Gateway(config, runtime);
  }

  @Override
  public void close() {
    healthChecks.announceShutdown();
    outbound.close();
    grantDeadlines.close();
    if (clinicians != null) {
      clinicians.close();
    }
    versionLoader.close();
    server.close();
    pendingAudit.close();
    news.close();
    syncMetrics.close();
    virtualThreads.shutdownNow();
    platformThreads.shutdownNow();
  }

  private record NodeBackpressure(NodeRuntime runtime) implements Admission.Backpressure {
    @Override
    public boolean isNodeImpaired() {
      // While the log stands still, as in an election, the other nodes are no faster.
      return runtime.isDegraded();
    }

    @Override
    public boolean isNodeReady() {
      return runtime.isReady();
    }

    @Override
    public @Nullable Duration findPeerSyncWait() {
      return runtime.findPeerSyncWait();
    }

    @Override
    public boolean allowsStart(Priority priority, long runningBytes) {
      BackgroundBudget budget = runtime.getBackgroundBudget();
      return switch (priority) {
        case STATUS, INTERACTIVE -> true;
        case SYNC, IDENTITY, LIVE_FEED -> budget.getApplyLagMillis() <= MAX_APPLY_LAG_MILLIS;
        case BACKFILL -> runningBytes < budget.getBulkCreditBytes();
      };
    }
  }
}
