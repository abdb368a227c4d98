package com.cireda.ledger.log.state;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * The last applied entry that names the voters. Ratis's file of it has no checksum, and is emptied
 * by a write on a full disk, so it is restored from a copy at each start.
 */
public final class ConfigurationFiles {
  private final Path ratisFile;
  private final Path copyFile;
  private final Path bootstrapFile;

  public ConfigurationFiles(Path segmentDirectory) {
    ratisFile = segmentDirectory.resolve("raft-meta.conf");
    copyFile = segmentDirectory.resolve("configuration");
    bootstrapFile = segmentDirectory.resolve("raft-meta.bootstrap");
  }

  synchronized void writeCopy(LogEntryProto entry) throws IOException {
    ChecksummedFile.writeFile(copyFile, entry.toByteArray());
  }

  /**
   * Writes both files again from the most reliable source.
   *
   * @param logged the configuration entries in the segments
   * @return false if no source names the voters, so that Ratis must be given them
   */
  public boolean repairFiles(List<LogEntryProto> logged, long snapshotIndex) throws IOException {
    ChecksummedFile copy = ChecksummedFile.readFile(copyFile);
    // Ratis's file is the only source after an upgrade, or a crash during a snapshot's
    // installation.
    Stream<LogEntryProto> covered =
        Stream.concat(logged.stream(), parseEntry(ChecksummedFile.readFile(ratisFile)))
            .filter(entry -> entry.getIndex() <= snapshotIndex);
    Optional<LogEntryProto> applied =
        Stream.concat(copy.isVerified() ? parseEntry(copy) : Stream.empty(), covered)
            .reduce((chosen, next) -> next.getIndex() > chosen.getIndex() ? next : chosen);
    Files.deleteIfExists(bootstrapFile);
    if (applied.isEmpty()) {
      Files.deleteIfExists(ratisFile);
      return !logged.isEmpty();
    }
    writeCopy(applied.get());
    DurableFiles.writeAtomically(ratisFile, applied.get().toByteArray());
    return true;
  }

  private static Stream<LogEntryProto> parseEntry(ChecksummedFile file) {
    try {
      return Stream.of(LogEntryProto.parseFrom(file.getContent()))
          .filter(entry -> entry.getConfigurationEntry().getPeersCount() > 0);
    } catch (InvalidProtocolBufferException _) {
      return Stream.empty();
    }
  }
}
