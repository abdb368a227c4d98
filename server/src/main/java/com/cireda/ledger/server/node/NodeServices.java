package com.cireda.ledger.server.node;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.archive.AccessJournals;
import com.cireda.ledger.server.archive.ArchivedTopology;
import com.cireda.ledger.server.backup.Backups;
import com.cireda.ledger.server.backup.OutsideCopies;
import com.cireda.ledger.server.backup.RestoredData;
import com.cireda.ledger.server.cluster.BackgroundBudget;
import com.cireda.ledger.server.cluster.CheckpointFetcher;
import com.cireda.ledger.server.cluster.CheckpointServer;
import com.cireda.ledger.server.cluster.Controller;
import com.cireda.ledger.server.cluster.DigestAudit;
import com.cireda.ledger.server.cluster.ImportFetcher;
import com.cireda.ledger.server.cluster.LogTruncation;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.cluster.Membership;
import com.cireda.ledger.server.cluster.PeerService;
import com.cireda.ledger.server.cluster.ReadRouter;
import com.cireda.ledger.server.cluster.RemoteCheckpoints;
import com.cireda.ledger.server.cluster.ReportExchange;
import com.cireda.ledger.server.cluster.Reports;
import com.cireda.ledger.server.cluster.ResponderDelays;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.recompute.RecomputeDriver;
import com.cireda.ledger.server.replica.ApplyContext;
import com.cireda.ledger.server.replica.CatalogReplica;
import com.cireda.ledger.server.replica.ChartWorkers;
import com.cireda.ledger.server.replica.DataDirectory;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.LocalReader;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.server.replica.StorageMaintenance;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.server.scrub.Scrubber;
import com.cireda.ledger.server.sync.CacheLoader;
import com.cireda.ledger.server.sync.MemberPreparer;
import com.cireda.ledger.server.sync.SyncRowCollector;
import com.cireda.ledger.server.sync.SyncRowPublisher;
import com.cireda.ledger.server.sync.SyncSubmitter;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.server.transport.wire.ScrubReply;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.RefusalReporter;
import com.cireda.ledger.service.migration.UpgradeSteps;
import com.cireda.ledger.service.reviews.ActionSummarizer;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.store.CacheStore;
import com.cireda.ledger.store.StorageEngine;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Wires and schedules everything between the log and the gateway. */
final class NodeServices implements NodeRuntime {

  private static final int CACHED_BUNDLE_COUNT = 8;

  /** Above the time that a step of recomputation waits for its entry to be applied. */
  private static final Duration RECOMPUTE_STEP_TIMEOUT = Duration.ofSeconds(3);

  /** Above the period and the read timeouts of the designated member's tasks. */
  private static final Duration DESIGNATED_STEP_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration MAX_UNLOADED_SYNC_WAIT = Duration.ofMillis(25);

  private final NodeConfig config;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final Reports reports;
  private final ResponderDelays responderDelays;
  private final MemberPreparer preparer;
  private final BackgroundBudget budget = new BackgroundBudget();
  private final RulePreparation rulePreparation;
  private final Cluster cluster;
  private final Membership membership;
  private final ReplicaSupervisor supervisor;
  private final DiskReserve disks;
  private final StorageMaintenance storage;
  private final Scrubber scrubber;
  private final DigestAudit audit;
  private final RecomputeDriver recomputation;
  private final AccessJournals accessJournals;
  private final OutsideCopies outsideCopies;
  private final Backups backups;
  private final NodeArchive archive;
  private final NodeHealth health;
  private final PeerAuthenticator peerAuthenticator;
  private final long logBudgetBytes;
  private final long secretFingerprint;
  private final GrowthPreparation growth;
  private final TaskWatchdog watchdog = new TaskWatchdog(System::nanoTime);
  private final ExecutorService compactionThread;
  private volatile boolean isRestoreRecorded;
  private volatile Supplier<Duration> syncWaitSource = () -> Duration.ZERO;

