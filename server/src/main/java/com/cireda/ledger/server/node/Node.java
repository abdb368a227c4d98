package com.cireda.ledger.server.node;

import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.node.RatisLog;
import com.cireda.ledger.server.backup.BackupManifest;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.Gateway;
import com.cireda.ledger.server.replica.DataDirectory;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: its log, its replicas and its gateway. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final Resources resources = new Resources();
  private final CountDownLatch terminated = new CountDownLatch(1);

  private Node() {}

  /** Returns once the ports accept connections. The node becomes ready in the background. */
  public static Node start(NodeConfig config) throws IOException {
    var node = new Node();
    try {
      node.openComponents(config);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void openComponents(NodeConfig config) throws IOException {
    DataDirectory data = resources.add(DataDirectory.lock(config.dataDir()));
    ReplicatedLog log = resources.add(RatisLog.open(createLogConfig(config, data)));
    NodeServices services = new NodeServices(config, data, log, resources);
    resources.add(Gateway.start(config, services));
    LOG.info("Node {} listens at {}", config.node().id(), config.node().toUrl());
  }

  private static LogConfig createLogConfig(NodeConfig config, DataDirectory data)
      throws IOException {
    return new LogConfig(
            config.clusterId(),
            config.node().toLogPeer(),
            config.initialNodes().stream()
                .filter(node -> config.initialVoters().contains(node.id()))
                .map(NodeAddress::toLogPeer)
                .toList(),
            data.getLogPath(),
            config.tls(),
            BackupManifest.find(config.dataDir())
                .map(BackupManifest::logState)
                .orElse(LogState.INITIAL))
        .withBindHost(config.bindHost());
  }

  public void awaitTermination() throws InterruptedException {
    terminated.await();
  }

  /** Stops serving, flushes the replicas, and then transfers the log's leadership. */
  @Override
  public void close() {
    resources.close();
    terminated.countDown();
  }
}
