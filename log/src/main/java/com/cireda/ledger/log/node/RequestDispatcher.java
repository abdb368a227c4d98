package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.RpcHandler;
import com.cireda.ledger.log.LogForkedException;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.SubmitRequest;
import com.cireda.ledger.log.format.proto.ExportRequest;
import com.cireda.ledger.log.format.proto.ReadReply;
import com.cireda.ledger.log.format.proto.ReadRequest;
import com.cireda.ledger.log.format.proto.SetVotersReply;
import com.cireda.ledger.log.format.proto.StatusRequest;
import com.cireda.ledger.log.format.proto.SubmitReply;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.raft.Sequencer;
import com.cireda.ledger.log.voter.Voter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Serves other nodes' requests. Appends and submissions run on the I/O thread; the rest may block.
 */
final class RequestDispatcher implements RpcHandler {
  /** Longer than the tick interval, so an empty reply means that this voter is not being fed. */
  private static final long READ_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Voter voter;
  private final ClusterView view;

  RequestDispatcher(Voter voter, ClusterView view) {
    this.voter = voter;
    this.view = view;
  }

  static CompletableFuture<SubmitReply> submitLocally(Voter voter, SubmitRequest request) {
    RaftSession session = voter.getSession();
    return session == null
        ? CompletableFuture.completedFuture(Sequencer.createRefusal("the node is not a voter"))
        : session.getSequencer().submitEntry(request);
  }

  @Override
  public CompletableFuture<byte[]> handleCall(int methodCode, byte[] body) throws IOException {
    return switch (LogMethod.fromCode(methodCode)) {
      case APPEND_ENTRIES -> voter.acceptReplication().getInbox().appendEntries(body);
      case SUBMIT -> handleSubmit(ByteBuffer.wrap(body));
      case STATUS -> Futures.runBlocking(() -> answerPoll(StatusRequest.parseFrom(body)));
      case READ -> Futures.runBlocking(() -> handleRead(ReadRequest.parseFrom(body)));
      case EXPORT ->
          Futures.runBlocking(() ->
              Protos.toSnapshot(voter.exportState(ExportRequest.parseFrom(body))).toByteArray());
      case SET_VOTERS -> Futures.runBlocking(() -> setVoters(VoterSet.parseFrom(body)));
      case INSTALL_SNAPSHOT ->
          Futures.runBlocking(() -> voter.acceptReplication().getInbox().installSnapshot(body));
      case REQUEST_VOTE ->
          Futures.runBlocking(() -> voter.requireSession().getInbox().requestVote(body));
      case START_ELECTION ->
          Futures.runBlocking(() -> voter.requireSession().getInbox().startElection(body));
    };
  }

  private CompletableFuture<byte[]> handleSubmit(ByteBuffer body) {
    return submitLocally(voter, SubmitRequest.decode(body)).thenApply(SubmitReply::toByteArray);
  }

  private byte[] answerPoll(StatusRequest request) {
    view.getKnownVoters().offerVoterSet(request.getVoters());
    return view.answerPoll(request, voter.getStatusFor(request.getNodeId())).toByteArray();
  }

  private byte[] handleRead(ReadRequest request)
      throws IOException, InterruptedException, LogTruncatedException {
    BitSet partitions = BitSet.valueOf(request.getPartitions().toByteArray());
    try {
      return Protos.encodeEntries(
          voter
              .requireSession()
              .getCommittedLog()
              .readEntries(
                  request.getFirstIndex(),
                  request.getPreviousSystemTimeMicros(),
                  partitions,
                  READ_WAIT_NANOS));
    } catch (LogForkedException _) {
      return ReadReply.newBuilder().setForked(true).build().toByteArray();
    }
  }

  private byte[] setVoters(VoterSet voters) throws IOException {
    RaftSession session = voter.getSession();
    boolean committed =
        session != null
            && session.getLeadership().setVoters(Protos.toPeers(voters.getCurrentList()));
    return SetVotersReply.newBuilder().setCommitted(committed).build().toByteArray();
  }
}
