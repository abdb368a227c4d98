package com.cireda.ledger.simulator.history;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends exchanges to a new file of a history directory. Thread-safe; compression and I/O run on a
 * background thread.
 *
 * <p>Each file names the clock of its client times. On Linux, {@link System#nanoTime} is shared by
 * all processes of one machine, so the default clock id is the host name.
 */
public final class HistoryWriter implements AutoCloseable {
  private static final int QUEUED_BYTES_MAX = 256 << 20;

  /** Waking the thread for each exchange would cost more than writing it. */
  private static final long WRITE_INTERVAL_MILLIS = 10;

  private final DataOutputStream output;
  private final Semaphore queueCapacity = new Semaphore(QUEUED_BYTES_MAX);
  private final Queue<Exchange> queue = new ConcurrentLinkedQueue<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("history").daemon().factory());
  private volatile @Nullable Exception failure;

  public HistoryWriter(Path directory) throws IOException {
    this(directory, InetAddress.getLocalHost().getHostName());
  }

  public HistoryWriter(Path directory, String clockId) throws IOException {
    Path file = Files.createDirectories(directory).resolve(UUID.randomUUID() + History.SUFFIX);
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), 1 << 20));
    output.writeInt(History.MAGIC);
    output.writeUTF(clockId);
    var _ =
        executor.scheduleWithFixedDelay(
            this::writeQueued, 0, WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Queues {@code exchange}, whose arrays must not change. Blocks while the queue is full. */
  public void appendExchange(Exchange exchange) {
    queueCapacity.acquireUninterruptibly(countBytes(exchange));
    queue.add(exchange);
    if (executor.isShutdown()) {
      throw new IllegalStateException("the history is closed");
    }
  }

  private void writeQueued() {
    for (Exchange exchange; (exchange = queue.poll()) != null; ) {
      try {
        output.writeBoolean(true);
        exchange.writeTo(output);
      } catch (IOException | RuntimeException e) {
        failure = e;
      } finally {
        queueCapacity.release(countBytes(exchange));
      }
    }
  }

  private static int countBytes(Exchange exchange) {
    return Math.min(
        QUEUED_BYTES_MAX, exchange.request().bytes().length + exchange.reply().bytes().length);
  }

  /** Writes the queued exchanges and the end marker, without which the file is unreadable. */
  @Override
  public void close() {
    executor.close();
    writeQueued();
    try (output) {
      if (failure != null) {
        throw new IOException("an exchange was not recorded", failure);
      }
      output.writeBoolean(false);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the history", e);
    }
  }
}
