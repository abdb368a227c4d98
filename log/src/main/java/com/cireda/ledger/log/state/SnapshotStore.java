package com.cireda.ledger.log.state;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.StateSnapshot;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;

/** Snapshot files in Ratis's layout, so that Ratis can install them on another voter. */
final class SnapshotStore extends SimpleStateMachineStorage {
  /** Keeps the previous file, which an installation may still be reading. */
  private static final SnapshotRetentionPolicy RETENTION =
      new SnapshotRetentionPolicy() {
        @Override
        public int getNumSnapshotsRetained() {
          return 2;
        }
      };

  void saveSnapshot(long term, LogState state) throws IOException {
    File file = getSnapshotFile(term, state.index());
    DurableFiles.writeAtomically(file.toPath(), Protos.toSnapshot(state).toByteArray());
    MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
    DurableFiles.syncPath(file.getParentFile().toPath());
    updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), term, state.index()));
    cleanupOldSnapshots(RETENTION);
  }

  LogState loadSnapshot(SingleFileSnapshotInfo snapshot) throws IOException {
    Path file = snapshot.getFile().getPath();
    MD5Hash digest = snapshot.getFile().getFileDigest();
    if (digest != null && !digest.equals(MD5FileUtil.computeMd5ForFile(file.toFile()))) {
      throw new IOException("checksum mismatch in " + file);
    }
    // Ratis does not sync a snapshot that it installs.
    DurableFiles.syncPath(file);
    DurableFiles.syncPath(file.resolveSibling("."));
    DurableFiles.syncPath(file.resolveSibling(".."));
    LogState state = Protos.toState(StateSnapshot.parseFrom(Files.readAllBytes(file)));
    if (state.index() != snapshot.getIndex()) {
      throw new IOException(file + " holds index " + state.index());
    }
    return state;
  }
}
