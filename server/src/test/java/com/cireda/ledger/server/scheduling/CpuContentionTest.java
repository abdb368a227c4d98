package com.cireda.ledger.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.scheduling.CpuContention.Usage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuContentionTest {
  private long nanos;
  private Usage usage = new Usage(4, 0, 0);
  private final CpuContention contention = new CpuContention(() -> usage, () -> nanos);

  @Test
  void isLowOnlyAfterARecentWindowWithFewOtherProcesses() {
    assertThat(contention.isLow()).as("before the first window").isFalse();
    assertThat(runWindow(CpuContention.MIN_WINDOW, 3.1, 0.9)).isTrue();
    assertThat(runWindow(CpuContention.MIN_WINDOW, 0.1, 1.1)).isFalse();
    assertThat(runWindow(CpuContention.MAX_WINDOW, 4, 0)).isTrue();
    assertThat(runWindow(CpuContention.MAX_WINDOW.plusMillis(1), 0, 0)).isFalse();
  }

  @Test
  void isNeverLowWithoutLinuxStatistics() {
    usage = Usage.UNKNOWN;
    assertThat(contention.isLow()).isFalse();
    assertThat(runWindow(CpuContention.MIN_WINDOW, 0, 0)).isFalse();
  }

  @Test
  void countsOnlyTheAllowedCpus() {
    assertThat(
            CpuContention.parseUsage(
                List.of("Name:\tjava", "Cpus_allowed:\t1,00000002", "Cpus_allowed_list:\t1,32"),
                List.of(
                    "cpu  900 900 900 900 0 0 0 0 0 0",
                    "cpu0 500 0 0 50 0 0 0 0 0 0",
                    "cpu1 1 2 3 50 50 50 50 50 0 0",
                    "cpu32 10 0 4 50 0 0 0 0 0 0",
                    "ctxt 7"),
                5))
        .isEqualTo(new Usage(2, Duration.ofMillis(200).toNanos(), 5));
  }

  private boolean runWindow(Duration window, double ownCpus, double foreignCpus) {
    nanos += window.toNanos();
    usage =
        new Usage(
            usage.cpuCount(),
            usage.busyNanos() + (long) ((ownCpus + foreignCpus) * window.toNanos()),
            usage.ownNanos() + (long) (ownCpus * window.toNanos()));
    return contention.isLow();
  }
}