  /**
   * Starts the services and adds what must be closed to {@code resources}.
   *
   * @param servesClients false while a sole voter only ends its history, which may be an old one
   */
  NodeServices(
      NodeConfig config,
      DataDirectory data,
      ReplicatedLog log,
      Resources resources,
      boolean servesClients)
      throws IOException {
    this.config = config;
    this.log = log;
    String nodeId = config.node().id();
    StorageEngine engine = resources.add(data.openEngine(config));
    CacheStore cacheStore = resources.add(data.openCacheStore(config));
    var directory = new StoreDirectory(data.getStoresPath(), engine);
    var transport = resources.add(new PeerTransport(config));
    replicas = new LocalReplicas(config.partitionCount());
    reports = new Reports(Duration.ofSeconds(config.deadNodeTimeoutSeconds()), System::nanoTime);
    responderDelays = new ResponderDelays(log.getMonitor(), System::nanoTime);
    var router =
        new ReadRouter(
            nodeId, replicas, transport, reports, budget, log.getMonitor(), responderDelays);
    secretFingerprint = new ClusterSecret(config.clusterSecret()).computeFingerprint();
    var writer = new LogWriter(log, replicas, secretFingerprint);
    rulePreparation = new RulePreparation(replicas, reports);
    var syncRows = new SyncRowCollector(responderDelays);
    var syncs =
        new SyncSubmitter(nodeId, writer, syncRows, router::recordLateNode, log.getMonitor());
    cluster = new NodeCluster(writer, syncs, replicas, router, rulePreparation::awaitNodes);
    membership = new Membership(log, writer, replicas);
    // Compiling takes hundreds of milliseconds, and would otherwise be repeated on the dispatcher.
    // Threads of low priority load bundles too, so the cache must not start threads.
    LoadingCache<String, RuleBundle> bundles =
        Caffeine.newBuilder()
            .maximumSize(CACHED_BUNDLE_COUNT)
            .executor(Runnable::run)
            .build(RuleBundles::compile);
    ExecutorService applyThreads =
        resources.add(createThreadPool("apply-", Runtime.getRuntime().availableProcessors()));
    ExecutorService backgroundThreads =
        resources.add(
            Executors.newFixedThreadPool(
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
                PreemptibleThreads.createLongSliceFactory("apply-bulk-")));
    compactionThread = resources.add(createThreadPool("compaction-", 1));
    var context =
        new ApplyContext(
            config.partitionCount(),
            bundles::get,
            applyThreads,
            backgroundThreads,
            new SyncRowPublisher(nodeId, syncRows, replicas, transport),
            new ImportFetcher(router::readRows, router::readLargeRows),
            cacheStore::openCache,
            new ChartWorkers(Runtime.getRuntime().availableProcessors()));
    disks = new DiskReserve(data.getStoresPath(), data.getLogPath());
    var fetcher = new CheckpointFetcher(config, log, replicas, transport, reports, budget, disks);
    supervisor =
        resources.add(new ReplicaSupervisor(nodeId, log, replicas, context, directory, fetcher));
    storage = new StorageMaintenance(replicas, disks, (long) config.flushIntervalMiB() << 20);
    scrubber =
        new Scrubber(
            () -> DigestAudit.listScrubTargets(nodeId, replicas),
            (peer, request) ->
                transport.sendRequest(
                    peer, PeerRequest.newBuilder().setScrub(request), ScrubReply::parseFrom));
    audit = new DigestAudit(nodeId, reports, scrubber);
    recomputation = new RecomputeDriver(nodeId, cluster, replicas, reports, budget);
    accessJournals = new AccessJournals(config, replicas);
    outsideCopies = new OutsideCopies(config);
    backups =
        resources.add(
            new Backups(
                config,
                log,
                writer,
                engine,
                fetcher,
                context,
                outsideCopies,
                accessJournals::startFile));
    logBudgetBytes = (long) config.logRetentionMiB() << 20;
    var archivedTopology = new ArchivedTopology(config, servesClients);
    resources
        .add(new BackgroundTasks(ArchivedTopology.CLOSE_TIMEOUT))
        .schedulePeriodicTask(
            "archived-topology", Duration.ofSeconds(5), archivedTopology::readVersionIfUnknown);
    health = new NodeHealth(config, log, replicas, reports, archivedTopology, secretFingerprint);
    peerAuthenticator = new PeerAuthenticator(log.getMonitor(), transport, secretFingerprint);
    growth = new GrowthPreparation(log, replicas, compactionThread);
    AccessService access = new Ledger(cluster).getAccess();
    var checkpoints = new CheckpointServer(replicas, directory);
    var peers =
        resources.add(
            new PeerService(
                new LocalReader(replicas),
                syncRows::addBatch,
                checkpoints,
                scrubber,
                token -> PeerAuthenticator.answerRequest(access, token)));
    transport.listen(peers::handleRequest);

    var exchange = resources.add(new ReportExchange(nodeId, log, replicas, reports));
    var controller = new Controller(config, log, writer, replicas, reports);
    archive =
        new NodeArchive(
            config,
            log,
            cluster,
            replicas,
            reports,
            new RemoteCheckpoints(config, replicas, transport, reports, budget),
            directory,
            byteCount -> disks.createCopyGuard(data.getStoresPath()).requireSpace(byteCount),
            resources);
    archive.startTasks(resources);
    // A write to a hung backupDir ignores interrupts.
    var copyTasks = resources.add(new BackgroundTasks(Duration.ofSeconds(2)));
    copyTasks.schedulePeriodicTask(
        "access-journal", Duration.ofMillis(250), accessJournals::updateFile);
    copyTasks.schedulePeriodicTask(
        "backup-scan", Duration.ofMinutes(1), outsideCopies::scanBackups);
    copyTasks.schedulePeriodicTask(
        "archive-location", Duration.ofSeconds(5), outsideCopies::locateArchive);
    var tasks = resources.add(new BackgroundTasks());
    tasks.schedulePeriodicTask(
        "responders",
        Duration.ofMillis(25),
        () ->
            syncs.updateResponders(
                router.assignPartitions(), Duration.ofMillis(budget.getApplyLagMillis())));
    preparer = new MemberPreparer(replicas, this::hasSpareCapacity);
    tasks.schedulePeriodicTask("preparer", MemberPreparer.STEP_DELAY, preparer::prepareMembers);
    tasks.schedulePeriodicTask(
        "cache-loader",
        Duration.ofMillis(50),
        new CacheLoader(replicas, this::hasSpareCapacity, preparer)::loadCaches);
    tasks.schedulePeriodicTask(
        "member-cache",
        Duration.ofSeconds(1),
        () -> cacheStore.maintainDatabase(disks.hasSpaceForCache()));
    tasks.scheduleLowPriorityTask(
        "link-loader", Duration.ofMillis(50), () -> CacheLoader.loadRoutingIndexes(replicas));
    tasks.schedulePeriodicTask("supervisor", Duration.ofMillis(50), supervisor::reconcileReplicas);
    tasks.schedulePeriodicTask(
        "reports", Duration.ofMillis(100), () -> exchangeReports(exchange, syncs));
    tasks.schedulePeriodicTask("digests", Duration.ofMillis(50), supervisor::recordServedDigests);
    tasks.schedulePeriodicTask(
        "recompute",
        Duration.ofMillis(50),
        () -> {
          if (recordRestore()) {
            recomputation.drainMembers(() -> watchdog.expectProgressWithin(RECOMPUTE_STEP_TIMEOUT));
          }
        });
    tasks.schedulePeriodicTask(
        "controller",
        Duration.ofMillis(200),
        () -> {
          if (replicas.isCatalogServing()) {
            // The time is read first, so the version is at least that of this time.
            CatalogReplica catalog = replicas.getCatalog();
            archivedTopology.recordVersion(
                catalog.getProgress().systemTime(), catalog.getTopology().version());
          }
          // New versions of an outdated log's topology could reach the archived one.
          if (!archivedTopology.isLaterThan(replicas.getTopology())) {
            controller.reconcileTopology();
          }
        });
    tasks.schedulePeriodicTask("scrubber", Scrubber.STEP_DELAY, scrubber::runStep);
    var indexer = new ReviewIndexer(cluster);
    tasks.schedulePeriodicTask(
        "reviews", Duration.ofSeconds(1), () -> runOnOneMember(indexer::indexNewItems));
    tasks.schedulePeriodicTask(
        "refusals",
        Duration.ofSeconds(2),
        () -> runOnOneMember(() -> RefusalReporter.publishCounts(cluster)));
    var summarizer = new ActionSummarizer(cluster);
    tasks.schedulePeriodicTask(
        "action-summaries",
        Duration.ofSeconds(5),
        () -> runOnOneMember(summarizer::summarizeRequestedMembers));
    tasks.schedulePeriodicTask(
        "matcher",
        MatchDriver.POLL_INTERVAL,
        new MatchDriver(cluster, budget, this::isDesignatedMember)::drainTasks);
    for (UpgradeSteps.BackgroundStep step : UpgradeSteps.listBackgroundSteps(cluster)) {
      tasks.schedulePeriodicTask(step.name(), step.interval(), () -> runOnOneMember(step.task()));
    }
    tasks.schedulePeriodicTask(
        "rules", Duration.ofMillis(100), rulePreparation::prepareStagedRules);
    tasks.schedulePeriodicTask("flush", Duration.ofMillis(200), storage::flushDueReplicas);
    tasks.schedulePeriodicTask(
        "housekeeping",
        Duration.ofMillis(250),
        () -> {
          truncateLog();
          checkpoints.closeIdleCheckpoints();
          storage.measurePressure();
          finishStartup();
        });
    // The first bundle is needed soon, and the log's election leaves time to compile it.
    var _ = applyThreads.submit(() -> bundles.get(RuleBundles.readBundledSource()));
  }

