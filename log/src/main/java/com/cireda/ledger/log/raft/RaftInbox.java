package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.LogPosition;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raft's incoming requests, which pass the {@link VoteGate} before Ratis sees them. */
public final class RaftInbox {
  private static final Logger LOG = LoggerFactory.getLogger(RaftInbox.class);

  private final RaftServer.Division division;
  private final VoteGate gate;
  private final AtomicBoolean hasRefusedCandidate = new AtomicBoolean();
  private final Consumer<Throwable> failureListener;
  private CompletableFuture<?> earlierAppends = CompletableFuture.completedFuture(true);

  private volatile long lastRequestNanos = System.nanoTime();
  private volatile AppendEntriesRequestProto commitNotice =
      AppendEntriesRequestProto.getDefaultInstance();

  RaftInbox(RaftServer.Division division, VoteGate gate, Consumer<Throwable> failureListener) {
    this.division = division;
    this.gate = gate;
    this.failureListener = failureListener;
  }

  /** Synchronized because Ratis appends outside its lock, and two connections may overlap. */
  public synchronized CompletableFuture<byte[]> appendEntries(byte[] body) throws IOException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(body).newCodedInput();
    input.enableAliasing(true);
    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(input);
    requireNotExcluded(request.getServerRequest());
    // Ratis would log a warning for each of the hundreds of requests that a deposed leader has
    // sent.
    long minTerm = Math.max(requireMinTerm(), division.getInfo().getCurrentTerm());
    if (request.getLeaderTerm() < minTerm) {
      return CompletableFuture.completedFuture(
          AppendEntriesReplyProto.newBuilder()
              .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
              .setTerm(minTerm)
              .build()
              .toByteArray());
    }
    lastRequestNanos = System.nanoTime();
    boolean hasEntries = request.getEntriesCount() > 0;
    // Ratis learns a request's commit index only after it has synced that request's entries.
    AppendEntriesRequestProto notice =
        hasEntries
            ? request.toBuilder()
                .clearEntries()
                .setLeaderCommit(
                    Math.min(request.getLeaderCommit(), request.getPreviousLog().getIndex()))
                .build()
            : request;
    if (notice.hasPreviousLog()) {
      commitNotice = notice;
    }
    if (hasEntries) {
      repeatCommitNotice();
    }
    CompletableFuture<AppendEntriesReplyProto> reply = appendKeepingConfiguration(request);
    if (hasEntries) {
      // Ratis acknowledges a resent entry at once, even if its first copy is not yet synced.
      reply =
          reply.thenCombine(
              earlierAppends,
              (current, earlier) -> {
                repeatCommitNotice();
                return current;
              });
      earlierAppends = reply;
    }
    return reply
        .whenComplete((ignored, failure) -> {
          if (failure != null) {
            failureListener.accept(failure);
          }
        })
        .thenApply(result -> limitToSyncedEntries(result).toByteArray());
  }

  /**
   * Ratis forgets every configuration from a request's first entry on, even if its log already has
   * all of the entries and so keeps the later ones. Such a request is passed on without them.
   */
  private CompletableFuture<AppendEntriesReplyProto> appendKeepingConfiguration(
      AppendEntriesRequestProto request) throws IOException {
    var server = (RaftServerAsynchronousProtocol) division;
    if (request.getEntriesCount() > 0) {
      TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
      if (last.getIndex() < division.getRaftConf().getLogEntryIndex() && containsEntry(last)) {
        return server
            .appendEntriesAsync(
                request.toBuilder().clearEntries().setPreviousLog(last.toProto()).build())
            .thenApply(reply ->
                reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                    ? reply.toBuilder().setMatchIndex(last.getIndex()).build()
                    : reply);
      }
    }
    return server.appendEntriesAsync(request);
  }

  private boolean containsEntry(TermIndex entry) {
    return entry.equals(division.getRaftLog().getTermIndex(entry.getIndex()));
  }

  /**
   * After a truncation, Ratis acknowledges a write below its former flush index without a sync if
   * another is queued. The reply to that one raises the match index.
   */
  private AppendEntriesReplyProto limitToSyncedEntries(AppendEntriesReplyProto reply) {
    long flushIndex = division.getRaftLog().getFlushIndex();
    return reply.getMatchIndex() > flushIndex
        ? reply.toBuilder().setMatchIndex(flushIndex).build()
        : reply;
  }

  public synchronized byte[] installSnapshot(byte[] body) throws IOException {
    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(body);
    requireNotExcluded(request.getServerRequest());
    if (request.getLeaderTerm() < Math.max(requireMinTerm(), division.getInfo().getCurrentTerm())) {
      throw new IOException("term " + request.getLeaderTerm() + " has ended");
    }
    // Ratis discards queued writes when it installs a snapshot, and never completes their futures.
    Futures.awaitResult(earlierAppends);
    TermIndex snapshotEnd = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    // Ratis adopts the configuration of any request, even one that leaves its log as it is.
    if (!request.getSnapshotChunk().getDone()
        || containsEntry(snapshotEnd)
        || division.getRaftLog().getLastCommittedIndex() >= snapshotEnd.getIndex()) {
      request = request.toBuilder().clearLastRaftConfigurationLogEntryProto().build();
    }
    truncateIfConflicting(snapshotEnd);
    return ((RaftServerProtocol) division).installSnapshot(request).toByteArray();
  }

  /**
   * Synchronized because a vote between an append's term check and its write would be decided
   * without an entry that this voter then acknowledges.
   */
  public synchronized byte[] requestVote(byte[] body) throws IOException {
    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(body);
    requireNotExcluded(request.getServerRequest());
    LogPosition candidateLastEntry =
        Protos.toPosition(
            request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
    if (!gate.mayVoteFor(candidateLastEntry, request.getCandidateTerm(), request.getPreVote())) {
      throw new IOException("recovering; may not vote in term " + request.getCandidateTerm());
    }
    boolean wasFollower = division.getInfo().isFollower();
    long termBefore = division.getInfo().getCurrentTerm();
    RequestVoteReplyProto reply = decideVote(request);
    boolean isGranted = reply.getServerReply().getSuccess();
    if (isGranted || division.getInfo().getCurrentTerm() > termBefore) {
      lastRequestNanos = System.nanoTime();
      // If a candidate with a shorter log has ended the leader's term, no silence need be awaited.
      hasRefusedCandidate.set(!isGranted && wasFollower);
    }
    // A candidate ignores the votes of voters that report an empty log. The gate has decided that.
    return reply.toBuilder().clearLastEntry().build().toByteArray();
  }

  /**
   * Ratis refuses a candidate whose addition this log lacks, although that candidate may have the
   * only complete log. Its request is decided under this voter's own id, and only in a term in
   * which this voter cannot have voted, so there is still at most one vote per term.
   *
   * <p>Holding the division's lock here would deadlock. If this voter stands in that term
   * meanwhile, the vote ends its candidacy, or it has led and its log refuses the vote.
   */
  private RequestVoteReplyProto decideVote(RequestVoteRequestProto request) throws IOException {
    RaftConfiguration voters = division.getRaftConf();
    RequestVoteRequestProto.Builder decided = request.toBuilder();
    if (voters.getPeer(RaftPeerId.valueOf(request.getServerRequest().getRequestorId())) == null
        && request.getCandidateLastEntry().getIndex() > voters.getLogEntryIndex()
        && (request.getPreVote()
            || request.getCandidateTerm() > division.getInfo().getCurrentTerm())) {
      decided.getServerRequestBuilder().setRequestorId(division.getId().toByteString());
    }
    return ((RaftServerProtocol) division).requestVote(decided.build());
  }

  /**
   * Returns when a current leader last sent a request, or a candidate got a vote or raised the
   * term.
   */
  long getLastRequestNanos() {
    return lastRequestNanos;
  }

  /** Returns whether a refused candidate has started a new term since the last call. */
  boolean pollRefusedCandidate() {
    return hasRefusedCandidate.getAndSet(false);
  }

  /**
   * Evaluates {@code isDue} after any request in progress, such as a vote for another candidate.
   */
  synchronized void standForElection(boolean skipPreVote, BooleanSupplier isDue) {
    if (gate.isRecovered() && isDue.getAsBoolean()) {
      RatisInternals.startElection(division, skipPreVote);
    }
  }

  public synchronized byte[] startElection(byte[] body) throws IOException {
    if (!gate.isRecovered()) {
      throw new IOException("recovering; may not stand for election");
    }
    return ((RaftServerProtocol) division)
        .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(body))
        .toByteArray();
  }

  /**
   * Ratis discards a log that ends before the snapshot, but keeps one that conflicts with it. As a
   * leader it would then replicate the uncommitted entries before the snapshot as committed ones.
   */
  private void truncateIfConflicting(TermIndex snapshotEnd) throws IOException {
    RaftLog log = division.getRaftLog();
    TermIndex stored = log.getTermIndex(snapshotEnd.getIndex());
    if (stored != null && !stored.equals(snapshotEnd)) {
      Futures.awaitResult(log.truncate(snapshotEnd.getIndex()));
    }
  }

  /** Ratis commits only what it has synced, and discards the rest of a commit index it was sent. */
  private void repeatCommitNotice() {
    AppendEntriesRequestProto notice = commitNotice;
    RaftLog log = division.getRaftLog();
    if (Math.min(notice.getLeaderCommit(), log.getFlushIndex()) > log.getLastCommittedIndex()) {
      try {
        var _ = ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(notice);
      } catch (IOException e) {
        LOG.debug("The next heartbeat will repeat the commit index", e);
      }
    }
  }

  private void requireNotExcluded(RaftRpcRequestProto header) throws IOException {
    gate.requireNotExcluded(header.getRequestorId().toStringUtf8());
  }

  private long requireMinTerm() throws IOException {
    if (gate.getTerms() == null) {
      throw new IOException("recovering; waiting for the other voters' terms");
    }
    return gate.getMinTerm();
  }
}
