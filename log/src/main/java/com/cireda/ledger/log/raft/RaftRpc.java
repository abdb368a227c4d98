package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.format.LogMethod;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's outgoing requests, on the node's transport. Candidacy passes the {@link VoteGate}. */
final class RaftRpc implements RaftServerRpc, ServerFactory {
  private static final Logger LOG = LoggerFactory.getLogger(RaftRpc.class);

  private final Peer self;
  private final RpcTransport transport;
  private final ClusterView view;
  private final VoteGate gate;
  private final VoteDeadline voteDeadline;
  private final LongSupplier unappliedEntryCount;
  private final Map<RaftPeerId, Peer> peers = new ConcurrentHashMap<>();

  RaftRpc(
      LogConfig config,
      RpcTransport transport,
      ClusterView view,
      VoteGate gate,
      LongSupplier unappliedEntryCount) {
    self = config.self();
    voteDeadline = new VoteDeadline(RaftSession.getVoteLifetime(config));
    this.transport = transport;
    this.view = view;
    this.gate = gate;
    this.unappliedEntryCount = unappliedEntryCount;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!gate.isRecovered()) {
      throw new IOException(self.nodeId() + " is recovering and may not stand for election");
    }
    // A leader serves only once it has applied its log, which takes seconds after a restart.
    if (request.getPreVote()
        && unappliedEntryCount.getAsLong() > RaftSession.MAX_UNAPPLIED_ENTRIES) {
      throw new IOException(
          self.nodeId() + " is replaying its log and does not stand for election");
    }
    if (request.getPreVote()
        && view.getHealth(self.nodeId()).isDegraded()
        && hasRecoveredMajorityWithoutSelf()) {
      throw new IOException(self.nodeId() + " is degraded and leaves the election to the others");
    }
    if (request.getCandidateTerm() < gate.getMinTerm()) {
      // A refusal with a higher term makes Ratis adopt that term before it stands.
      return RequestVoteReplyProto.newBuilder()
          .setServerReply(
              RaftRpcReplyProto.newBuilder().setReplyId(request.getServerRequest().getReplyId()))
          .setTerm(gate.getMinTerm())
          .build();
    }
    long term = request.getCandidateTerm();
    if (!request.getPreVote()) {
      voteDeadline.recordRequest(term, System.nanoTime());
    }
    RequestVoteReplyProto reply =
        Futures.awaitResult(
            getConnection(request.getServerRequest())
                .call(
                    LogMethod.REQUEST_VOTE,
                    RequestVoteReplyProto::parseFrom,
                    request.toByteArray()));
    if (!request.getPreVote()
        && reply.getServerReply().getSuccess()
        && !voteDeadline.acceptsVote(term, System.nanoTime())) {
      throw new IOException("the vote in term " + term + " arrived too late to count");
    }
    return reply;
  }

  /**
   * Reports a failure as a refusal, so that the transfer times out. If this throws before Ratis has
   * scheduled that timeout, the transfer stays pending and every later one fails.
   */
  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    try {
      return Futures.awaitResult(
          getConnection(request.getServerRequest())
              .call(
                  LogMethod.START_ELECTION,
                  StartLeaderElectionReplyProto::parseFrom,
                  request.toByteArray()));
    } catch (IOException e) {
      LOG.warn("The successor did not start an election: {}", e.getMessage());
      return StartLeaderElectionReplyProto.getDefaultInstance();
    }
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("FollowerAppender sends appendEntries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("FollowerAppender sends installSnapshot");
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    return new FollowerAppender(server, state, follower, transport, view, gate);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {
    added.forEach(peer -> peers.put(peer.getId(), RaftPeers.toPeer(peer)));
  }

  @Override
  public RpcType getRpcType() {
    return new RaftRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(self.host(), self.port());
  }

  // The transport outlives Ratis servers and replaces failed connections by itself.

  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void handleException(RaftPeerId serverId, Exception cause, boolean reconnect) {}

  private RpcConnection getConnection(RaftRpcRequestProto request) throws IOException {
    gate.requireNotExcluded(request.getReplyId().toStringUtf8());
    return view.getControlConnection(
        Objects.requireNonNull(peers.get(RaftPeerId.valueOf(request.getReplyId()))));
  }

  private boolean hasRecoveredMajorityWithoutSelf() {
    return view.listReports().stream()
            .filter(report -> report.status().getRecovered() && !report.peer().equals(self))
            .count()
        > view.getKnownVoters().getVoterSet().getCurrentCount() / 2;
  }
}