  private static ExecutorService createThreadPool(String namePrefix, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }

  private void exchangeReports(ReportExchange exchange, SyncSubmitter syncs) {
    exchange.collectReports();
    reports.trackServers(replicas.getTopology());
    LogStatus logStatus = log.getStatus();
    boolean lacksReplicas = LogTruncation.lacksReplicas(replicas.getTopology(), reports);
    long freeLogBytes = disks.measureFreeLogBytes();
    reports.setRepairUrgent(
        lacksReplicas
            && LogTruncation.raiseUsageForReplicas(
                    LogTruncation.measureUsedBytes(logStatus, logBudgetBytes),
                    logBudgetBytes,
                    freeLogBytes)
                > logBudgetBytes);
    boolean isLogFull = exchange.suspendTicksIfFull(logStatus, lacksReplicas);
    audit.auditReplicas(replicas);
    health.updateReadiness(exchange.measureDispatchLagNanos());
    exchange.publishReport(
        syncs
            .drainCounts(archive.addProgress(NodeReport.newBuilder()))
            .setReady(health.isReady())
            .setChecksTokens(health.canCheckTokens())
            .setSecretFingerprint(secretFingerprint)
            .putAllEvaluationFailures(supervisor.getEvaluationFailures())
            .addAllUnreplayablePartitions(supervisor.listUnreplayablePartitions())
            .setLogFull(isLogFull)
            .setLacksLogSpace(LogTruncation.lacksLogSpace(freeLogBytes))
            .setHasStalledTask(watchdog.hasStalledTask())
            .setLacksLeader(health.lacksLeader())
            .setLacksStorage(!storage.listProblems().isEmpty() || supervisor.hasFailedCatalog())
            .setSyncWaitMillis(syncWaitSource.get().toMillis())
            .setPreparedRulesIndex(rulePreparation.getPreparedIndex())
            .setDivergenceCount(audit.getDivergenceCount())
            .setStoragePressure(storage.getPressure())
            .setOutsideBackupTime(outsideCopies.getBackupTime())
            .setPinsLog(backups.isRunning()));
    budget.updateFromReports(replicas.getTopology(), reports);
  }

