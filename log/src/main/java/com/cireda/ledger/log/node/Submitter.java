package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.ConnectionPool;
import com.cireda.ledger.io.rpc.FrameBody;
import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.NotSentException;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.EntryFormat;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.SubmitRequest;
import com.cireda.ledger.log.format.proto.SubmitReply;
import com.cireda.ledger.log.raft.RoundClock;
import com.cireda.ledger.log.voter.Voter;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends each submission to the leader, and again after any failure or change of leader. Only a
 * window of them is active; the rest wait here, where expiry has a definite outcome and an
 * overloaded leader is not sent the same bytes again and again.
 *
 * <p>While several submissions are in flight, new ones wait without waking any thread, and then
 * form the next group; in a busy cluster they wait for the {@link RoundClock}. A group shares one
 * write, and usually one sync and one reply.
 *
 * <p>All state belongs to one thread. Callers take no lock, because a virtual thread that queues
 * for one of Ratis's locks would stall the log until a busy scheduler gets to it.
 */
final class Submitter {
  private static final long MAX_ACTIVE_BYTES = 4 << 20;
  private static final long MAX_PENDING_BYTES = 256 << 20;

  /** Added to each entry's size, so that the limits also bound the number of small entries. */
  private static final int OVERHEAD_BYTES = 4 << 10;

  /** With fewer in flight, a group would be too small to pay for its wait. */
  private static final int MIN_GROUPING_COUNT = 4;

  private static final long RETRY_INTERVAL_MILLIS = 20;

  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  private final LogConfig config;
  private final ClusterView view;
  private final Voter voter;
  private final EventLoop eventLoop = RpcTransport.createEventLoops(1, "log-submit").next();
  private final ConnectionPool connections;

  /** Starts at random, so that the recent ids of different processes do not meet. */
  private final AtomicLong lastSubmissionId = new AtomicLong(new SecureRandom().nextLong());

  private final AtomicLong pendingBytes = new AtomicLong();
  private final Set<Submission> active = new LinkedHashSet<>();
  private final Queue<Submission> waiting = new ConcurrentLinkedQueue<>();

  /** Whether the event loop will look at {@link #waiting} without being woken. */
  private final AtomicBoolean groupScheduled = new AtomicBoolean();

  private @Nullable Future<?> groupTimer;
  private long activeBytes;

  private final RoundClock rounds = new RoundClock();

  private volatile boolean closed;

  Submitter(LogConfig config, ClusterView view, Voter voter, RpcTransport transport) {
    this.config = config;
    this.view = view;
    this.voter = voter;
    this.connections =
        new ConnectionPool(peer -> transport.connect(peer, REPLY_TIMEOUT, eventLoop));
  }

