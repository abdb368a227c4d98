package com.cireda.ledger.server.replica;

import static com.cireda.ledger.server.replica.DiskReserve.RESERVED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
  private static final long COPY_BYTES = 100 << 20;

  private final Map<Path, Long> freeBytes = new HashMap<>();
  @TempDir Path storesPath;
  @TempDir Path logPath;
  private DiskReserve disks;
  private long nowNanos;

  @BeforeEach
  void createReserve() {
    freeBytes.put(storesPath, RESERVED_BYTES + COPY_BYTES);
    freeBytes.put(logPath, RESERVED_BYTES);
    disks = new DiskReserve(storesPath, logPath, freeBytes::get, () -> nowNanos);
  }

  @Test
  void logDiskHasItsOwnReserve() {
    assertThat(disks.isNearlyFull()).isFalse();
    assertThat(disks.listProblems()).isEmpty();

    freeBytes.put(logPath, RESERVED_BYTES - 1);

    assertThat(disks.isNearlyFull()).isTrue();
    assertThat(disks.listProblems()).singleElement().asString().endsWith(logPath.toString());
  }

  @Test
  void copyThatWouldUseTheReserveIsRefusedAndReportedUntilItFitsOrExpires() throws IOException {
    DiskReserve.CopyGuard guard =
        disks.createCopyGuard(Files.createDirectory(storesPath.resolve("partial")));
    guard.requireSpace(COPY_BYTES);

    assertThatIOException().isThrownBy(() -> guard.requireSpace(COPY_BYTES + 1));

    assertThat(disks.isNearlyFull()).isFalse();
    assertThat(disks.listProblems()).singleElement().asString().contains("a copy of 101 MiB");
    freeBytes.merge(storesPath, 1L, Long::sum);
    assertThat(disks.listProblems()).isEmpty();
    freeBytes.merge(storesPath, -1L, Long::sum);
    nowNanos += DiskReserve.REFUSAL_LIFETIME.toNanos();
    assertThat(disks.listProblems()).isEmpty();
  }
}
