package com.cireda.ledger.client.transport;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Passes a body from an event loop to a reader, who gets a failure after the bytes before it. */
final class ReplyBody extends InputStream {
  private final Queue<ByteBuffer> chunks = new ArrayDeque<>();
  private final List<byte[]> receivedChunks = new ArrayList<>();
  private Runnable cancellation = () -> {};
  private boolean isFinished;
  private @Nullable Throwable failure;

  synchronized void setCancellation(Runnable cancellation) {
    this.cancellation = cancellation;
  }

  synchronized void addChunk(byte[] chunk) {
    if (chunk.length > 0) {
      chunks.add(ByteBuffer.wrap(chunk));
      receivedChunks.add(chunk);
      notifyAll();
    }
  }

  synchronized byte[] joinReceived() {
    var received = new ByteArrayOutputStream();
    receivedChunks.forEach(received::writeBytes);
    return received.toByteArray();
  }

  /** {@code cause} is null if the body is complete. */
  synchronized void finishBody(@Nullable Throwable cause) {
    isFinished = true;
    failure = cause;
    notifyAll();
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public synchronized int read(byte[] target, int offset, int length) throws IOException {
    while (length > 0 && chunks.isEmpty() && !isFinished) {
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the reader of the reply was interrupted");
      }
    }
    ByteBuffer chunk = chunks.peek();
    if (length == 0) {
      return 0;
    }
    if (chunk == null) {
      if (failure != null) {
        throw new UnavailableException("the reply is truncated: " + failure, false);
      }
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(target, offset, count);
    if (!chunk.hasRemaining()) {
      chunks.remove();
    }
    return count;
  }

  @Override
  public synchronized void close() {
    if (!isFinished) {
      cancellation.run();
    }
  }
}
