package com.cireda.ledger.server.node;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.ClusterLayout;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.format.HistoryFile;
import com.cireda.ledger.log.node.RatisLog;
import com.cireda.ledger.server.archive.PredecessorEntries;
import com.cireda.ledger.server.backup.BackupManifest;
import com.cireda.ledger.server.backup.RestoredData;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.ApplyContext;
import com.cireda.ledger.server.replica.BackupReplay;
import com.cireda.ledger.server.replica.DataDirectory;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.replica.SyncRowSink;
import com.cireda.ledger.store.StorageEngine;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ties a node's data to its configured history, and opens the log of that history. */
final class NodeHistory {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHistory.class);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The log's state at the end of the original history, on the node that was its sole voter. */
  private static final String ORIGIN_FILE = "origin.json";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private NodeHistory() {}

  static ReplicatedLog openLog(NodeConfig config, DataDirectory data) throws IOException {
    HistoryId history = config.resolveHistoryId();
    RestoredData.installPendingData(config.dataDir());
    Path stores = Files.createDirectories(data.getStoresPath());
    HistoryFile.repairHistory(stores, data.getLogPath());
    HistoryFile.repairHistory(data.getLogPath(), stores);
    var _ = HistoryFile.readRelatedHistory(stores, history);
    if (RatisLog.holdsPredecessor(data.getLogPath(), history)) {
      LOG.info("Ending history {}, which {} continues", history.getOriginal(), history);
      ChecksummedFile.writeFile(
          config.dataDir().resolve(ORIGIN_FILE),
          MAPPER.writeValueAsBytes(endOriginalHistory(config, data)));
    }
    HistoryFile.writeHistory(stores, history);
    return RatisLog.open(
        createLogConfig(config, config.node().toLogPeer(), data, findInitialState(config, data)));
  }

  /** Called once the log runs, so that a lost log is never created from that state again. */
  static void deleteOrigin(NodeConfig config) throws IOException {
    Files.deleteIfExists(config.dataDir().resolve(ORIGIN_FILE));
  }

  /** Returns null if a log that this node created would not continue the cluster's data. */
  private static @Nullable LogState findInitialState(NodeConfig config, DataDirectory data)
      throws IOException {
    if (config.resolveHistoryId().isSuccessor()) {
      ChecksummedFile origin = ChecksummedFile.readFile(config.dataDir().resolve(ORIGIN_FILE));
      return origin.getContent().length == 0
          ? null
          : MAPPER.readValue(origin.getContent(), LogState.class);
    }
    return BackupManifest.find(config.dataDir())
        .map(BackupManifest::logState)
        .orElse(config.restored() || data.hasCatalog() ? null : LogState.INITIAL);
  }

  /**
   * Brings every store to one last entry of the original log, which no client or other node can
   * reach meanwhile. If this is an old disk and the successor exists already, the result is never
   * used, and the stores are replaced because that entry is not in the successor's log.
   */
  private static LogState endOriginalHistory(NodeConfig successor, DataDirectory data)
      throws IOException {
    NodeConfig config =
        successor
            .withSetting("historyId", successor.resolveHistoryId().getOriginal().value())
            .withSetting("initialVoters", List.of(successor.node().id()));
    var self = new Peer(config.node().id(), config.node().host(), 0);
    try (ReplicatedLog log = RatisLog.open(createLogConfig(config, self, data, null))) {
      runUntilReady(config, data, log);
      long index = log.submitBarrier().join().index();
      try (StorageEngine engine = data.openEngine(config);
          ExecutorService applyThread = Executors.newSingleThreadExecutor()) {
        var context =
            new ApplyContext(
                config.partitionCount(),
                RuleBundles::compile,
                applyThread,
                applyThread,
                SyncRowSink.NONE,
                (_, _) -> {
                  throw new IllegalStateException("only background work remains to be applied");
                });
        BackupReplay.replayThrough(
            index, new StoreDirectory(data.getStoresPath(), engine), log, context);
      }
      new PredecessorEntries(config).saveEntries(log, index);
      return log.exportState(index);
    } catch (LogTruncatedException e) {
      throw new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while ending the original history");
    }
  }

  private static void runUntilReady(NodeConfig config, DataDirectory data, ReplicatedLog log)
      throws IOException, InterruptedException {
    try (var resources = new Resources()) {
      var services = new NodeServices(config, data, log, resources, /* servesClients= */ false);
      List<String> loggedReasons = List.of();
      while (!services.isReady()) {
        Thread.sleep(POLL_INTERVAL);
        List<String> reasons = services.getStatus().waitingFor();
        if (!reasons.isEmpty() && !reasons.equals(loggedReasons)) {
          LOG.info("The original history waits for {}", reasons);
          loggedReasons = reasons;
        }
      }
    }
  }

  private static LogConfig createLogConfig(
      NodeConfig config, Peer self, DataDirectory data, @Nullable LogState initialState) {
    return new LogConfig(
            config.clusterId(),
            config.resolveHistoryId(),
            self,
            config.initialNodes().stream()
                .filter(node -> config.initialVoters().contains(node.id()))
                .map(NodeAddress::toLogPeer)
                .toList(),
            data.getLogPath(),
            config.tls(),
            initialState)
        .withNetwork(
            config.bindHost(),
            new ClusterLayout(
                config.initialNodes().stream().map(NodeAddress::toLogPeer).toList(),
                config.node().zone().equals(config.preferredLeaderZone()),
                config.resolveVoterRecordFile()));
  }
}