  void start() {
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::retryPending,
            RETRY_INTERVAL_MILLIS,
            RETRY_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  CompletableFuture<Receipt> submitEntry(LogEntry entry) {
    Submission submission =
        new Submission(
            EntryFormat.encode(entry, lastSubmissionId.incrementAndGet()),
            entry.claims(),
            System.nanoTime() + config.submitTimeout().toNanos());
    if (pendingBytes.addAndGet(countBytes(submission)) > MAX_PENDING_BYTES) {
      abandonSubmission(
          submission, "more than " + MAX_PENDING_BYTES + " bytes are waiting for the log");
      return submission.getResult();
    }
    waiting.add(submission);
    try {
      if (groupScheduled.compareAndSet(false, true)) {
        eventLoop.execute(this::sendGroup);
      }
    } catch (RejectedExecutionException _) {
      // The event loop stops only after closed is set.
    }
    if (closed && waiting.remove(submission)) {
      abandonSubmission(submission, "the log is closed");
    }
    return submission.getResult();
  }

  void close() {
    closed = true;
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(() -> {
        connections.closeConnections();
        abandonWhile(submission -> true, "the log is closed");
      });
      var _ = eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private void sendGroup() {
    if (groupTimer != null) {
      groupTimer.cancel(false);
    }
    // Cleared first, so that a submission which the loop below misses schedules the next call.
    groupScheduled.set(false);
    if ((activateWaiting() > 0 && active.size() >= MIN_GROUPING_COUNT) || rounds.isBusy()) {
      groupScheduled.set(true);
      groupTimer =
          eventLoop.schedule(
              this::sendGroup, rounds.computeDelayNanos(Instant.now()), TimeUnit.NANOSECONDS);
    }
  }

  private void retryPending() {
    long nowNanos = System.nanoTime();
    rounds.recordProgress(view.getCommittedIndex(), view.getMemberCount(), nowNanos);
    abandonWhile(
        submission -> submission.isExpired(nowNanos),
        "no commit within " + config.submitTimeout().toMillis() + " ms");
    active.forEach(this::attemptSubmission);
    sendGroupIfDue();
  }

  /** Visits the oldest first. */
  private void abandonWhile(Predicate<Submission> condition, String reason) {
    for (Submission submission : active.stream().takeWhile(condition).toList()) {
      deactivateSubmission(submission);
      abandonSubmission(submission, reason);
    }
    for (Submission submission : waiting.stream().takeWhile(condition).toList()) {
      if (waiting.remove(submission)) {
        abandonSubmission(submission, reason);
      }
    }
  }

  private void abandonSubmission(Submission submission, String reason) {
    pendingBytes.addAndGet(-countBytes(submission));
    submission.abandon(reason);
  }

  /** The second case is that of submissions which found the window full. */
  private void sendGroupIfDue() {
    if ((active.isEmpty() && !rounds.isBusy()) || !groupScheduled.get()) {
      sendGroup();
    }
  }

  private int activateWaiting() {
    int activeCount = active.size();
    for (Submission submission;
        activeBytes < MAX_ACTIVE_BYTES && (submission = waiting.poll()) != null; ) {
      active.add(submission);
      activeBytes += countBytes(submission);
      attemptSubmission(submission);
    }
    return active.size() - activeCount;
  }

  private boolean deactivateSubmission(Submission submission) {
    boolean wasActive = active.remove(submission);
    activeBytes -= wasActive ? countBytes(submission) : 0;
    return wasActive;
  }

  private void attemptSubmission(Submission submission) {
    StatusReport leader = view.getLeader();
    if (leader == null) {
      submission.setLastFailure("there is no leader");
      return;
    }
    Submission.Attempt attempt =
        submission.beginAttempt(leader.status().getTerm(), view.getCommittedIndex());
    if (attempt != null) {
      var _ =
          sendEntry(leader.peer(), submission, attempt.afterIndex())
              .exceptionally(Submitter::toReply)
              .thenAcceptAsync(reply -> handleReply(submission, attempt, reply), eventLoop);
    }
  }

  private void handleReply(Submission submission, Submission.Attempt attempt, SubmitReply reply) {
    if (reply.getResult() != SubmitReply.Result.COMMITTED) {
      submission.failAttempt(attempt, reply);
      view.pollSoon();
    } else if (deactivateSubmission(submission)) {
      pendingBytes.addAndGet(-countBytes(submission));
      if (reply.getIndex() > attempt.knownIndex()) {
        view.raiseCommittedIndex(reply.getIndex());
      } else {
        view.resetCommittedIndex(reply.getIndex());
      }
      submission
          .getResult()
          .complete(
              new Receipt(reply.getIndex(), reply.getSystemTimeMicros(), reply.getAdmitted()));
      sendGroupIfDue();
    }
  }

  private CompletableFuture<SubmitReply> sendEntry(
      Peer leader, Submission submission, long afterIndex) {
    boolean isLocal = leader.nodeId().equals(config.self().nodeId());
    // Copied because the leader stamps and keeps the bytes, and a retry must not change them.
    byte[] entry = isLocal ? submission.getEntry().clone() : submission.getEntry();
    var request = new SubmitRequest(afterIndex, submission.getClaims(), ByteBuffer.wrap(entry));
    if (isLocal) {
      return RequestDispatcher.submitLocally(voter, request);
    }
    return connections
        .getConnection(leader)
        .call(
            LogMethod.SUBMIT,
            SubmitReply::parseFrom,
            new FrameBody(request.countBytes(), request::writeTo));
  }

  private static long countBytes(Submission submission) {
    return (long) submission.getEntry().length + OVERHEAD_BYTES;
  }

  private static SubmitReply toReply(Throwable failure) {
    return SubmitReply.newBuilder()
        .setResult(
            Futures.getRootCause(failure) instanceof NotSentException
                ? SubmitReply.Result.REFUSED
                : SubmitReply.Result.UNKNOWN)
        .setReason(Futures.describeFailure(failure))
        .build();
  }
}
