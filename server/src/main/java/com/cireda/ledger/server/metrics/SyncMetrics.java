package com.cireda.ledger.server.metrics;

import com.cireda.ledger.engine.storage.CacheCounter;
import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Publishes the process's sync stages, cache lookups and garbage collections until it is closed.
 */
public final class SyncMetrics implements AutoCloseable {
  private final MeterRegistry meters;
  private final JvmGcMetrics collections = new JvmGcMetrics();

  /** {@code meters} must have no meter yet. */
  public SyncMetrics(MeterRegistry meters) {
    this.meters = meters;
    meters.config().meterFilter(new PauseBuckets()).meterFilter(new MetricDescriptions());
    collections.bindTo(meters);
    FunctionCounter.builder(
            "cireda.allocated.bytes",
            ManagementFactory.getPlatformMXBean(ThreadMXBean.class),
            ThreadMXBean::getTotalThreadAllocatedBytes)
        .register(meters);
    for (CacheCounter cache : CacheCounter.values()) {
      String name = cache.name().toLowerCase(Locale.ROOT);
      FunctionCounter.builder("cireda.cache.lookups", cache, CacheCounter::getHitCount)
          .tags("cache", name, "result", "hit")
          .register(meters);
      FunctionCounter.builder("cireda.cache.lookups", cache, CacheCounter::getMissCount)
          .tags("cache", name, "result", "miss")
          .register(meters);
    }
    Metrics.addRegistry(meters);
  }

  @Override
  public void close() {
    Metrics.removeRegistry(meters);
    collections.close();
  }

  private static final class PauseBuckets implements MeterFilter {
    // configure() runs under the registry's lock, which SyncStage's class initializer also takes.
    private final double[] bucketNanos =
        Stream.of(SyncStage.listBuckets()).mapToDouble(Duration::toNanos).toArray();

    @Override
    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
      return id.getName().equals("jvm.gc.pause")
          ? DistributionStatisticConfig.builder()
              .serviceLevelObjectives(bucketNanos)
              .build()
              .merge(config)
          : config;
    }
  }
}
