package com.cireda.ledger.server.node;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.backup.Backups;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.Gateway;
import com.cireda.ledger.server.replica.DataDirectory;
import com.cireda.ledger.server.replica.LogDisk;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.scheduling.JvmThreads;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: its log, its replicas and its gateway. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** What a voter needs, which also covers RocksDB's native library. */
  private static final long MIN_DATA_BYTES = 64 << 20;

  /** For the native libraries of TLS, signing and compression. */
  private static final long MIN_TEMPORARY_BYTES = 32 << 20;

  private final Resources resources = new Resources();
  private final CountDownLatch terminated = new CountDownLatch(1);

  private Node() {}

  /**
   * Returns once the ports accept connections, which waits while a disk is full. The node becomes
   * ready in the background.
   */
  public static Node start(NodeConfig config) throws IOException {
    while (true) {
      var node = new Node();
      try {
        node.openComponents(config);
        return node;
      } catch (IOException | RuntimeException e) {
        node.close();
        if (!DiskSpace.isFullDiskFailure(e)) {
          throw e;
        }
        LOG.warn("The start is repeated, because a disk has filled: {}", e.toString());
        DiskSpace.awaitNextPoll(config.dataDir());
      }
    }
  }

  private void openComponents(NodeConfig config) throws IOException {
    DataDirectory data = lockDataDirectory(config);
    LogDisk.linkLog(
        data.getLogPath(), config.logDir(), LogDisk.selectDirectoryName(config, data.getLogPath()));
    DiskSpace.awaitUsableBytes(Path.of(System.getProperty("java.io.tmpdir")), MIN_TEMPORARY_BYTES);
    var nativeLibraries = CompletableFuture.runAsync(Node::loadNativeLibraries);
    ReplicatedLog log = resources.add(NodeHistory.openLog(config, data));
    NodeServices services =
        new NodeServices(config, data, log, resources, /* servesClients= */ true);
    nativeLibraries.join();
    JvmThreads.lengthenTimeSlices();
    resources.add(Gateway.start(config, services));
    LOG.info("Node {} listens at {}", config.node().id(), config.node().toUrl());
  }

  private DataDirectory lockDataDirectory(NodeConfig config) throws IOException {
    Path root = config.dataDir();
    if (!Files.exists(root)) {
      DiskSpace.awaitUsableBytes(root, MIN_DATA_BYTES);
    }
    DataDirectory data = resources.add(DataDirectory.lock(root));
    // An unfinished copy of a store, or backup, may be what has filled the disk.
    StoreDirectory.deleteTemporaryFiles(data.getStoresPath());
    Backups.deleteIncompleteBackup(config);
    DiskSpace.awaitUsableBytes(root, MIN_DATA_BYTES);
    return data;
  }

  /** They would be extracted at their first use, and a failure then lasts until a restart. */
  private static void loadNativeLibraries() {
    Native.load();
    // The provider records a failure to load its library, and does not throw it.
    AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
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
