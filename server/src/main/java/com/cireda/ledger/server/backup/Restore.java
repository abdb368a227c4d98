package com.cireda.ledger.server.backup;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.replica.DataDirectory;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Fills the data directory of one node of a new cluster from a backup. */
public final class Restore {
  private Restore() {}

  /**
   * Leaves {@code backup} unchanged. The node cannot start from a restore that did not finish.
   *
   * @param oldSecret the {@code clusterSecret} of the backup's cluster, or the new one if unknown
   * @param hold what the cluster refuses until an administrator confirms the restore
   */
  public static void restoreNode(
      Path backup, NodeConfig config, String oldSecret, Credential.Hold hold) throws IOException {
    BackupManifest manifest = BackupManifest.read(backup);
    checkConfig(manifest, config);
    try (var data = DataDirectory.lock(config.dataDir())) {
      data.beginRestore();
      try (var engine = data.openEngine(config)) {
        restoreStores(
            backup,
            manifest.logState(),
            config,
            oldSecret,
            new StoreDirectory(RestoredData.getPendingStores(config.dataDir()), engine));
      }
      manifest.withHold(hold).write(RestoredData.getPendingDirectory(config.dataDir()));
      data.finishRestore();
    }
  }

  /** Lists what {@link #restoreNode} creates in {@code dataDirectory}, besides its lock. */
  public static List<Path> listWrittenPaths(Path dataDirectory) {
    return List.of(
        RestoredData.getPendingDirectory(dataDirectory),
        dataDirectory.resolve(DataDirectory.LIBRARY_DIRECTORY),
        dataDirectory.resolve(DataDirectory.RESTORE_MARKER_FILE));
  }

  private static void checkConfig(BackupManifest manifest, NodeConfig config) throws IOException {
    if (config.clusterId().equals(manifest.clusterId())) {
      throw new IOException(
          "clusterId must differ from the backup's (%s), so that nodes of the old cluster cannot join"
              .formatted(manifest.clusterId()));
    }
    HistoryId history = config.resolveHistoryId();
    String backupHistory = manifest.historyId();
    if (history.isSuccessor()
        || (backupHistory != null && history.equals(new HistoryId(backupHistory).getOriginal()))) {
      throw new IOException("a restored cluster needs a new historyId, not " + history);
    }
    if (config.partitionCount() != manifest.partitionCount()) {
      throw new IOException("partitionCount must be the backup's: " + manifest.partitionCount());
    }
    if (!config.initialNodes().contains(config.node())) {
      throw new IOException("node " + config.node().id() + " is not among initialNodes");
    }
  }

  private static void restoreStores(
      Path backup, LogState state, NodeConfig config, String oldSecret, StoreDirectory stores)
      throws IOException {
    Topology topology =
        PlacementPlanner.planInitial(
            config.initialNodes(), Set.copyOf(config.initialVoters()), config.partitionCount());
    copyStore(backup, state, Replica.CATALOG_ID, stores);
    try (Store catalog = stores.openStore(Replica.CATALOG_ID)) {
      // The versions continue, because the log's registers and the stored rows do.
      Topology saved = Topology.decode(Objects.requireNonNull(catalog.getAttachment()));
      long fingerprint = new ClusterSecret(config.clusterSecret()).computeFingerprint();
      if (saved.replacedFingerprints().contains(fingerprint)) {
        throw new IOException(
            "this clusterSecret was replaced before the backup, and would make ended tokens valid again; copy the current one from a node.json into the definition");
      }
      catalog.replaceAttachment(
          new Topology(
                  saved.version(),
                  topology.members(),
                  topology.placements(),
                  // Releases before 0.3.0 recorded none.
                  Objects.requireNonNullElse(
                      saved.secretFingerprint(), new ClusterSecret(oldSecret).computeFingerprint()),
                  saved.replacedFingerprints(),
                  saved.suspensions())
              .withSecretFingerprint(fingerprint)
              .encode());
      catalog.flush();
    }
    for (int partition : topology.findPartitions(config.node().id())) {
      copyStore(backup, state, partition, stores);
    }
  }

  private static void copyStore(Path backup, LogState state, int storeId, StoreDirectory stores)
      throws IOException {
    Path source = backup.resolve(Replica.formatName(storeId));
    Path copy = stores.newTemporaryPath();
    BackupFiles.copyStore(backup, storeId, copy);
    try {
      stores.installStore(storeId, copy);
      try (Store store = stores.openStore(storeId)) {
        Position position = store.getState().position();
        if (!position.equals(new Position(state.index(), state.systemTimeMicros()))) {
          throw new IOException(
              "%s cannot be restored: it ends at an entry %d that is not the backup's entry %d"
                  .formatted(source, position.index(), state.index()));
        }
      }
    } catch (StoreException e) {
      throw new IOException(source + " cannot be restored: " + e.getMessage(), e);
    }
  }
}
