package com.cireda.ledger.cli.feed;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;

/**
 * An import's error output. It stalls at the quarantined record {@code rows.csv:2}, and fails at
 * the progress message that follows.
 */
public final class InterruptingWriter extends PrintWriter {
  private boolean stalled;

  public InterruptingWriter() {
    super(new StringWriter());
  }

  @Override
  public void println(String line) {
    if (stalled) {
      stalled = false;
      throw new IllegalArgumentException("interrupted");
    }
    if (line.contains("rows.csv:2")) {
      stalled = true;
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100));
    }
  }
}
