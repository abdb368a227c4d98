package com.cireda.ledger.log.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The segment that was being written when the voter stopped. A power loss can tear its last
 * entries, and Ratis then refuses to start.
 */
public record OpenSegment(Path file, long validByteCount, boolean damaged) {
  private static final int CHECKSUM_BYTES = 4;

  public static Optional<OpenSegment> find(Path storageDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(storageDirectory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
        if (segment != null && file.getFileName().toString().contains("inprogress")) {
          return Optional.of(scanSegment(segment));
        }
      }
    }
    return Optional.empty();
  }

  /** Cuts off any damage, which leaves an old disk, and syncs the rest, as Ratis assumes it is. */
  public void repair() throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      if (damaged) {
        channel.truncate(validByteCount);
      }
      channel.force(true);
    }
  }

  private static OpenSegment scanSegment(LogSegmentPath segment) throws IOException {
    AtomicLong entryBytes = new AtomicLong();
    boolean damaged = false;
    try {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RaftSettings.getMaxEntrySize(),
          CorruptionPolicy.EXCEPTION,
          null,
          entry -> {
            int size = entry.getSerializedSize();
            entryBytes.addAndGet(
                CodedOutputStream.computeUInt32SizeNoTag(size) + (long) size + CHECKSUM_BYTES);
          });
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      damaged = true;
    }
    long validByteCount =
        entryBytes.get() == 0 ? 0 : SegmentedRaftLogFormat.getHeaderLength() + entryBytes.get();
    return new OpenSegment(segment.getPath(), validByteCount, damaged);
  }
}
