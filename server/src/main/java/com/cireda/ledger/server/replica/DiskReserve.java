package com.cireda.ledger.server.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The space that is kept for syncs on the disks of the stores and of the log. Thread-safe. */
public final class DiskReserve {
  /** Below this, bulk requests and copies are refused. */
  public static final long RESERVED_BYTES = 512 << 20;

  /** After this, the node may be planned another copy, which can be smaller. */
  static final Duration REFUSAL_LIFETIME = Duration.ofMinutes(5);

  private record Refusal(Path disk, long byteCount, long nanos) {}

  private final Path storesPath;
  private final Path logPath;
  private final ToLongFunction<Path> measureFreeBytes;
  private final LongSupplier nanoClock;
  private volatile Refusal lastRefusal;

  public DiskReserve(Path storesPath, Path logPath) {
    this(storesPath, logPath, path -> path.toFile().getUsableSpace(), System::nanoTime);
  }

  DiskReserve(
      Path storesPath,
      Path logPath,
      ToLongFunction<Path> measureFreeBytes,
      LongSupplier nanoClock) {
    this.storesPath = storesPath;
    this.logPath = logPath;
    this.measureFreeBytes = measureFreeBytes;
    this.nanoClock = nanoClock;
    lastRefusal = new Refusal(storesPath, 0, nanoClock.getAsLong() - REFUSAL_LIFETIME.toNanos());
  }

  /** Checks, before each write of one copy, that the bytes which it still lacks fit. */
  public interface CopyGuard {
    void requireSpace(long byteCount) throws IOException;
  }

  /** Returns the guard for a copy into {@code directory}, which accepts any on a third disk. */
  public CopyGuard createCopyGuard(Path directory) throws IOException {
    for (Path disk : List.of(storesPath, logPath)) {
      if (Files.getFileStore(disk).equals(Files.getFileStore(directory))) {
        return byteCount -> {
          if (!hasSpace(disk, byteCount)) {
            lastRefusal = new Refusal(disk, byteCount, nanoClock.getAsLong());
            throw new IOException(describeRefusal(lastRefusal));
          }
        };
      }
    }
    return _ -> {};
  }

  public long measureFreeLogBytes() {
    return measureFreeBytes.applyAsLong(logPath);
  }

  /** The cache gives its space up before anything is refused. */
  public boolean hasSpaceForCache() {
    return hasSpace(storesPath, RESERVED_BYTES);
  }

  boolean isNearlyFull() {
    return !hasSpace(storesPath, 0) || !hasSpace(logPath, 0);
  }

  /** Returns why this node has no space for a further replica or vote; empty if it has. */
  public List<String> listProblems() {
    var problems = new ArrayList<String>();
    for (Path disk : List.of(storesPath, logPath)) {
      if (!hasSpace(disk, 0)) {
        problems.add(
            "disk space: less than %d MiB is free for %s".formatted(RESERVED_BYTES >> 20, disk));
      }
    }
    Refusal refusal = lastRefusal;
    if (problems.isEmpty()
        && nanoClock.getAsLong() - refusal.nanos() < REFUSAL_LIFETIME.toNanos()
        && !hasSpace(refusal.disk(), refusal.byteCount())) {
      problems.add(describeRefusal(refusal));
    }
    return problems;
  }

  private boolean hasSpace(Path disk, long byteCount) {
    return measureFreeBytes.applyAsLong(disk) - byteCount >= RESERVED_BYTES;
  }

  private static String describeRefusal(Refusal refusal) {
    return "disk space: a copy of %d MiB would leave less than %d MiB free for %s"
        .formatted(
            Math.ceilDiv(refusal.byteCount(), 1 << 20), RESERVED_BYTES >> 20, refusal.disk());
  }
}
