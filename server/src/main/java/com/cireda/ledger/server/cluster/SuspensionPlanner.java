package com.cireda.ledger.server.cluster;

import com.cireda.ledger.engine.catalog.Suspensions.Suspension;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.EvaluationFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Decides which members are suspended. See journal/halted-partitions.md. */
final class SuspensionPlanner {
  /** A failure of more members is not about their data, and leaves its partitions halted. */
  static final int MAX_SUSPENDED_COUNT = 1000;

  private SuspensionPlanner() {}

  /**
   * Suspends each member whose failure halts its partition. Ends a suspension once the code may
   * differ: other rules are active, or every replica's process has restarted.
   */
  static Topology planSuspensions(
      Topology topology,
      Reports reports,
      long rulesActivatedAt,
      ToIntFunction<String> getPartition) {
    var planned = new ArrayList<Suspension>();
    for (Suspension suspension : topology.suspensions()) {
      int partition = getPartition.applyAsInt(suspension.memberId());
      List<String> replicaIds = topology.getPlacement(partition).replicas();
      boolean ends =
          !suspension.hasEnded()
              && (rulesActivatedAt > suspension.startTime()
                  || replicaIds.stream()
                      .allMatch(id ->
                          reports.isServing(id, partition)
                              && reports.getLast(id).getStartedAt() > suspension.startTime()));
      planned.add(ends ? suspension.withEndTime(Suspension.ENTRY_TIME) : suspension);
    }
    for (int partition = 0; partition < topology.placements().size(); partition++) {
      EvaluationFailure failure =
          findCommonFailure(topology.getPlacement(partition), partition, reports);
      if (failure != null
          && planned.stream().filter(suspension -> !suspension.hasEnded()).count()
              < MAX_SUSPENDED_COUNT
          && topology.suspensions().stream()
              .noneMatch(suspension ->
                  suspension.memberId().equals(failure.getMemberId())
                      && suspension.endTime() > failure.getSystemTime()
                      && (suspension.coversChart() || !failure.getInChartWrite()))) {
        planned.add(
            new Suspension(
                failure.getMemberId(),
                failure.getSystemTime(),
                Suspension.NOT_ENDED,
                failure.getInChartWrite(),
                failure.getDescription()));
      }
    }
    return topology.withSuspensions(planned);
  }

  /** Returns the failure of all reachable replicas that can replay, if they are a majority. */
  private static @Nullable EvaluationFailure findCommonFailure(
      Topology.Placement placement, int partition, Reports reports) {
    List<EvaluationFailure> failures =
        placement.replicas().stream()
            .filter(reports::isReachable)
            .filter(id -> !reports.getLast(id).getUnreplayablePartitionsList().contains(partition))
            .map(id ->
                reports
                    .getLast(id)
                    .getEvaluationFailuresOrDefault(
                        partition, EvaluationFailure.getDefaultInstance()))
            .toList();
    boolean isCommon =
        failures.size() >= placement.countMajority()
            && failures.getFirst().getSystemTime() > 0
            // The JVM omits the stack trace of a frequent exception, so descriptions can differ.
            && failures.stream()
                    .map(failure -> failure.toBuilder().clearDescription().build())
                    .distinct()
                    .count()
                == 1
            && placement.listHolders().stream().noneMatch(id -> reports.isServing(id, partition));
    return isCommon ? failures.getFirst() : null;
  }
}
