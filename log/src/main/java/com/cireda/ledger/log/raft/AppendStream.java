package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.FrameBody;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.log.format.LogMethod;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Pipelined appends to one follower on one connection. It first probes for the end of the common
 * log, then sends entries and each new commit index. All state belongs to the event loop.
 *
 * <p>In a busy cluster the first new entry is held until the rest of its round has arrived. They
 * then share one request, one sync and one commit notice.
 */
final class AppendStream {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long HOLD_MILLIS = 2;

  private static final int MAX_UNACKNOWLEDGED_BYTES = 8 << 20;
  private static final int MAX_UNACKNOWLEDGED_BATCHES = 64;

  private final FollowerAppender appender;
  private final FollowerInfo follower;
  private final RaftLog log;
  private final RpcConnection connection;
  private final EventLoop eventLoop;

  private final CompletableFuture<Void> snapshotNeeded = new CompletableFuture<>();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();
  private final RoundClock rounds = new RoundClock();
  private final CatchUpPacer pacer = new CatchUpPacer(System.nanoTime());
  private boolean probing = true;
  private long probeStep;
  private long nextIndex;
  private long releasedEnd;
  private volatile long sentCommitIndex = -1;
  private volatile boolean isHolding;
  private long unacknowledgedBytes;
  private int unacknowledgedBatchCount;
  private int unacknowledgedHeartbeatCount;
  private boolean sentSinceHeartbeatCheck;

  AppendStream(FollowerAppender appender, RpcConnection connection, EventLoop eventLoop) {
    this.appender = appender;
    this.follower = appender.getFollower();
    this.log = appender.getRaftLog();
    this.connection = connection;
    this.eventLoop = eventLoop;
  }

