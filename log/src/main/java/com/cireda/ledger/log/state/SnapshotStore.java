package com.cireda.ledger.log.state;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.LogState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Snapshot files in Ratis's layout, so that Ratis can install them on another voter. Ratis's own
 * implementation reports an I/O error as the absence of snapshots.
 */
final class SnapshotStore implements StateMachineStorage {
  /** Keeps the previous file, which an installation may still be reading. */
  private static final int RETAINED_COUNT = 2;

  private volatile @Nullable Path directory;
  private volatile @Nullable SingleFileSnapshotInfo latest;

  @Override
  public void init(RaftStorage storage) {
    directory = storage.getStorageDir().getStateMachineDir().toPath();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public void format() {}

  /** Does nothing, because {@link #saveSnapshot} deletes the old ones. */
  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

  void saveSnapshot(long term, LogState state) throws IOException {
    var snapshot =
        new SnapshotFile(
            Objects.requireNonNull(directory)
                .resolve(SimpleStateMachineStorage.getSnapshotFileName(term, state.index())),
            term,
            state.index());
    snapshot.writeState(state);
    latest = snapshot.toInfo();
    for (SnapshotFile old : listSnapshots().reversed().stream().skip(RETAINED_COUNT).toList()) {
      old.deleteFiles();
    }
  }

  /** Makes the newest file the latest snapshot and returns its state; null if there is none. */
  @Nullable LogState loadLatestSnapshot() throws IOException {
    List<SnapshotFile> snapshots = listSnapshots();
    if (snapshots.isEmpty()) {
      return null;
    }
    SnapshotFile snapshot = snapshots.getLast();
    LogState state = snapshot.requireState();
    // Ratis does not sync a snapshot that it installs.
    DurableFiles.syncPath(snapshot.file());
    DurableFiles.syncPath(snapshot.file().resolveSibling("."));
    DurableFiles.syncPath(snapshot.file().resolveSibling(".."));
    latest = snapshot.toInfo();
    return state;
  }

  private List<SnapshotFile> listSnapshots() throws IOException {
    return SnapshotFile.listSnapshots(Objects.requireNonNull(directory));
  }
}
