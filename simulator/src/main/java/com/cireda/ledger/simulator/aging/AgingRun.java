package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.scenario.Aging;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the days of a scenario's {@code aging} on a new cluster with a simulated clock. */
public final class AgingRun {
  private static final Logger LOG = LoggerFactory.getLogger(AgingRun.class);

  /** The evening syncs of this many days before a checkpoint are measured. */
  private static final int MEASURED_DAY_COUNT = 30;

  private final Aging size;
  private final AdminClient admin;
  private final Agency agency;
  private final AgencyFeeds feeds;
  private final AgencyTablets tablets;
  private final Administration administration;
  private final AnswerAudit audit;
  private final Probes probes;
  private final LongAdder syncReplyBytes;
  private final Map<String, List<Double>> syncSamples = new HashMap<>();
  private long syncCount;

  private AgingRun(
      Aging size,
      Random random,
      Transport transport,
      AdminClient admin,
      Probes probes,
      LongAdder syncReplyBytes) {
    this.size = size;
    this.admin = admin;
    this.probes = probes;
    this.syncReplyBytes = syncReplyBytes;
    audit = new AnswerAudit(admin);
    agency = new Agency(size, admin, random);
    feeds = new AgencyFeeds(agency, transport, admin, random);
    tablets = new AgencyTablets(agency, size.deviceCount(), transport, admin, audit, random);
    administration = new Administration(agency, admin);
  }

  public static AgingReport runScenario(
      Scenario scenario, long seed, ClusterFile cluster, ClusterProcesses processes)
      throws IOException, InterruptedException {
    var syncReplyBytes = new LongAdder();
    TransportOptions options =
        cluster
            .toTransportOptions()
            .withListener(attempt -> {
              if (attempt.reply() != null && attempt.request().path().endsWith("/sync")) {
                syncReplyBytes.add(attempt.reply().wireBody().length);
              }
            });
    try (var transport = new Transport(options);
        var observer = new ClusterObserver(cluster)) {
      var admin = new AdminClient(transport, cluster.adminToken());
      return new AgingRun(
              scenario.aging(),
              new Random(seed),
              transport,
              admin,
              new Probes(observer, processes, admin),
              syncReplyBytes)
          .runDays(scenario.name());
    }
  }

  private AgingReport runDays(String scenarioName) throws IOException, InterruptedException {
    var checkpoints = new TreeMap<Integer, Map<String, Double>>();
    for (int day = 0; day < size.dayCount(); ) {
      int checkpointDay = Math.min(day + size.checkpointDays(), size.dayCount());
      for (; day < checkpointDay; day++) {
        runDay(day, checkpointDay - day <= MEASURED_DAY_COUNT);
      }
      checkpoints.put(day, measureCheckpoint());
      LOG.info("Day {}: {}", day, checkpoints.get(day));
    }
    audit.checkAnswers();
    audit.checkVerdicts();
    var totals = new TreeMap<>(audit.getCounts());
    totals.put("syncCount", syncCount);
    totals.put("rowCount", feeds.getRowCount());
    return AgingReport.of(scenarioName, audit.listViolations(), totals, checkpoints);
  }

  private void runDay(int day, boolean isMeasured) throws IOException, InterruptedException {
    startPhase(day, 1);
    feeds.sendRows();
    tablets.scheduleVisits();

    startPhase(day, 7);
    syncCount += tablets.syncTablets();

    startPhase(day, 13);
    administration.resolveReviews(tablets.drainConflictMemberIds());
    administration.changeIdentities();
    administration.rotateSigningKeyIfDue();

    startPhase(day, 19);
    tablets.recordDecisions();
    syncCount += isMeasured ? measureSyncs() : tablets.syncTablets();
  }

  private void startPhase(int day, int hour) throws IOException, InterruptedException {
    agency.advanceClock(day, hour);
    feeds.sendWatermarks(size.watermarksPerPhase());
  }

  private int measureSyncs() throws IOException, InterruptedException {
    Map<String, Long> before = readSyncCounters();
    int count = tablets.syncTablets();
    readSyncCounters()
        .forEach((name, after) ->
            syncSamples
                .computeIfAbsent(name, _ -> new ArrayList<>())
                .add((double) (after - before.getOrDefault(name, 0L)) / Math.max(1, count)));
    return count;
  }

  private Map<String, Long> readSyncCounters() {
    return Map.of(
        "sync.cpuMicros",
        probes.readTotalCpuNanos() / 1000,
        "sync.rowCount",
        probes.readTotal(Probes.READ_ROWS),
        "sync.replyBytes",
        syncReplyBytes.sum());
  }

  private Map<String, Double> measureCheckpoint() throws IOException, InterruptedException {
    var costs = new TreeMap<String, Double>();
    syncSamples.forEach((name, samples) ->
        costs.put(name, samples.stream().sorted().toList().get(samples.size() / 2)));
    syncSamples.clear();
    // This member is visited daily, so the merge's trace covers the cluster's whole age.
    Patient oldest = agency.getPatients().getFirst();
    String changeId = "checkpoint-" + agency.getDay();
    var _ = agency.mergeDuplicate(changeId, oldest);
    probes.measureLists(changeId, costs);
    Instant asOf = Watermarks.readClusterTime(admin);
    audit.recordAnswers(oldest.getMemberId(), asOf);
    audit.recordAnswers(agency.drawItem(agency.listEpisodes()).patient().getMemberId(), asOf);
    probes.measureNodes(costs);
    costs.replaceAll((_, cost) -> Math.round(cost * 10) / 10.0);
    return costs;
  }
}
