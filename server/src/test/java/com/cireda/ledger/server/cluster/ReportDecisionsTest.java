package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.cireda.ledger.server.topology.TestNodes;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a node concludes from the reports of three nodes that each store both partitions. */
class ReportDecisionsTest {
  private static final long BUDGET_BYTES = 1 << 30;

  private static final Duration DEAD_NODE_TIMEOUT = Duration.ofMinutes(5);

  private static final List<String> VOTER_IDS = List.of("n1", "n2", "n3");

  private final Topology topology =
      PlacementPlanner.planInitial(TestNodes.createAddresses(3, 1), Set.of(), 2);
  private long nowNanos;
  private final Reports reports = new Reports(DEAD_NODE_TIMEOUT, () -> nowNanos);

  @Test
  void logIsKeptForTheSlowestReplicaUntilItExceedsItsBudget() {
    reports.recordReport(createReport("n1", 300).build());
    reports.recordReport(createReport("n2", 200).build());
    reports.recordReport(createReport("n3", 100).build());

    assertThat(findTruncationIndex(BUDGET_BYTES)).isEqualTo(100);
    assertThat(findTruncationIndex(BUDGET_BYTES + 1)).isEqualTo(200);
    long maxEntryCount = LogTruncation.MAX_ENTRY_COUNT;
    assertThat(findTruncationIndex(LogTruncation.measureUsedBytes(1, maxEntryCount, BUDGET_BYTES)))
        .isEqualTo(100);
    assertThat(
            findTruncationIndex(LogTruncation.measureUsedBytes(1, 2 * maxEntryCount, BUDGET_BYTES)))
        .as("small entries that fill the heap")
        .isEqualTo(200);
  }

  @Test
  void flushReportOfAStoppedProcessDoesNotCountTowardTheMajority() {
    reports.recordReport(createReport("n1", 300).build());
    reports.recordReport(createReport("n2", 200).build());
    reports.recordReport(createReport("n3", 100).build());
    reports.recordFailure("n2");
    assertThat(findTruncationIndex(BUDGET_BYTES + 1)).isEqualTo(100);

    reports.recordFailure("n3");
    assertThat(findTruncationIndex(BUDGET_BYTES + 1)).isZero();
  }

  @Test
  void replicaBeingCopiedAndRunningBackupKeepTheLog() {
    reports.recordReport(createReport("n1", 300).build());
    reports.recordReport(createReport("n2", 300).build());
    reports.recordReport(createReport("n3", 300).removeStores(1).build());
    assertThat(findTruncationIndex(BUDGET_BYTES)).isZero();

    reports.recordReport(createReport("n3", 300).setPinsLog(true).build());
    assertThat(findTruncationIndex(BUDGET_BYTES)).isZero();
    assertThat(findTruncationIndex(2 * BUDGET_BYTES)).isZero();
    assertThat(findTruncationIndex(2 * BUDGET_BYTES + 1)).isEqualTo(300);

    reports.recordFailure("n3");
    assertThat(findTruncationIndex(BUDGET_BYTES + 1)).isEqualTo(300);
  }

  @Test
  void logIsKeptUntilTheSoleVoterHasFlushedIt() {
    Topology pair = PlacementPlanner.planInitial(TestNodes.createAddresses(2, 1), Set.of(), 2);
    reports.recordReport(createReport("n1", 100).build());
    reports.recordReport(createReport("n2", 300).build());

    assertThat(LogTruncation.findTruncationIndex(pair, List.of("n1"), reports, 2, 1))
        .isEqualTo(100);
    assertThat(LogTruncation.findTruncationIndex(pair, List.of("n2"), reports, 2, 1))
        .isEqualTo(300);
  }

  @Test
  void logIsTruncatedWhileHalfOfTheCatalogsReplicasAreDown() {
    Topology four = PlacementPlanner.planInitial(TestNodes.createAddresses(4, 1), Set.of(), 1);
    List<String> replicaIds = four.getPlacement(0).replicas();
    reports.recordReport(createReport(replicaIds.get(0), 300).build());
    reports.recordReport(createReport(replicaIds.get(1), 200).build());

    assertThat(LogTruncation.findTruncationIndex(four, replicaIds, reports, 2, 1)).isEqualTo(200);
  }

