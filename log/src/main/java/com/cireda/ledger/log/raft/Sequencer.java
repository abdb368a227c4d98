package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.cluster.ClusterClock;
import com.cireda.ledger.log.format.EntryFormat;
import com.cireda.ledger.log.format.SubmitRequest;
import com.cireda.ledger.log.format.proto.SubmitReply;
import com.cireda.ledger.log.state.FencedMessage;
import com.cireda.ledger.log.state.RecentSubmissions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a submission: it stamps the time and appends the entry, unless an earlier
 * attempt already did. A ready leader has applied every entry of earlier terms that will ever
 * commit, so an id that is neither applied nor pending here can be appended exactly once.
 */
public final class Sequencer {
  /** Replaces an entry whose claims conflict, so that its payload is not replicated. */
  private static final LogEntry VOID_ENTRY =
      new LogEntry(List.of(new Condition("", 1, 0)), List.of(), List.of(), null);

  private static final long MAX_CLOCK_SKIP_MICROS = 100_000;

  /** The lowest clock reading that the entries of {@code term} get. */
  private record ClockFloor(long term, long micros) {}

  private final RaftServer.Division division;
  private final LongSupplier loggedClockMicros;
  private final AtomicReference<ClockFloor> clockFloor =
      new AtomicReference<>(new ClockFloor(0, 0));
  private final RecentSubmissions recentSubmissions;
  private final ClusterClock clock;
  private final BooleanSupplier accepting;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();
  private final Map<Long, CompletableFuture<SubmitReply>> pendingReplies =
      new ConcurrentHashMap<>();
  private volatile long lastAppendNanos = System.nanoTime();
  private @Nullable ClaimTable claimTable;
  private long claimTableTerm;

  Sequencer(
      RaftServer.Division division,
      RecentSubmissions recentSubmissions,
      ClusterClock clock,
      LongSupplier loggedClockMicros,
      BooleanSupplier accepting) {
    this.division = division;
    this.recentSubmissions = recentSubmissions;
    this.clock = clock;
    this.loggedClockMicros = loggedClockMicros;
    this.accepting = accepting;
  }

  public static SubmitReply createRefusal(String reason) {
    return createFailure(SubmitReply.Result.REFUSED, reason);
  }

  /** Stamps the entry of {@code request} with the cluster clock, appends it and keeps its bytes. */
  public CompletableFuture<SubmitReply> submitEntry(SubmitRequest request) {
    ByteBuffer entry = request.entry();
    long afterIndex = request.afterIndex();
    EntryFormat.checkVersion(entry);
    // Read first: if the term changes from here on, the append is refused.
    long term = division.getInfo().getCurrentTerm();
    if (!accepting.getAsBoolean()) {
      return CompletableFuture.completedFuture(
          createRefusal(division.getId() + " is not the leader"));
    }
    // After a vouch the entry could land at or before afterIndex, where no retry searches for it.
    long committedIndex = division.getRaftLog().getLastCommittedIndex();
    if (afterIndex > committedIndex) {
      return CompletableFuture.completedFuture(
          createRefusal(division.getId() + " has not committed index " + afterIndex).toBuilder()
              .setIndex(committedIndex)
              .build());
    }
    long submissionId = EntryFormat.getSubmissionId(entry);
    CompletableFuture<SubmitReply> result = new CompletableFuture<>();
    CompletableFuture<SubmitReply> earlier = pendingReplies.putIfAbsent(submissionId, result);
    if (earlier != null) {
      return earlier;
    }
    CompletableFuture<SubmitReply> reply =
        switch (recentSubmissions.findSubmission(submissionId, afterIndex)) {
          case RecentSubmissions.Search.Found(Receipt receipt) ->
              CompletableFuture.completedFuture(toReply(receipt));
          case RecentSubmissions.Search.TooOld() ->
              CompletableFuture.completedFuture(
                  createFailure(
                      SubmitReply.Result.TOO_OLD,
                      "the leader no longer retains the entries after " + afterIndex));
          case RecentSubmissions.Search.Absent() ->
              appendWithClaims(request, term)
                  .thenApply(raftReply -> toReply(submissionId, raftReply));
        };
    var _ =
        reply.whenComplete((value, failure) -> {
          pendingReplies.remove(submissionId);
          result.complete(
              failure == null
                  ? value
                  : createFailure(SubmitReply.Result.UNKNOWN, Futures.describeFailure(failure)));
        });
    return result;
  }

