package com.cireda.ledger.log.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.StateSnapshot;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;

/** A snapshot, with a checksum of its own and the MD5 file that Ratis expects beside it. */
public record SnapshotFile(Path file, long term, long index) {
  private static final Pattern MD5_PATTERN = Pattern.compile("[0-9a-f]{32}");

  /** Lists the snapshots in {@code directory}, oldest first. */
  public static List<SnapshotFile> listSnapshots(Path directory) throws IOException {
    var snapshots = new ArrayList<SnapshotFile>();
    for (Path file : DurableFiles.listFiles(directory)) {
      Matcher name =
          SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(String.valueOf(file.getFileName()));
      if (name.matches()) {
        snapshots.add(
            new SnapshotFile(file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
      }
    }
    snapshots.sort(Comparator.comparingLong(SnapshotFile::index));
    return snapshots;
  }

  public static SnapshotFile from(SnapshotInfo info) {
    return new SnapshotFile(info.getFiles().getFirst().getPath(), info.getTerm(), info.getIndex());
  }

  /** Returns nothing if the snapshot is damaged, and throws only on an I/O error. */
  public Optional<LogState> readState() throws IOException {
    byte[] stored = Files.readAllBytes(file);
    ChecksummedFile decoded = ChecksummedFile.decode(stored);
    if (!decoded.isVerified() && contradictsMd5File(stored)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
              Protos.toState(
                  StateSnapshot.parseFrom(decoded.isVerified() ? decoded.getContent() : stored)))
          .filter(state -> state.index() == index);
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  public LogState requireState() throws IOException {
    return readState().orElseThrow(() -> new IOException(file + " is damaged"));
  }

  /** Ratis's own writer of the MD5 file would leave it empty on a full disk. */
  public void writeState(LogState state) throws IOException {
    byte[] stored = ChecksummedFile.encode(Protos.toSnapshot(state).toByteArray());
    DurableFiles.writeAtomically(file, stored);
    DurableFiles.writeAtomically(
        getMd5File(), (computeMd5(stored) + " *" + file.getFileName() + "\n").getBytes(UTF_8));
  }

  public void deleteFiles() throws IOException {
    Files.delete(file);
    Files.deleteIfExists(getMd5File());
  }

  /** Without a digest, Ratis computes one while it sends the file. */
  SingleFileSnapshotInfo toInfo() {
    return new SingleFileSnapshotInfo(new FileInfo(file, null), term, index);
  }

  /** Earlier releases wrote the snapshot atomically, and then the MD5 file, which could fail. */
  private boolean contradictsMd5File(byte[] stored) throws IOException {
    Matcher digest = MD5_PATTERN.matcher(ChecksummedFile.readFile(getMd5File()).getText());
    return digest.lookingAt() && !digest.group().equals(computeMd5(stored));
  }

  private Path getMd5File() {
    return MD5FileUtil.getDigestFileForFile(file.toFile()).toPath();
  }

  private static String computeMd5(byte[] stored) {
    return HexFormat.of().formatHex(MD5FileUtil.newMD5().digest(stored));
  }
}