  private boolean hasSpareCapacity() {
    return health.isReady() && syncWaitSource.get().compareTo(MAX_UNLOADED_SYNC_WAIT) < 0;
  }

  private void runOnOneMember(Runnable task) {
    if (isDesignatedMember()) {
      task.run();
    }
  }

  /**
   * It is the last ready member, since the first ones are the voters, and the busiest. A periodic
   * task calls this before each step.
   */
  private boolean isDesignatedMember() {
    watchdog.expectProgressWithin(DESIGNATED_STEP_TIMEOUT);
    List<String> readyIds =
        replicas.getTopology().members().reversed().stream()
            .map(Topology.Member::id)
            .filter(id -> reports.isReachable(id) && reports.getLast(id).getReady())
            .toList();
    return reports.chooseTaskRunner(readyIds).equals(Optional.of(config.node().id()));
  }

  /**
   * Ends a restore's lost interval, and returns whether this node may write. What it wrote earlier
   * would count as lost.
   */
  private boolean recordRestore() throws IOException {
    if (!isRestoreRecorded && replicas.isCaughtUp()) {
      OptionalLong lostAfter = RestoredData.findLostAfter(config.dataDir());
      if (lostAfter.isPresent()) {
        var _ =
            new Ledger(cluster)
                .getSetup()
                .recordRestore(lostAfter.getAsLong(), RestoredData.readHold(config.dataDir()));
        cluster.awaitCatalog(cluster.commitBarrier().index());
      }
      isRestoreRecorded = true;
    }
    return isRestoreRecorded;
  }