  /** Advances system time if nothing has been appended for {@code intervalNanos}. */
  void tickIfIdle(long intervalNanos) {
    if (System.nanoTime() - lastAppendNanos >= intervalNanos && accepting.getAsBoolean()) {
      var _ =
          appendEntry(
              ByteBuffer.wrap(EntryFormat.encode(LogEntry.EMPTY, RecentSubmissions.NO_ID)),
              division.getInfo().getCurrentTerm());
    }
  }

  private CompletableFuture<RaftClientReply> appendWithClaims(SubmitRequest request, long term) {
    if (request.claims().countKeys() == 0) {
      return appendEntry(request.entry(), term);
    }
    ClaimTable table = getClaimTable(term);
    OptionalLong grant = table.tryGrant(request.claims());
    if (grant.isEmpty()) {
      long submissionId = EntryFormat.getSubmissionId(request.entry());
      return appendEntry(ByteBuffer.wrap(EntryFormat.encode(VOID_ENTRY, submissionId)), term);
    }
    return appendEntry(request.entry(), term)
        .whenComplete((reply, failure) ->
            table.completeGrant(
                grant.getAsLong(),
                failure == null && reply.isSuccess() ? reply.getLogIndex() : getLastIndex()));
  }

  /** A caller from an ended term gets the newer table, and its append is refused. */
  private synchronized ClaimTable getClaimTable(long term) {
    if (claimTable == null || term > claimTableTerm) {
      // A ready leader has committed every entry of earlier terms. Unlike the last index, the
      // commit index can be read after a failed write has closed the log.
      long startIndex = division.getRaftLog().getLastCommittedIndex();
      claimTable = new ClaimTable(ClaimTable.DEFAULT_BUCKET_COUNT, startIndex);
      claimTableTerm = term;
    }
    return claimTable;
  }

  private long getLastIndex() {
    return division.getRaftLog().getNextIndex() - 1;
  }

  /**
   * While the clock is behind the log's time, each entry adds 1 µs, so two forks of a log would
   * have equal times at equal indexes, and accept each other's stores. A term that starts in that
   * state therefore skips a random time, of at most the clock's lag.
   */
  private long readClockMicros(long term) {
    long clockMicros = clock.readMicros();
    ClockFloor floor = clockFloor.get();
    if (floor.term() < term) {
      long loggedMicros = loggedClockMicros.getAsLong();
      long maxSkipMicros = Math.min(loggedMicros - clockMicros, MAX_CLOCK_SKIP_MICROS);
      long floorMicros =
          maxSkipMicros > 0
              ? loggedMicros + ThreadLocalRandom.current().nextLong(maxSkipMicros)
              : 0;
      clockFloor.compareAndSet(floor, new ClockFloor(term, floorMicros));
    }
    return Math.max(clockMicros, clockFloor.get().micros());
  }

  private CompletableFuture<RaftClientReply> appendEntry(ByteBuffer entry, long term) {
    lastAppendNanos = System.nanoTime();
    EntryFormat.setClockMicros(entry, readClockMicros(term));
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(division.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(lastCallId.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(new FencedMessage(UnsafeByteOperations.unsafeWrap(entry), term))
            .build();
    try {
      return ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private SubmitReply toReply(long submissionId, RaftClientReply reply) {
    if (reply.isSuccess()
        && recentSubmissions.findSubmission(submissionId, reply.getLogIndex() - 1)
            instanceof RecentSubmissions.Search.Found(Receipt receipt)) {
      return toReply(receipt);
    }
    return createFailure(
        SubmitReply.Result.UNKNOWN, division.getId() + " lost or is transferring leadership");
  }

  private static SubmitReply toReply(Receipt receipt) {
    return SubmitReply.newBuilder()
        .setResult(SubmitReply.Result.COMMITTED)
        .setIndex(receipt.index())
        .setSystemTimeMicros(receipt.systemTimeMicros())
        .setAdmitted(receipt.admitted())
        .build();
  }

  private static SubmitReply createFailure(SubmitReply.Result result, String reason) {
    return SubmitReply.newBuilder().setResult(result).setReason(reason).build();
  }
}
