package com.cireda.ledger.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.Polling;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SyncMetricsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** A separate class loader repeats the class initialization of a new process. */
  @Test
  void firstCollectionAndFirstSyncDoNotDeadlock() throws Exception {
    var classPath = new ArrayList<URL>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      classPath.add(Path.of(entry).toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      var scenario =
          (Runnable)
              loader.loadClass(ConcurrentStart.class.getName()).getConstructor().newInstance();
      var result = new FutureTask<>(scenario, true);

      Thread.ofPlatform().daemon().start(result);

      assertThat(result).succeedsWithin(TIMEOUT);
    }
  }

  /** Records the first sync while the first collection's timer holds the registry's lock. */
  public static final class ConcurrentStart implements Runnable, MeterFilter {
    private static final String TEST_TAG = "test";

    @Override
    public void run() {
      var meters = new SimpleMeterRegistry();
      meters.config().meterFilter(this);
      try (var _ = new SyncMetrics(meters)) {
        Timer.builder("jvm.gc.pause").tag(TEST_TAG, "true").register(meters);
      }
    }

    @Override
    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
      if (id.getTag(TEST_TAG) != null) {
        Thread sync =
            Thread.ofPlatform()
                .daemon()
                .start(() -> SyncStage.PARSE.recordSince(System.nanoTime()));
        new Polling(Duration.ofMillis(10), TIMEOUT)
            .waitUntil(
                "the sync is recorded or waits for the registry",
                () ->
                    Set.of(Thread.State.TERMINATED, Thread.State.BLOCKED)
                        .contains(sync.getState()));
      }
      return config;
    }
  }
}
