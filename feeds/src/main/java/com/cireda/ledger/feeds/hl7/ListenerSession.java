package com.cireda.ledger.feeds.hl7;

import com.google.common.collect.Comparators;
import com.google.common.collect.Queues;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listener's session in the cluster. After it has read a stated watermark, it saves everything
 * that has arrived and confirms that watermark. So no clocks are compared, and a listener that is
 * killed, paused or cut off holds the watermark by doing nothing.
 */
final class ListenerSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerSession.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration END_TIMEOUT = Duration.ofSeconds(15);

  interface SocketBarrier {
    /**
     * Waits until the frames that had arrived before the call are queued or saved. Returns the
     * highest watermark that no frame in transit can precede.
     */
    Instant awaitSockets() throws InterruptedException;
  }

  private final String sessionId = UUID.randomUUID().toString();
  private final SessionRegistry registry;
  private final FrameCommitter committer;
  private final SessionFile file;
  private final AgedWatermarks agedWatermarks;
  private final BlockingQueue<CompletableFuture<Void>> requests = new LinkedBlockingQueue<>();
  private final AtomicLong lossCount = new AtomicLong();
  private volatile long reportedLossCount;
  private volatile String lossEvent = "";
  private volatile boolean hasUnacknowledgedFrames;
  private volatile boolean isEnding;
  private volatile @Nullable ZoneId sourceZone;
  private @Nullable Thread worker;

  /**
   * Call before the port is bound, because the kernel accepts bytes from then on.
   *
   * @param transitTimeout within this time, a sent frame arrives or its connection fails
   */
  ListenerSession(
      SpoolDirectory spool,
      SessionRegistry registry,
      FrameCommitter committer,
      Duration transitTimeout)
      throws IOException {
    this.registry = registry;
    this.committer = committer;
    file = new SessionFile(spool.resolveSessions(), sessionId);
    agedWatermarks = new AgedWatermarks(transitTimeout);
    SessionRegistry.Status status = registry.readStatus();
    sourceZone = status.zone();
    if (!status.isAcknowledged()) {
      registry.saveSession(sessionId, null);
    }
  }

  void startWorker(SocketBarrier barrier) {
    worker = Thread.startVirtualThread(() -> runWorker(barrier));
  }

  /** Returns the highest watermark that {@code frame} states, or {@link Instant#MIN}. */
  Instant parseWatermark(String frame) {
    return new Hl7Reader(sourceZone, true).parseWatermark(frame);
  }

  void markUnacknowledged() {
    hasUnacknowledgedFrames = true;
  }

  /** Holds the watermark, because {@code event} may have lost messages. */
  void reportLoss(String event) {
    lossEvent = event;
    lossCount.incrementAndGet();
  }

  /** The result completes after an attempt to confirm the watermarks stated before this call. */
  CompletableFuture<Void> requestConfirmation() {
    var request = new CompletableFuture<Void>();
    requests.add(request);
    return request;
  }

  /**
   * Call once the sockets are closed. If the spool is not saved within {@link #END_TIMEOUT}, the
   * session holds the watermark until another listener has saved it.
   */
  @Override
  public void close() throws IOException {
    try (file) {
      if (lossCount.get() == reportedLossCount) {
        file.markStopped();
      }
      isEnding = true;
      var _ = requestConfirmation();
      if (worker != null) {
        Uninterruptibles.joinUninterruptibly(worker, END_TIMEOUT);
        worker.interrupt();
      }
    }
  }

  private void runWorker(SocketBarrier barrier) {
    boolean wasFailing = false;
    try {
      for (boolean isLast = false; !isLast; ) {
        var served = new ArrayList<CompletableFuture<Void>>();
        Queues.drain(requests, served, 1, POLL_INTERVAL);
        requests.drainTo(served);
        isLast = isEnding;
        try {
          updateRegistry(barrier, isLast);
          wasFailing = false;
        } catch (IOException | RuntimeException e) {
          if (!wasFailing) {
            LOGGER.warn("The listener cannot confirm watermarks: {}", e.getClass().getSimpleName());
          }
          wasFailing = true;
        }
        served.forEach(request -> request.complete(null));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void updateRegistry(SocketBarrier barrier, boolean isLast)
      throws IOException, InterruptedException {
    // Listed first, so that the status has every session that they registered.
    List<SessionFile.Orphan> orphans = file.listOrphans();
    SessionRegistry.Status status = registry.readStatus();
    sourceZone = status.zone();
    Instant confirmable = agedWatermarks.recordWatermark(status.statedWatermark());
    Instant drainedThrough = status.drainedThroughBySession().get(sessionId);
    boolean mayLoseFrames = !status.isAcknowledged() || hasUnacknowledgedFrames;
    if (drainedThrough == null && (mayLoseFrames || committer.hasSpooledFrames())) {
      registry.saveSession(sessionId, null);
      drainedThrough = Instant.MIN;
    }
    for (SessionFile.Orphan orphan : orphans) {
      endOrphan(orphan, status);
    }
    boolean isBehind = drainedThrough != null && status.statedWatermark().isAfter(drainedThrough);
    if (isBehind || isLast) {
      confirmable =
          Comparators.min(
              status.statedWatermark(), Comparators.max(confirmable, barrier.awaitSockets()));
      committer.commitSpooled();
    }
    long count = lossCount.get();
    if (count > reportedLossCount && (mayLoseFrames || hasUnacknowledgedFrames)) {
      registry.reportLoss(sessionId + "-" + count, formatLoss(lossEvent, drainedThrough));
    }
    reportedLossCount = count;
    if (isLast) {
      registry.endSession(sessionId);
      file.delete();
    } else if (drainedThrough != null && confirmable.isAfter(drainedThrough)) {
      registry.saveSession(sessionId, confirmable);
    }
  }

  private void endOrphan(SessionFile.Orphan orphan, SessionRegistry.Status status)
      throws IOException {
    Instant drainedThrough = status.drainedThroughBySession().get(orphan.getSessionId());
    if (drainedThrough != null) {
      if (!orphan.isStoppedCleanly()) {
        registry.reportLoss(
            orphan.getSessionId(),
            formatLoss("an MLLP listener did not stop cleanly", drainedThrough));
      }
      committer.commitSpooled();
      registry.endSession(orphan.getSessionId());
    }
    Files.deleteIfExists(orphan.path());
  }

  private static String formatLoss(String event, @Nullable Instant drainedThrough) {
    return event
        + ", so messages that asked for no acknowledgement may be lost; have the source resend what it sent since "
        + (drainedThrough == null || drainedThrough.equals(Instant.MIN)
            ? "that listener started"
            : drainedThrough)
        + ", then resolve this item. If all of its senders wait for acknowledgements, set its acknowledgedMllp (--acknowledged-mllp)";
  }
}