  /** The future completes if the follower needs the snapshot, and fails on any error. */
  CompletableFuture<Void> sendUntilSnapshotNeeded() {
    long intervalMillis = appender.getHeartbeatIntervalMillis();
    eventLoop.execute(() -> runStep(() -> sendProbe(log.getNextIndex())));
    ScheduledFuture<?> timer =
        eventLoop.scheduleWithFixedDelay(
            () -> runStep(this::sendHeartbeatIfIdle),
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
    return snapshotNeeded.whenComplete((ignored, failure) -> timer.cancel(false));
  }

  void scheduleSend() {
    boolean held = isHolding && log.getLastCommittedIndex() <= sentCommitIndex;
    if (!held && sendScheduled.compareAndSet(false, true)) {
      try {
        eventLoop.execute(() -> {
          sendScheduled.set(false);
          runStep(this::sendPendingUpdates);
        });
      } catch (RejectedExecutionException e) {
        snapshotNeeded.completeExceptionally(e);
      }
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private void runStep(Step step) {
    if (snapshotNeeded.isDone()) {
      return;
    }
    try {
      step.run();
    } catch (IOException | RuntimeException e) {
      snapshotNeeded.completeExceptionally(e);
    }
  }

  private void sendProbe(long index) throws IOException {
    nextIndex = index;
    sendEntries(List.of(), 0);
  }

  private void sendPendingUpdates() throws IOException {
    if (probing) {
      return;
    }
    if (!rounds.isBusy()) {
      releasedEnd = log.getNextIndex();
    } else if (!isHolding && releasedEnd < log.getNextIndex()) {
      isHolding = true;
      var _ =
          eventLoop.schedule(
              () -> runStep(this::releaseEntries), HOLD_MILLIS, TimeUnit.MILLISECONDS);
    }
    while (nextIndex < releasedEnd
        && unacknowledgedBytes < MAX_UNACKNOWLEDGED_BYTES
        && unacknowledgedBatchCount < MAX_UNACKNOWLEDGED_BATCHES
        && !snapshotNeeded.isDone()
        && (!appender.isFollowerCatchingUp()
            || pacer.isBatchDue(System.nanoTime(), log.getNextIndex()))) {
      sendBatch();
    }
    if (Math.min(log.getLastCommittedIndex(), nextIndex - 1) > sentCommitIndex
        && unacknowledgedHeartbeatCount < MAX_UNACKNOWLEDGED_BATCHES) {
      sendCommitNotice();
    }
  }

  private void releaseEntries() throws IOException {
    // Cleared first, so that an entry which the next line misses schedules another step.
    isHolding = false;
    releasedEnd = log.getNextIndex();
    sendPendingUpdates();
  }

  private void sendHeartbeatIfIdle() throws IOException {
    rounds.recordProgress(log.getLastCommittedIndex(), /* nodeCount= */ 1, System.nanoTime());
    if (!probing
        && !sentSinceHeartbeatCheck
        && unacknowledgedHeartbeatCount < MAX_UNACKNOWLEDGED_BATCHES) {
      sendEntries(List.of(), 0);
    }
    sentSinceHeartbeatCheck = false;
  }

  private void sendBatch() throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long endIndex = log.getNextIndex();
    int byteCount = 0;
    for (long index = nextIndex; index < endIndex && byteCount < MAX_BATCH_BYTES; index++) {
      LogEntryProto entry = appender.loadEntry(index);
      entries.add(entry);
      byteCount += entry.getSerializedSize();
    }
    pacer.recordBatch(System.nanoTime(), endIndex, entries.size(), byteCount);
    sendEntries(entries, byteCount);
  }

  /** Asks for no reply, which would only wake this thread. */
  private void sendCommitNotice() throws IOException {

    FrameBody request = prepareRequest(List.of());
    if (request != null) {
      connection.sendOneWay(LogMethod.APPEND_ENTRIES, request);
    }
  }

  /** Counts {@code entries} as sent. Returns null if the follower needs the snapshot instead. */
  private @Nullable FrameBody prepareRequest(List<LogEntryProto> entries) throws IOException {
    TermIndex previous = appender.getPrevious(nextIndex);
    long lastIndex = nextIndex - 1 + entries.size();
    long commitIndex = Math.min(log.getLastCommittedIndex(), lastIndex);
    // Checked after reading the log, which a later leader may have overwritten.
    if (!appender.isLeading() || appender.isFollowerExcluded()) {
      throw new IOException("no longer the leader of this follower");
    }
    if (previous == null) {
      snapshotNeeded.complete(null);
      return null;
    }
    AppendEntriesRequestProto request =
        appender
            .createRequest()
            .setPreviousLog(previous.toProto())
            .addAllEntries(entries)
            .setLeaderCommit(commitIndex)
            .build();
    nextIndex = lastIndex + 1;
    follower.updateNextIndex(nextIndex);
    sentCommitIndex = commitIndex;
    return new FrameBody(request.getSerializedSize(), buffer -> writeTo(request, buffer));
  }

  private void sendEntries(List<LogEntryProto> entries, int byteCount) throws IOException {
    FrameBody request = prepareRequest(entries);
    if (request == null) {
      return;
    }
    sentSinceHeartbeatCheck = true;
    countUnacknowledged(byteCount, 1);
    var _ =
        connection
            .call(LogMethod.APPEND_ENTRIES, AppendEntriesReplyProto::parseFrom, request)
            .whenComplete((reply, failure) -> {
              countUnacknowledged(byteCount, -1);
              if (failure != null) {
                snapshotNeeded.completeExceptionally(failure);
              } else {
                runStep(() -> handleReply(reply));
              }
            });
  }

  private static void writeTo(AppendEntriesRequestProto request, ByteBuffer buffer) {
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(buffer);
      request.writeTo(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void countUnacknowledged(int byteCount, int sign) {
    if (byteCount == 0) {
      unacknowledgedHeartbeatCount += sign;
    } else {
      unacknowledgedBatchCount += sign;
      unacknowledgedBytes += (long) sign * byteCount;
    }
  }

  private void handleReply(AppendEntriesReplyProto reply) throws IOException {
    follower.updateLastRpcResponseTime();
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (probing) {
          probing = false;
          // Only the reply to an entry raises the match index, and a new leader appends no further
          // entry until its first has committed. So an uncommitted last entry is sent again.
          if (nextIndex == log.getNextIndex() && sentCommitIndex < nextIndex - 1) {
            nextIndex--;
          }
          follower.setNextIndex(nextIndex); // Ratis keeps the segment at this index cached.
        }
        follower.updateCommitIndex(reply.getFollowerCommit());
        if (follower.updateMatchIndex(reply.getMatchIndex())) {
          appender.recordMatch();
        }
        sendPendingUpdates();
      }
      case INCONSISTENCY -> {
        if (!probing) {
          throw new IOException(
              "the follower's log changed; it expects index " + reply.getNextIndex());
        }
        sendProbe(chooseProbeIndex(reply));
      }
      case NOT_LEADER, UNRECOGNIZED -> {
        appender.onFollowerTerm(reply.getTerm());
        throw new IOException("the follower is in term " + reply.getTerm());
      }
    }
  }

  /** Goes to the end of a shorter log, and back through a conflicting one in doubling steps. */
  private long chooseProbeIndex(AppendEntriesReplyProto reply) {
    long hint = reply.getNextIndex();
    if (hint < nextIndex - 1) {
      return hint;
    }
    long lowestUseful = Math.max(reply.getFollowerCommit(), log.getSnapshotIndex()) + 1;
    long index = Math.min(nextIndex - 1, Math.max(hint - probeStep, lowestUseful));
    probeStep = 2 * probeStep + 1;
    return index;
  }
}
