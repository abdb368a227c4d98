package com.cireda.ledger.feeds.hl7;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BooleanSupplier;

/** Tells other threads whether a socket's reader has processed every byte that has arrived. */
final class BacklogInputStream extends FilterInputStream {
  private final BooleanSupplier isInFrame;
  private volatile boolean isBlocked;
  private volatile boolean isBlockedInFrame;
  private volatile long drainedAtNanos = Long.MIN_VALUE;

  /** The reader's thread calls {@code isInFrame}. */
  BacklogInputStream(InputStream socketInput, BooleanSupplier isInFrame) {
    super(socketInput);
    this.isInFrame = isInFrame;
  }

  /**
   * A blocking read takes one byte, so the others stay available while {@code isBlocked} is set.
   */
  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    long startNanos = System.nanoTime();
    if (in.available() > 0) {
      return in.read(buffer, offset, length);
    }
    isBlockedInFrame = isInFrame.getAsBoolean();
    if (!isBlockedInFrame) {
      drainedAtNanos = startNanos;
    }
    isBlocked = true;
    try {
      return in.read(buffer, offset, Math.min(length, 1));
    } finally {
      isBlocked = false;
    }
  }

  /** Whether the reader waits for bytes that have not arrived. */
  boolean isIdle() {
    try {
      return in.available() == 0 && isBlocked;
    } catch (IOException _) {
      return false; // The reader has yet to process the end of the stream.
    }
  }

  /** Whether every frame that had begun to arrive by {@code startNanos} is processed. */
  boolean isDrainedSince(long startNanos) {
    return drainedAtNanos >= startNanos || (isIdle() && !isBlockedInFrame);
  }
}
