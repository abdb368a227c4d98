package com.cireda.ledger.log;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.TlsFiles;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of one node's log.
 *
 * @param clusterId the same on all nodes; a restored cluster needs a new one
 * @param historyId the same on all nodes
 * @param self this node; every node listens, so that it can become a voter later
 * @param bindHost the local address to listen on and to connect from
 * @param initialVoters the voters at cluster creation. Later they only serve to find the current
 *     voters, which each node also persists in {@code directory}
 * @param initialState what the cluster starts from if every initial voter's directory is empty;
 *     null if only another voter can provide that
 * @param electionTimeout the shortest silence of a leader that starts an election
 * @param submitTimeout how long a submission is retried before it fails
 */
public record LogConfig(
    String clusterId,
    HistoryId historyId,
    Peer self,
    String bindHost,
    List<Peer> initialVoters,
    ClusterLayout layout,
    Path directory,
    TlsFiles tls,
    @Nullable LogState initialState,
    Duration electionTimeout,
    Duration submitTimeout,
    Clock clock) {
  /** The fewest voters that tolerate a failure, and that a change of voters may leave. */
  public static final int MIN_REPLICATED_VOTER_COUNT = 3;

  public LogConfig {
    initialVoters = List.copyOf(initialVoters);
    if (initialVoters.isEmpty()) {
      throw new IllegalArgumentException("initialVoters must not be empty");
    }
  }

  /** Uses the default timeouts and the system clock. */
  public LogConfig(
      String clusterId,
      HistoryId historyId,
      Peer self,
      List<Peer> initialVoters,
      Path directory,
      TlsFiles tls,
      @Nullable LogState initialState) {
    this(
        clusterId,
        historyId,
        self,
        self.host(),
        initialVoters,
        ClusterLayout.EMPTY,
        directory,
        tls,
        initialState,
        Duration.ofMillis(300),
        Duration.ofSeconds(5),
        Clock.systemUTC());
  }

  public LogConfig withBindHost(String host) {
    return withNetwork(host, layout);
  }

  public LogConfig withNetwork(String host, ClusterLayout clusterLayout) {
    return new LogConfig(
        clusterId,
        historyId,
        self,
        host,
        initialVoters,
        clusterLayout,
        directory,
        tls,
        initialState,
        electionTimeout,
        submitTimeout,
        clock);
  }
}
