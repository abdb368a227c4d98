package com.cireda.ledger.simulator.history;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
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

  private final DataOutputStream output;
  private final Semaphore queueCapacity = new Semaphore(QUEUED_BYTES_MAX);
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("history").daemon().factory());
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
  }

  /** Queues {@code exchange}, whose arrays must not change. Blocks while the queue is full. */
  public void appendExchange(Exchange exchange) {
    int byteCount =
        Math.min(
            QUEUED_BYTES_MAX, exchange.request().bytes().length + exchange.reply().bytes().length);
    queueCapacity.acquireUninterruptibly(byteCount);
    executor.execute(() -> {
      try {
        output.writeBoolean(true);
        exchange.writeTo(output);
      } catch (IOException | RuntimeException e) {
        failure = e;
      } finally {
        queueCapacity.release(byteCount);
      }
    });
  }

  /** Writes the queued exchanges and the end marker, without which the file is unreadable. */
  @Override
  public void close() {
    executor.close();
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
