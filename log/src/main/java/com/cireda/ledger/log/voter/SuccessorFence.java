package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a sole voter from continuing a history that has a successor. A machine that was rolled back
 * has no record of the growth, but the successor's nodes call it ten times a second. So it listens
 * for them before it elects itself, and records a call on its disk.
 */
final class SuccessorFence {
  /** Covers a caller's connect timeout and a TLS handshake in a cold process. */
  private static final Duration LISTENING_PERIOD = Duration.ofMillis(1500);

  private final HistoryId successor;
  private final Path file;

  /** False for the run that ends a history, which listens on no known port. */
  private final boolean isReachable;

  private final boolean isSoleVoter;
  private volatile boolean isSuperseded;
  private @Nullable Long listeningEndNanos;

  SuccessorFence(LogConfig config) {
    successor = config.historyId().getSuccessor();
    file = config.directory().resolve("successor");
    isReachable = config.self().port() != 0;
    isSoleVoter = config.initialVoters().size() == 1;
    isSuperseded = isReachable && !config.historyId().isSuccessor() && !Files.notExists(file);
  }

  /** Closes the fence for every later process. Thread-safe. */
  synchronized void recordSuccessor() throws IOException {
    DurableFiles.writeAtomically(file, successor.value().getBytes(StandardCharsets.UTF_8));
  }

  /** Thread-safe. */
  void markSuperseded() {
    isSuperseded = true;
  }

  /** Returns whether the voter must not run. The first call starts the listening period. */
  boolean isClosed() {
    if (listeningEndNanos == null) {
      listeningEndNanos = System.nanoTime() + LISTENING_PERIOD.toNanos();
    }
    return isSuperseded
        || (isReachable && isSoleVoter && System.nanoTime() - listeningEndNanos < 0);
  }

  /** Returns why the fence is closed, after making a call from the successor durable. */
  String recordWaitReason() throws IOException {
    if (!isSuperseded) {
      return "the end of the period in which a grown cluster would call this node";
    }
    if (!Files.exists(file)) {
      recordSuccessor();
    }
    return LogStatus.SUPERSEDED_PREFIX + successor;
  }
}