  private void finishStartup() throws IOException {
    if (!health.hasStarted()
        && health.isMember()
        && supervisor.hasStartedReplicas()
        && isRestoreRecorded) {
      var ledger = new Ledger(cluster);
      RestoredData.finishRestore(config.dataDir());
      NodeHistory.deleteOrigin(config);
      ledger
          .getTablets()
          .bootstrapStorageSecret(
              replicas.getTopology().streamFingerprints().findFirst().orElse(secretFingerprint),
              UUID.randomUUID().toString());
      ledger.getRules().bootstrapRules(RuleBundles.readBundledSource());
      ledger.getRules().upgradeUneditedRules();
      UpgradeSteps.runBlockingSteps(cluster);
      health.markStarted();
      new BootstrapMarker(config).writeMarker();
    }
  }

  private void truncateLog() {
    long freeBytes = disks.measureFreeLogBytes();
    long usedBytes = LogTruncation.measureUsedBytes(log.getStatus(), logBudgetBytes);
    long replicaUsageBytes =
        LogTruncation.raiseUsageForReplicas(usedBytes, logBudgetBytes, freeBytes);
    if (replicas.isCaughtUp()) {
      long index =
          LogTruncation.findTruncationIndex(
              replicas.getTopology(),
              log.getStatus().voters().stream().map(Peer::nodeId).toList(),
              reports,
              replicaUsageBytes,
              logBudgetBytes);
      log.truncateThrough(
          archive.limitTruncationIndex(
              index, LogTruncation.raiseUsageForArchive(usedBytes, freeBytes), logBudgetBytes));
    } else {
      // Without a catalog this node cannot decide, and its log would grow without bound.
      log.truncateThrough(
          replicaUsageBytes > logBudgetBytes
              ? log.getMonitor().getLeaderFirstRetainedIndex() - 1
              : 0);
    }
  }

  @Override
  public Cluster getCluster() {
    return cluster;
  }

  @Override
  public InstantSource getClock() {
    return log.getClock();
  }

  @Override
  public Membership getMembership() {
    return membership;
  }

