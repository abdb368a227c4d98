package com.cireda.ledger.feeds.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.cireda.ledger.client.api.Observation.Delivery;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.feeds.hl7.Acknowledgements.Outcome;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the frames of one listener. A frame that its sender may never resend is on disk until it
 * is saved, and no watermark passes it. The listeners of a source share one spool, so each also
 * commits what another has left.
 */
final class FrameCommitter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrameCommitter.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(10);

  private final MllpServer.Handler handler;
  private final SpoolDirectory directory;

  /** Locked by the listener that commits queued frames. */
  private final Path lockFile;

  /** The frames whose senders take silence for success. */
  private final FrameSpool queued;

  /** The frames that were answered as not saved, and not resent since. */
  private final FrameSpool rejected;

  /** Guarded by {@code queued}. */
  private final Map<Path, Consumer<List<String>>> repliersByFile = new HashMap<>();

  private final ReentrantLock queueLock = new ReentrantLock(true);
  private final Semaphore queueSignal = new Semaphore(0);
  private final Thread worker;
  private volatile boolean isOpen = true;

  FrameCommitter(Path spoolDirectory, MllpServer.Handler handler) throws IOException {
    this.handler = handler;
    lockFile = spoolDirectory.resolve("lock");
    directory = new SpoolDirectory(spoolDirectory);
    queued = new FrameSpool(directory.resolveQueued());
    rejected = new FrameSpool(directory.resolveRejected());
    worker = Thread.startVirtualThread(this::runWorker);
  }

  /** Passes the acknowledgements to {@code replier}, after this returns if the frame is queued. */
  void acceptFrame(String frame, Delivery delivery, Consumer<List<String>> replier)
      throws InterruptedException {
    var acknowledgements = new Acknowledgements(frame);
    if (acknowledgements.isSuccessAnswered()) {
      replier.accept(answerFrame(frame, delivery));
      return;
    }
    while (isOpen) {
      try {
        synchronized (queued) {
          Path file = queued.appendFrame(frame, delivery);
          if (acknowledgements.isAnyRequested()) {
            repliersByFile.put(file, replier);
          }
        }
        queueSignal.release();
        return;
      } catch (IOException e) {
        LOGGER.warn("A message could not be queued: {}", e.getMessage());
      }
      try {
        drainQueue();
        replier.accept(formatReplies(frame, commitFrame(frame, delivery)));
        return;
      } catch (IOException | RuntimeException e) {
        logFailure(e);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  boolean hasSpooledFrames() throws IOException {
    return directory.hasFrames();
  }

  /** Commits the frames that were queued or rejected before this call. */
  void commitSpooled() throws IOException {
    drainQueue();
    commitRejected();
  }

  @Override
  public void close() throws IOException {
    isOpen = false;
    worker.interrupt();
  }

  private void runWorker() {
    try {
      while (isOpen) {
        try {
          drainQueue();
          // The timeout finds the frames of a listener that has stopped.
          var _ = queueSignal.tryAcquire(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
          queueSignal.drainPermits();
        } catch (IOException | RuntimeException e) {
          logFailure(e);
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Commits the frames that were queued before this call. */
  private void drainQueue() throws IOException {
    List<Path> files;
    synchronized (queued) {
      files = queued.listFiles();
      repliersByFile.keySet().retainAll(Set.copyOf(files));
    }
    for (Path file : files) {
      while (!Files.notExists(file) && !tryCommitQueued(file)) {
        Uninterruptibles.sleepUninterruptibly(LOCK_POLL_INTERVAL);
      }
    }
  }

  /** Returns false if another listener is committing a frame. */
  private boolean tryCommitQueued(Path file) throws IOException {
    queueLock.lock();
    try (var channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (channel.tryLock() == null) {
        return false;
      }
      commitQueued(file);
      return true;
    } catch (OverlappingFileLockException _) {
      return false; // The other listener is in this process.
    } finally {
      queueLock.unlock();
    }
  }

  /** A queued frame is retried anyway, so its first failure does not fail the frame behind it. */
  private void drainQueueWithRetry() throws IOException {
    try {
      drainQueue();
    } catch (IOException | RuntimeException e) {
      logFailure(e);
      drainQueue();
    }
  }

  private void commitQueued(Path file) throws IOException {
    Consumer<List<String>> replier;
    synchronized (queued) {
      replier = repliersByFile.remove(file);
    }
    Optional<String> frame = readFrame(file);
    if (frame.isPresent() && replier != null) {
      try {
        replier.accept(
            formatReplies(frame.get(), commitFrame(frame.get(), FrameSpool.findDelivery(file))));
      } catch (IOException | RuntimeException e) {
        replier.accept(formatFailure(frame.get(), e));
        // The sender may never read that reply, so the frame stays queued.
        if (!isRevocation(e)) {
          throw e;
        }
      }
    } else if (frame.isPresent()) {
      commitFrame(frame.get(), FrameSpool.findDelivery(file));
    }
    queued.removeFile(file);
  }

  private List<String> answerFrame(String frame, Delivery delivery) {
    try {
      drainQueueWithRetry();
      return formatReplies(frame, commitFrame(frame, delivery));
    } catch (IOException | RuntimeException e) {
      logFailure(e);
      if (!isRevocation(e)) {
        keepRejected(frame, delivery);
      }
      return formatFailure(frame, e);
    }
  }

  /** What arrives for a revoked source must never be loaded. */
  private static boolean isRevocation(Exception failure) {
    return failure instanceof ApiException refusal && refusal.getStatus() == 401;
  }

  private static List<String> formatFailure(String frame, Exception failure) {
    return new Acknowledgements(frame)
        .formatReplies(Outcome.NOT_SAVED, "Not saved, resend: " + failure.getMessage());
  }

  private void keepRejected(String frame, Delivery delivery) {
    try {
      synchronized (rejected) {
        rejected.removeCopies(frame);
        rejected.appendFrame(frame, delivery);
      }
    } catch (IOException e) {
      LOGGER.warn("A message that was not saved depends on its resend: {}", e.getMessage());
    }
  }

  private List<String> commitFrame(String frame, @Nullable Delivery delivery) throws IOException {
    if (Hl7Reader.hasWatermark(frame)) {
      commitRejected();
    }
    List<String> causes = handler.commitFrame(frame.getBytes(ISO_8859_1), delivery);
    rejected.removeCopies(frame);
    return causes;
  }

  private void commitRejected() throws IOException {
    for (Path file : rejected.listFiles()) {
      Optional<String> frame = readFrame(file);
      if (frame.isPresent()) {
        handler.commitFrame(frame.get().getBytes(ISO_8859_1), FrameSpool.findDelivery(file));
      }
      rejected.removeFile(file);
    }
  }

  /** Returns empty if a resend or an operator has removed {@code file}. */
  private static Optional<String> readFrame(Path file) throws IOException {
    try {
      return Optional.of(Files.readString(file, ISO_8859_1));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static List<String> formatReplies(String frame, List<String> causes) {
    var acknowledgements = new Acknowledgements(frame);
    return causes.isEmpty()
        ? acknowledgements.formatReplies(Outcome.SAVED, "")
        : acknowledgements.formatReplies(Outcome.QUARANTINED, "Quarantined: " + causes.getFirst());
  }

  private static void logFailure(Exception failure) {
    LOGGER.warn("A message was not saved: {}", failure.getClass().getSimpleName());
  }
}