  @Test
  void logIsKeptUntilReplicasInTwoZonesHaveFlushedIt() {
    Topology initial = PlacementPlanner.planInitial(TestNodes.createAddresses(6, 3), Set.of(), 1);
    // As after the loss of the zone of n3: n1 and n4 share a zone.
    var placement = new Topology.Placement(List.of("n1", "n4", "n2"), null, null);
    var repaired =
        new Topology(1, initial.members(), List.of(placement), null, List.of(), List.of());
    List<String> voterIds = List.of("n1", "n2", "n4", "n5");
    voterIds.forEach(
        id -> reports.recordReport(createReport(id, id.equals("n2") ? 100 : 300).build()));
    assertThat(LogTruncation.findTruncationIndex(repaired, voterIds, reports, 2, 1)).isEqualTo(100);
    assertThat(LogTruncation.lacksReplicas(repaired, reports)).isFalse();

    reports.recordFailure("n2");

    assertThat(LogTruncation.findTruncationIndex(repaired, voterIds, reports, 2, 1)).isZero();
    assertThat(LogTruncation.lacksReplicas(repaired, reports)).isTrue();
  }

  @Test
  void returnedZoneGetsItsVoterBeforeItsReplicas() {
    Topology initial = PlacementPlanner.planInitial(TestNodes.createAddresses(6, 3), Set.of(), 1);
    var placement = new Topology.Placement(List.of("n1", "n4", "n2"), "n3", "n4");
    var moving = new Topology(1, initial.members(), List.of(placement), null, List.of(), List.of());
    moving.members().forEach(member -> reports.recordReport(createReport(member.id(), 0).build()));

    assertThat(Controller.mayChangeVoters(moving, Set.of("n1", "n2", "n4", "n5"), reports))
        .isTrue();
    assertThat(Controller.mayChangeVoters(moving, Set.of("n1", "n2", "n3"), reports)).isFalse();
  }

  @Test
  void partitionWithOneRunningReplicaIsRepairedEarlySoThatTheLogIsTruncated() {
    Topology large = PlacementPlanner.planInitial(TestNodes.createAddresses(5, 1), Set.of(), 1);
    List<String> stoppedIds = large.getPlacement(0).replicas().subList(0, 2);
    List<String> nodeIds = large.members().stream().map(Topology.Member::id).toList();
    List<String> voterIds = nodeIds.stream().filter(id -> !stoppedIds.contains(id)).toList();
    nodeIds.forEach(id -> reports.recordReport(createReport(id, 300).build()));
    stoppedIds.forEach(reports::recordFailure);

    nowNanos += Duration.ofSeconds(31).toNanos();
    voterIds.forEach(id -> reports.recordReport(createReport(id, 300).build()));
    assertThat(LogTruncation.lacksReplicas(large, reports)).isTrue();
    assertThat(PlacementPlanner.planNext(large, Set.of(), reports)).isEqualTo(large);

    reports.setRepairUrgent(true);
    Topology copying = PlacementPlanner.planNext(large, Set.of(), reports);
    Topology repaired = PlacementPlanner.planNext(copying, Set.of(), reports);

    assertThat(LogTruncation.lacksReplicas(repaired, reports)).isFalse();
    assertThat(LogTruncation.findTruncationIndex(repaired, voterIds, reports, 2, 1)).isEqualTo(300);
  }

  @Test
  void requestsAreRefusedWhileAReachableVoterHasAFullLog() {
    reports.recordReport(createReport("n2", 0).setLogFull(true).build());
    assertThat(ClusterConditions.listWaitReasons(topology, reports, 0))
        .singleElement()
        .asString()
        .contains("the log is full");

    reports.recordFailure("n2");
    assertThat(ClusterConditions.listWaitReasons(topology, reports, 0)).isEmpty();
  }

