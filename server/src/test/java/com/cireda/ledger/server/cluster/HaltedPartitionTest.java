package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.catalog.Suspensions.Suspension;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.cireda.ledger.server.topology.TestNodes;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.EvaluationFailure;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One partition with replicas on n1, n2 and n3. */
class HaltedPartitionTest {
  private static final Suspension SUSPENSION =
      new Suspension("m", 100, Suspension.NOT_ENDED, false, "");

  private final Topology topology =
      PlacementPlanner.planInitial(TestNodes.createAddresses(3, 1), Set.of(), 1);
  private long nowNanos;
  private final Reports reports = new Reports(Duration.ofMinutes(5), () -> nowNanos);

  @Test
  void memberIsSuspendedOnceIfAMajorityAndAllReachableReplicasFailAlike() {
    reportFailure("n1", 100);
    assertThat(planSuspensions(0)).isEmpty();
    reportFailure("n2", 101);
    assertThat(planSuspensions(0)).isEmpty();

    reportFailure("n2", 100);
    assertThat(planSuspensions(0)).containsExactly(SUSPENSION);
    assertThat(planSuspensions(0, SUSPENSION)).containsExactly(SUSPENSION);
    assertThat(planSuspensions(0, SUSPENSION.withEndTime(200))).hasSize(1);

    reportServing("n3", 0);
    assertThat(planSuspensions(0)).isEmpty();
  }

  @Test
  void onlyAReplicaThatCanReplayDelaysASuspension() {
    NodeReport.Builder replaying = NodeReport.newBuilder().setNodeId("n3");
    reportFailure("n1", 100);
    reports.recordReport(replaying.clone().addUnreplayablePartitions(0).build());
    assertThat(planSuspensions(0)).isEmpty();

    reportFailure("n2", 100);
    assertThat(planSuspensions(0)).containsExactly(SUSPENSION);

    reports.recordReport(replaying.build());
    assertThat(planSuspensions(0)).isEmpty();
  }

  @Test
  void suspendedMemberIsSuspendedAgainOnlyForItsChart() {
    reportFailure("n1", 150, true);
    reportFailure("n2", 150, true);
    var covering = new Suspension("m", 150, Suspension.NOT_ENDED, true, "");

    assertThat(planSuspensions(0, SUSPENSION)).containsExactly(SUSPENSION, covering);
    assertThat(planSuspensions(0, covering)).containsExactly(covering);
  }

  @Test
  void suspensionEndsWithNewRulesOrOnceAllReplicasHaveRestarted() {
    Suspension ended = SUSPENSION.withEndTime(Suspension.ENTRY_TIME);
    reportServing("n1", 200);
    reportServing("n2", 200);
    reportServing("n3", 50);
    assertThat(planSuspensions(50, SUSPENSION)).containsExactly(SUSPENSION);
    assertThat(planSuspensions(150, SUSPENSION)).containsExactly(ended);

    reportServing("n3", 200);
    assertThat(planSuspensions(50, SUSPENSION)).containsExactly(ended);
  }

  @Test
  void partitionIsHaltedFromSecondsWithoutAServerUntilOneServes() {
    reports.trackServers(topology);
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(reports.isHalted(0)).isFalse();
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(reports.isHalted(0)).isTrue();

    reportServing("n2", 0);
    reports.trackServers(topology);

    assertThat(reports.isHalted(0)).isFalse();
  }

  @Test
  void stalledPartitionIsHaltedOnlyBesideOneWithoutAServer() {
    Topology twoPartitions =
        PlacementPlanner.planInitial(TestNodes.createAddresses(3, 1), Set.of(), 2);
    var serving = StoreReport.newBuilder().setServing(true).build();
    var stalled = serving.toBuilder().setStalled(true).build();
    var haltedStates = new ArrayList<Boolean>();
    reports.trackServers(twoPartitions);
    nowNanos += Duration.ofSeconds(4).toNanos();

    for (Map<Integer, StoreReport> stores :
        List.of(Map.of(1, stalled), Map.of(1, serving), Map.of(0, serving, 1, stalled))) {
      reports.recordReport(NodeReport.newBuilder().setNodeId("n1").putAllStores(stores).build());
      reports.trackServers(twoPartitions);
      haltedStates.add(reports.isStalledBesideHalt(1));
    }

    assertThat(haltedStates).containsExactly(true, false, false);
  }

  private List<Suspension> planSuspensions(long rulesActivatedAt, Suspension... current) {
    return SuspensionPlanner.planSuspensions(
            topology.withSuspensions(List.of(current)), reports, rulesActivatedAt, _ -> 0)
        .suspensions();
  }

  private void reportFailure(String nodeId, long systemTime) {
    reportFailure(nodeId, systemTime, false);
  }

  private void reportFailure(String nodeId, long systemTime, boolean isInChartWrite) {
    reports.recordReport(
        NodeReport.newBuilder()
            .setNodeId(nodeId)
            .putEvaluationFailures(
                0,
                EvaluationFailure.newBuilder()
                    .setMemberId("m")
                    .setSystemTime(systemTime)
                    .setInChartWrite(isInChartWrite)
                    .build())
            .build());
  }

  private void reportServing(String nodeId, long startedAt) {
    reports.recordReport(
        NodeReport.newBuilder()
            .setNodeId(nodeId)
            .setStartedAt(startedAt)
            .putStores(0, StoreReport.newBuilder().setServing(true).build())
            .build());
  }
}
