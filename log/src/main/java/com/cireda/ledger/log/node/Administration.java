package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.ExportRequest;
import com.cireda.ledger.log.format.proto.SetVotersReply;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.voter.Voter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The operations that are rare and blocking: exporting the state and changing the voters. */
final class Administration {

  /** Added voters copy the whole retained log before the change commits. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(30);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_VOTER_COUNT = 9;

  private final Peer self;
  private final Voter voter;
  private final ClusterView view;
  private final RpcTransport transport;
  private final Duration leaderTimeout;

  Administration(LogConfig config, ClusterView view, Voter voter, RpcTransport transport) {
    this.self = config.self();
    this.voter = voter;
    this.view = view;
    this.transport = transport;
    this.leaderTimeout = config.submitTimeout().multipliedBy(2);
  }

  LogState exportState(ExportRequest request) throws IOException, LogTruncatedException {
    long index = request.getIndex();
    long deadlineNanos = System.nanoTime() + leaderTimeout.toNanos();
    String lastFailure = "no voter is reachable";
    do {
      List<StatusReport> holders = new ArrayList<>(Sources.listHolders(view, index + 1));
      holders.sort(
          Comparator.comparing((StatusReport holder) -> holder.status().getAppliedIndex() < index)
              .thenComparing(holder -> !holder.peer().equals(self)));
      for (StatusReport holder : holders) {
        try {
          return holder.peer().equals(self)
              ? voter.exportState(request)
              : voter.fetchState(holder.peer(), request);
        } catch (IOException e) {
          lastFailure = Futures.describeFailure(e);
        }
      }
    } while (sleepBeforeRetry(deadlineNanos));
    throw new IOException("cannot export the state at index " + index + ": " + lastFailure);
  }

  void setVoters(List<Peer> voters) throws IOException {
    if (voters.size() < LogConfig.MIN_REPLICATED_VOTER_COUNT
        || voters.size() > MAX_VOTER_COUNT
        || voters.stream().map(Peer::nodeId).distinct().count() != voters.size()) {
      throw new IllegalArgumentException(
          "voters must be %d to %d distinct nodes: %s"
              .formatted(LogConfig.MIN_REPLICATED_VOTER_COUNT, MAX_VOTER_COUNT, voters));
    }
    byte[] request =
        VoterSet.newBuilder().addAllCurrent(Protos.toAddresses(voters)).build().toByteArray();
    long deadlineNanos = System.nanoTime() + leaderTimeout.toNanos();
    do {
      StatusReport leader = view.getLeader();
      if (leader != null) {
        try (RpcConnection connection = transport.connect(leader.peer(), CATCH_UP_TIMEOUT)) {
          if (Futures.awaitResult(
                  connection.call(LogMethod.SET_VOTERS, SetVotersReply::parseFrom, request))
              .getCommitted()) {
            return;
          }
        }
      }
    } while (sleepBeforeRetry(deadlineNanos));
    throw new IOException(
        "no leader confirmed the change of voters within " + leaderTimeout.toSeconds() + " s");
  }

  /** Returns false if the deadline has passed. */
  private static boolean sleepBeforeRetry(long deadlineNanos) throws InterruptedIOException {
    Futures.sleepFor(RETRY_DELAY);
    return deadlineNanos - System.nanoTime() > 0;
  }
}
