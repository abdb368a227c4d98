package com.cireda.ledger.feeds.hl7;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Tells other threads whether a socket's reader has processed every byte that has arrived. */
final class BacklogInputStream extends FilterInputStream {
  private volatile boolean isBlocked;

  BacklogInputStream(InputStream socketInput) {
    super(socketInput);
  }

  /**
   * A blocking read takes one byte, so the others stay available while {@code isBlocked} is set.
   */
  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (in.available() > 0) {
      return in.read(buffer, offset, length);
    }
    isBlocked = true;
    try {
      return in.read(buffer, offset, Math.min(length, 1));
    } finally {
      isBlocked = false;
    }
  }

  boolean hasBacklog() {
    try {
      return in.available() > 0 || !isBlocked;
    } catch (IOException _) {
      return false; // The socket is closed.
    }
  }
}