  @Test
  void oneVoterWithoutLogSpaceIsNeededOnlyOnceAnotherHasBeenDownForLongerThanARestart() {
    reports.recordReport(createReport("n1", 0).setLacksLogSpace(true).build());
    reports.recordReport(createReport("n2", 0).build());
    reports.recordReport(createReport("n3", 0).build());
    reports.recordFailure("n3");
    assertThat(LogTruncation.needsVoterWithoutSpace(VOTER_IDS, reports)).isFalse();

    nowNanos += Reports.MAX_RESTART_DURATION.toNanos() + 1;
    reports.recordReport(createReport("n1", 0).setLacksLogSpace(true).build());
    reports.recordReport(createReport("n2", 0).build());
    assertThat(LogTruncation.needsVoterWithoutSpace(VOTER_IDS, reports)).isTrue();

    reports.recordReport(createReport("n1", 0).build());
    assertThat(LogTruncation.needsVoterWithoutSpace(VOTER_IDS, reports)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true", "3, 1, false", "3, 2, true", "4, 2, true", "5, 2, false", "5, 3, true"})
  void votersWithoutLogSpaceAreNeededUnlessTheOthersAreAMajority(
      int voterCount, int countWithoutSpace, boolean expected) {
    List<String> voterIds = IntStream.range(0, voterCount).mapToObj(index -> "n" + index).toList();
    for (int index = 0; index < voterCount; index++) {
      reports.recordReport(
          createReport(voterIds.get(index), 0).setLacksLogSpace(index < countWithoutSpace).build());
    }

    assertThat(LogTruncation.needsVoterWithoutSpace(voterIds, reports)).isEqualTo(expected);
  }

  @Test
  void nodeWithAStalledTaskRunsSharedTasksOnlyIfAllHaveOne() {
    reports.recordReport(createReport("n1", 0).setHasStalledTask(true).build());
    reports.recordReport(createReport("n2", 0).build());
    reports.recordReport(createReport("n3", 0).setHasStalledTask(true).build());

    assertThat(reports.chooseTaskRunner(VOTER_IDS)).contains("n2");
    assertThat(reports.chooseTaskRunner(List.of("n3", "n1"))).contains("n3");
  }

  @Test
  void onlyTheClusterSecretOfMostNodesServes() {
    reports.recordReport(createReport("n1", 0).setSecretFingerprint(1).build());
    reports.recordReport(createReport("n2", 0).setSecretFingerprint(2).build());
    reports.recordFailure("n3");
    assertThat(listServingSecrets(topology)).isEmpty();
    assertThat(listServingSecrets(topology.withSecretFingerprint(1))).containsExactly(1L);
    assertThat(listServingSecrets(topology.withSecretFingerprint(2))).containsExactly(2L);

    reports.recordReport(createReport("n3", 0).setSecretFingerprint(2).build());
    assertThat(listServingSecrets(topology.withSecretFingerprint(1))).containsExactly(2L);

    reports.recordFailure("n3");
    assertThat(listServingSecrets(topology.withSecretFingerprint(1))).containsExactly(1L);
  }

  @Test
  void soleVoterDoesNotRestoreAReplacedSecretAlone() {
    Topology first =
        PlacementPlanner.planInitial(TestNodes.createAddresses(2, 1), Set.of(), 1)
            .withSecretFingerprint(1);
    Topology changed = Topology.decode(first.withSecretFingerprint(2).encode());
    reports.recordReport(createReport("n1", 0).setSecretFingerprint(1).build());
    reports.recordFailure("n2");
    assertThat(SecretAgreement.planSecret(changed, Set.of("n1"), reports)).isEqualTo(changed);

    reports.recordReport(createReport("n2", 0).setSecretFingerprint(1).build());
    assertThat(SecretAgreement.planSecret(changed, Set.of("n1"), reports).secretFingerprint())
        .isOne();
  }

  @Test
  void soleVoterWithAnotherSecretWaitsForANodeWhoseFirstPollFailed() {
    Topology recorded =
        PlacementPlanner.planInitial(TestNodes.createAddresses(2, 1), Set.of(), 1)
            .withSecretFingerprint(1);
    reports.recordReport(createReport("n1", 0).setSecretFingerprint(2).build());
    reports.recordFailure("n2");
    assertThat(SecretAgreement.planSecret(recorded, Set.of("n1"), reports)).isEqualTo(recorded);

    nowNanos += SecretAgreement.FIRST_REPORT_TIMEOUT.toNanos() + 1;
    reports.recordReport(createReport("n1", 0).setSecretFingerprint(2).build());
    assertThat(SecretAgreement.planSecret(recorded, Set.of("n1"), reports).secretFingerprint())
        .isEqualTo(2);
  }

  @Test
  void voterWithAReplacedSecretDoesNotServeBeforeTheOthersReport() {
    reports.recordReport(createReport("n1", 0).setSecretFingerprint(1).build());
    reports.recordFailure("n2");
    reports.recordFailure("n3");

    assertThat(listServingSecrets(topology.withSecretFingerprint(2))).containsExactly(2L);
  }

  private List<Long> listServingSecrets(Topology current) {
    Topology planned = SecretAgreement.planSecret(current, Set.copyOf(VOTER_IDS), reports);
    return Stream.of(1L, 2L)
        .filter(fingerprint ->
            ClusterConditions.listWaitReasons(planned, reports, fingerprint).isEmpty())
        .toList();
  }

  private long findTruncationIndex(long retainedBytes) {
    return LogTruncation.findTruncationIndex(
        topology, VOTER_IDS, reports, retainedBytes, BUDGET_BYTES);
  }

  @Test
  void oneSlowReplicaDoesNotThrottleBulkWorkAndTwoDo() {
    var budget = new BackgroundBudget();
    long fullCredit = budget.getBulkCreditBytes();
    reports.recordReport(createReport("n1", 0).build());
    reports.recordReport(createReport("n2", 0).build());
    reports.recordReport(createReport("n3", 0).setApplyLagMillis(9000).build());
    budget.updateFromReports(topology, reports);
    assertThat(budget.getBulkCreditBytes()).isEqualTo(fullCredit);
    assertThat(budget.getApplyLagMillis()).isZero();

    reports.recordReport(createReport("n2", 0).setApplyLagMillis(5000).build());
    budget.updateFromReports(topology, reports);
    assertThat(budget.getBulkCreditBytes()).isZero();
    assertThat(budget.getApplyLagMillis()).isEqualTo(5000);
  }

  @Test
  void slowSyncsLeaveBulkWorkOneIntervalInEightUntilTheyEnd() {
    var budget = new BackgroundBudget();
    assertThat(countIntervalsWithCredit(budget, 2)).isEqualTo(80);
    assertThat(countIntervalsWithCredit(budget, 20)).isLessThan(40);
    assertThat(countIntervalsWithCredit(budget, 20)).isEqualTo(10);
    assertThat(countIntervalsWithCredit(budget, 0)).isGreaterThan(40);
    assertThat(countIntervalsWithCredit(budget, 0)).isEqualTo(80);
  }

  @Test
  void twoSlowNodesOfSixAreStragglersAlthoughTheyShareAPartition() {
    Topology large = PlacementPlanner.planInitial(TestNodes.createAddresses(6, 1), Set.of(), 2);
    List<String> slowIds = large.getPlacement(0).replicas().subList(0, 2);
    for (Topology.Member member : large.members()) {
      int lagMillis = slowIds.contains(member.id()) ? 500 : 5;
      reports.recordReport(createReport(member.id(), 0).setApplyLagMillis(lagMillis).build());
    }
    var budget = new BackgroundBudget();
    budget.updateFromReports(large, reports);

    assertThat(large.members())
        .map(Topology.Member::id)
        .filteredOn(id -> budget.isStraggler(reports.getLast(id)))
        .containsExactlyInAnyOrderElementsOf(slowIds);
  }

  @Test
  void nodeIsDeadOnlyAfterTheTimeoutAndNotAfterThisNodesOwnPause() {
    reports.recordReport(createReport("n2", 0).build());
    nowNanos += DEAD_NODE_TIMEOUT.toNanos();
    reports.recordFailure("n2");
    assertThat(reports.isReachable("n2")).isFalse();
    assertThat(reports.isDead("n2")).isFalse();

    nowNanos++;
    assertThat(reports.isDead("n2")).isTrue();

    reports.discountSilenceSince(0);
    assertThat(reports.isDead("n2")).isFalse();
    assertThat(reports.isReachable("n2")).isFalse();
    nowNanos += DEAD_NODE_TIMEOUT.toNanos();
    assertThat(reports.isDead("n2")).isFalse();
  }

  @Test
  void nodeBecomesDeadAlthoughThisNodePausesEveryMinute() {
    reports.recordFailure("n2");

    for (int minute = 0; minute < DEAD_NODE_TIMEOUT.toMinutes(); minute++) {
      nowNanos += Duration.ofMinutes(1).toNanos();
      long pauseStartNanos = nowNanos;
      nowNanos += Duration.ofSeconds(2).toNanos();
      reports.discountSilenceSince(pauseStartNanos);
      nowNanos += Duration.ofSeconds(1).toNanos();
      assertThat(reports.isDead("n2")).isFalse();
    }
    nowNanos += Duration.ofSeconds(10).toNanos();

    assertThat(reports.isDead("n2")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"512, false, 100", "511, false, 200", "256, true, 0", "255, true, 200"})
  void fillingLogDiskEndsTheRetentionForReplicasAndThenForABackup(
      long freeMiB, boolean hasBackup, long expectedIndex) {
    reports.recordReport(createReport("n1", 300).setPinsLog(hasBackup).build());
    reports.recordReport(createReport("n2", 200).build());
    reports.recordReport(createReport("n3", 100).build());

    assertThat(
            findTruncationIndex(
                LogTruncation.raiseUsageForReplicas(400 << 20, BUDGET_BYTES, freeMiB << 20)))
        .isEqualTo(expectedIndex);
  }

  @ParameterizedTest
  @CsvSource({"511, 1, 100", "200, 1, 100", "200, 71, 100", "200, 72, 200", "128, 1, 200"})
  void smallLogOnAFillingDiskIsKeptForAReplicaThatCouldNotBeCopied(
      long freeMiB, long usedMiB, long expectedIndex) {
    reports.recordReport(createReport("n1", 300).build());
    reports.recordReport(createReport("n2", 200).build());
    reports.recordReport(createReport("n3", 100).build());

    assertThat(
            findTruncationIndex(
                LogTruncation.raiseUsageForReplicas(usedMiB << 20, BUDGET_BYTES, freeMiB << 20)))
        .isEqualTo(expectedIndex);
  }

  @Test
  void eachDivergenceIsCountedOnceAcrossRestartsOfItsNode() {
    for (long count : new long[] {0, 1, 1, 2, 0, 1, 1}) {
      reports.recordReport(createReport("n2", 0).setDivergenceCount(count).build());
    }
    assertThat(reports.getDivergenceCount()).isEqualTo(3);
  }

  @Test
  void cachesAreDroppedOnceForAClosedReplicaAndNotDuringAnElection() {
    VOTER_IDS.forEach(id -> reports.recordReport(createReport(id, 0).build()));
    reports.trackServers(topology);
    reports.recordReport(
        createReport("n1", 0).putStores(0, StoreReport.getDefaultInstance()).build());
    reports.trackServers(topology);
    assertThat(reports.getCacheGeneration()).isZero();

    reports.recordReport(createReport("n1", 0).removeStores(0).build());
    reports.trackServers(topology);
    reports.trackServers(topology);

    assertThat(reports.getCacheGeneration()).isOne();
  }

  @Test
  void cachesAreDroppedWhenAReplicaIsLostBeforeItsDigestIsCompared() {
    var store = StoreReport.newBuilder().setServing(true).putDigests(100, 1);
    reports.recordReport(
        createReport("n1", 0).setAppliedIndex(200).putStores(0, store.build()).build());
    store.putDigests(200, 2);
    for (String nodeId : List.of("n2", "n3")) {
      reports.recordReport(
          createReport(nodeId, 0).setAppliedIndex(200).putStores(0, store.build()).build());
    }
    reports.trackServers(topology);

    reports.recordFailure("n1");
    reports.trackServers(topology);

    assertThat(reports.getCacheGeneration())
        .as("cache generation after n1 served index 200 without reporting its digest")
        .isPositive();
  }

  /** Runs 80 intervals, each with 100 syncs. */
  private int countIntervalsWithCredit(BackgroundBudget budget, int slowSyncCount) {
    reports.recordReport(
        createReport("n1", 0).setSyncCount(100).setSlowSyncCount(slowSyncCount).build());
    int count = 0;
    for (int interval = 0; interval < 80; interval++) {
      budget.updateFromReports(topology, reports);
      count += Long.signum(budget.getBulkCreditBytes());
    }
    return count;
  }

  private static NodeReport.Builder createReport(String nodeId, long flushedIndex) {
    var store = StoreReport.newBuilder().setServing(true).setFlushedIndex(flushedIndex).build();
    return NodeReport.newBuilder()
        .setNodeId(nodeId)
        .putAllStores(Map.of(Replica.CATALOG_ID, store, 0, store, 1, store));
  }
}
