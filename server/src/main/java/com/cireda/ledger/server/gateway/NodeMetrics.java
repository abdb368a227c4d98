package com.cireda.ledger.server.gateway;

import com.cireda.ledger.engine.actions.IdleSyncCounter;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.server.runtime.NodeStatus;
import com.cireda.ledger.store.Store;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/** The gauges of {@code GET /metrics}. None has a label that identifies a member. */
final class NodeMetrics {
  private NodeMetrics() {}

  static void registerMeters(MeterRegistry meters, NodeRuntime runtime, Admission admission) {
    new JvmMemoryMetrics().bindTo(meters);
    // Two of the names of Micrometer's ProcessorMetrics fail promtool's check.
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    FunctionCounter.builder("process.cpu.seconds", system, bean -> bean.getProcessCpuTime() / 1e9)
        .register(meters);
    Gauge.builder("process.cpu.usage", system::getProcessCpuLoad).register(meters);
    Gauge.builder("system.cpu.usage", system::getCpuLoad).register(meters);
    Gauge.builder("system.cpus", system::getAvailableProcessors).register(meters);
    Gauge.builder("system.load.average.1m", system::getSystemLoadAverage).register(meters);
    FunctionCounter.builder("cireda.store.read.rows", runtime, _ -> Store.countReadRows())
        .register(meters);
    Gauge.builder("cireda.slow.responders", runtime::countSlowResponders).register(meters);
    Gauge.builder("cireda.prepare.backlog", runtime::countUnpreparedClinicians).register(meters);
    new FileDescriptorMetrics().bindTo(meters);
    FunctionCounter.builder(
            "cireda.idle.sync.records", runtime, _ -> (double) IdleSyncCounter.getRecordCount())
        .description(
            "Stored records of syncs without actions whose held packages were those of the previous sync")
        .register(meters);
    FunctionCounter.builder(
            "cireda.idle.sync.bytes", runtime, _ -> (double) IdleSyncCounter.getByteCount())
        .description("Uncompressed keys and values of those records")
        .register(meters);
    new UptimeMetrics().bindTo(meters);
    FunctionCounter.builder("cireda.replica.divergences", runtime, NodeRuntime::getDivergenceCount)
        .register(meters);

    // The status reads storage and the endpoint is public, so a scrape may reuse a recent one.
    Cache<Boolean, NodeStatus> statusCache =
        Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofSeconds(1))
            .executor(Runnable::run)
            .build();
    Supplier<NodeStatus> status = () -> statusCache.get(true, _ -> runtime.getStatus());
    Map.<String, Supplier<Number>>of(
            "cireda.ready",
            () -> runtime.isReady() ? 1 : 0,
            "cireda.apply.lag.seconds",
            () -> runtime.getBackgroundBudget().getApplyLagMillis() / 1000.0,
            "cireda.bulk.credit.bytes",
            () -> runtime.getBackgroundBudget().getBulkCreditBytes(),
            "cireda.divergences",
            runtime::getDivergenceCount,
            "cireda.unscrubbed.stores",
            runtime::countUnscrubbedStores,
            "cireda.applied.index",
            () -> status.get().appliedIndex(),
            "cireda.pending.recompute.members",
            () -> status.get().pendingRecomputeCount(),
            "cireda.clock.skew.seconds",
            () ->
                status.get().clockSkewMillis().values().stream()
                        .mapToLong(Math::abs)
                        .max()
                        .orElse(0)
                    / 1000.0,
            "cireda.stored.bytes",
            () -> status.get().storedBytes(),
            "cireda.unreachable.nodes",
            runtime::countUnreachableNodes)
        .forEach((name, value) -> Gauge.builder(name, value).register(meters));
    Gauge.builder(
            "cireda.archive.lag.seconds",
            () ->
                runtime.measureArchiveLag().map(lag -> lag.toMillis() / 1000.0).orElse(Double.NaN))
        .register(meters);
    Gauge.builder(
            "cireda.outside.copy.age.seconds",
            () -> runtime.isReady() ? measureOutsideCopyAge(runtime) : Double.NaN)
        .register(meters);
    Gauge.builder(
            "cireda.matcher.lag.seconds",
            () ->
                runtime.isReady()
                    ? measureMatcherLag(runtime.getCluster().getCatalog())
                    : Double.NaN)
        .register(meters);
    Gauge.builder(
            "cireda.voter.record.failing", () -> status.get().voterRecordFailure() == null ? 0 : 1)
        .register(meters);
    Gauge.builder("cireda.unserved.partitions", runtime::countUnservedPartitions).register(meters);
    Gauge.builder(
            "cireda.suspended.members",
            () ->
                status.get().suspensions().stream()
                    .filter(suspension -> !suspension.hasEnded())
                    .count())
        .register(meters);
    Gauge.builder("cireda.disk.space.low", () -> runtime.lacksDiskSpace() ? 1 : 0).register(meters);
    Gauge.builder("cireda.degraded.nodes", () -> status.get().listDegradedNodes().size())
        .register(meters);

    Gauge.builder(
            "cireda.open.reviews",
            () ->
                runtime.isReady()
                    ? runtime
                        .getCluster()
                        .getCatalog()
                        .getReviewIndex()
                        .getProgress(Long.MAX_VALUE)
                        .getOpenCount()
                    : Double.NaN)
        .register(meters);
    for (Priority priority : Priority.values()) {
      Map.<String, Supplier<Number>>of(
              "cireda.admission.running", () -> admission.getOccupancy(priority).runningCount(),
              "cireda.admission.queued", () -> admission.getOccupancy(priority).queuedCount(),
              "cireda.admission.bytes", () -> admission.getOccupancy(priority).bytes())
          .forEach((name, value) ->
              Gauge.builder(name, value).tag("lane", EnumNames.format(priority)).register(meters));
    }
  }

  private static double measureOutsideCopyAge(NodeRuntime runtime) {
    long copyTime = runtime.getOutsideCopyTime();
    long now = runtime.getCluster().getCatalog().getPosition().systemTime();
    return copyTime == 0 ? Double.POSITIVE_INFINITY : Math.max(0, now - copyTime) / 1e6;
  }

  private static double measureMatcherLag(Catalog catalog) {
    long now = catalog.getPosition().systemTime();
    return Math.max(0, now - catalog.getMatchIndexes().getQueue().findOldestTime().orElse(now))
        / 1e6;
  }
}
