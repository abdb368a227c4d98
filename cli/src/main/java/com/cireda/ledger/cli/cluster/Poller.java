package com.cireda.ledger.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;

/** Paces a polling loop, prints its progress and enforces its timeout. */
final class Poller {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(15);

  private final Instant deadline;
  private final String timeoutMessage;
  private final PrintWriter progress;
  private Instant nextProgressTime = Instant.now().plus(PROGRESS_INTERVAL);

  /** The exception of a timeout has {@code timeoutMessage}, followed by the last summary. */
  Poller(Duration timeout, String timeoutMessage, PrintWriter progress) {
    this.deadline = Instant.now().plus(timeout);
    this.timeoutMessage = timeoutMessage;
    this.progress = progress;
  }

  /** Sleeps until the next poll; {@code summary} describes what is still pending. */
  void awaitNextPoll(String summary) throws IOException, InterruptedException {
    if (Instant.now().isAfter(deadline)) {
      throw new IOException(timeoutMessage + summary);
    }
    if (Instant.now().isAfter(nextProgressTime)) {
      progress.println(summary);
      nextProgressTime = Instant.now().plus(PROGRESS_INTERVAL);
    }
    Thread.sleep(POLL_INTERVAL);
  }
}