  @Override
  public Optional<Duration> measureArchiveLag() {
    return archive.measureLag().filter(_ -> health.isReady());
  }

  @Override
  public long getOutsideCopyTime() {
    return Math.max(
        outsideCopies.isArchiveOutside() ? archive.findRestorableTime() : 0,
        archive.streamReports().mapToLong(NodeReport::getOutsideBackupTime).max().orElse(0));
  }

  @Override
  public List<String> listArchiveWarnings() {
    return Stream.concat(archive.listWarnings().stream(), accessJournals.findWarning().stream())
        .toList();
  }

  @Override
  public Backups getBackups() {
    return backups;
  }

  @Override
  public NodeStatus getStatus() {
    return health.getStatus(
        Stream.of(supervisor.listProblems(), storage.listProblems()).flatMap(List::stream).toList(),
        recomputation::countPendingMembers);
  }

  @Override
  public boolean isReady() {
    return health.isReady();
  }

  @Override
  public String getRefusalDetail() {
    return health.getRefusalDetail();
  }

  @Override
  public boolean isReadyAs(Role role) {
    return switch (role) {
      case VOTER -> health.isVoterReady();
      case GATEWAY -> health.isReady() || health.savesActionsOnly();
      case REPLICA -> replicas.isReceivingEntries() && supervisor.listProblems().isEmpty();
    };
  }

  @Override
  public boolean acceptsOperations() {
    return health.acceptsOperations();
  }

  @Override
  public boolean canCheckTokens() {
    return health.canCheckTokens();
  }

  @Override
  public Credential authenticateAtPeer(Principal user) {
    return peerAuthenticator.authenticateUser(
        user,
        Stream.concat(
                replicas.getTopology().members().stream().map(Topology.Member::address),
                config.initialNodes().stream())
            .toList());
  }

  @Override
  public void publishSyncWait(Supplier<Duration> source) {
    syncWaitSource = source;
  }

  @Override
  public @Nullable Duration findPeerSyncWait() {
    List<Long> waits =
        replicas.getTopology().members().stream()
            .map(Topology.Member::id)
            .filter(id -> !id.equals(config.node().id()) && reports.isReachable(id))
            .map(reports::getLast)
            .filter(NodeReport::getReady)
            .map(NodeReport::getSyncWaitMillis)
            .sorted()
            .toList();
    return waits.isEmpty() ? null : Duration.ofMillis(waits.get(waits.size() / 2));
  }

  @Override
  public boolean isDegraded() {
    return log.getMonitor().getHealth(config.node().id()) != Health.HEALTHY
        || budget.isStraggler(reports.getLast(config.node().id()));
  }

  @Override
  public boolean hasSlowLink() {
    return health.hasSlowLink();
  }

  @Override
  public long getDivergenceCount() {
    return reports.getDivergenceCount();
  }

  @Override
  public long getCacheGeneration() {
    return reports.getCacheGeneration();
  }

  @Override
  public boolean prepareGrowth() {
    return growth.prepareGrowth();
  }

  @Override
  public long countUnreachableNodes() {
    return health.countUnreachableNodes();
  }

  @Override
  public long countUnservedPartitions() {
    return health.listUnservedPartitions(replicas.getTopology()).size();
  }

  @Override
  public boolean lacksDiskSpace() {
    return !storage.listProblems().isEmpty();
  }

  @Override
  public long countUnpreparedClinicians() {
    return preparer.countBacklog();
  }

  @Override
  public long countSlowResponders() {
    return responderDelays.countSlowNodes();
  }

  @Override
  public long countUnscrubbedStores() {
    return scrubber.countUnscrubbedStores();
  }

  @Override
  public BackgroundBudget getBackgroundBudget() {
    return budget;
  }

  @Override
  public void compactStores() {
    // Native code would hold the calling virtual thread's carrier for the whole compaction.
    CompletableFuture.runAsync(
            () -> replicas.listReplicas().forEach(replica -> replica.getStore().compact()),
            compactionThread)
        .join();
  }
}
