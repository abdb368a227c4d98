package com.cireda.ledger.testing;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/** One direction of a slow link, whose connections take turns packet by packet. */
public final class Throttle {
  static final Throttle NONE = new Throttle(Long.MAX_VALUE);
  private static final int PACKET_BYTES = 1400;

  private final ReentrantLock link = new ReentrantLock(true);
  private final AtomicLong byteCount = new AtomicLong();
  private final long nanosPerByte;

  public Throttle(long bitsPerSecond) {
    nanosPerByte = 8_000_000_000L / bitsPerSecond;
  }

  public long getByteCount() {
    return byteCount.get();
  }

  void writeBytes(OutputStream output, byte[] bytes, int length) throws IOException {
    if (nanosPerByte == 0) {
      output.write(bytes, 0, length);
      return;
    }
    for (int offset = 0; offset < length; offset += PACKET_BYTES) {
      int packetBytes = Math.min(PACKET_BYTES, length - offset);
      link.lock();
      try {
        long endNanos = System.nanoTime() + packetBytes * nanosPerByte;
        while (System.nanoTime() < endNanos) {
          LockSupport.parkNanos(endNanos - System.nanoTime());
        }
      } finally {
        link.unlock();
      }
      byteCount.addAndGet(packetBytes);
      output.write(bytes, offset, packetBytes);
    }
  }
}
