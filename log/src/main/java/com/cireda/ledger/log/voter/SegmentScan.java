package com.cireda.ledger.log.voter;

import com.cireda.ledger.log.state.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The intact part of a segment file. Ratis refuses to start on some damage, and on other damage
 * silently truncates or deletes the file, so the files are scanned before it opens them.
 */
record SegmentScan(Path file, long lastValidIndex, long validByteCount, boolean damaged) {
  private static final String HEADER = "RaftLog1";
  private static final int CHECKSUM_BYTES = 4;

  static SegmentScan scanSegment(Segment segment) throws IOException {
    var entrySizes = new LongSummaryStatistics();
    try {
      // Ratis deletes an empty open segment when it parses the name.
      if (Files.size(segment.file()) > 0) {
        segment.readEntries(entry -> {
          int size = entry.getSerializedSize();
          entrySizes.accept(CodedOutputStream.computeUInt32SizeNoTag(size) + size + CHECKSUM_BYTES);
        });
      }
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException | IllegalStateException _) {
      // The unreadable entry is found below, as bytes after the last valid one.
    }
    long validByteCount = entrySizes.getCount() == 0 ? 0 : HEADER.length() + entrySizes.getSum();
    long lastValidIndex = segment.firstIndex() + entrySizes.getCount() - 1;
    boolean damaged =
        lastValidIndex != segment.lastIndex().orElse(lastValidIndex)
            || hasDataAfter(segment.file(), (int) validByteCount);
    return new SegmentScan(segment.file(), lastValidIndex, validByteCount, damaged);
  }

  /** Preallocated space is zeroed, and a new segment has only its header or part of it. */
  private static boolean hasDataAfter(Path file, int validByteCount) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    int headerMismatch = content.mismatch(StandardCharsets.US_ASCII.encode(HEADER));
    return headerMismatch >= 0
        && IntStream.range(Math.max(validByteCount, headerMismatch), content.limit())
            .anyMatch(offset -> content.get(offset) != 0);
  }

  /** Cuts off any damage, which leaves an old disk, and syncs the rest, as Ratis assumes it is. */
  void repairFile() throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      if (damaged) {
        channel.truncate(validByteCount);
      }
      channel.force(true);
    }
  }
}
