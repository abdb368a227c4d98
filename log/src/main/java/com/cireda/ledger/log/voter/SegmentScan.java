package com.cireda.ledger.log.voter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.state.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * The intact part of a segment file. Ratis reports a failed read and a damaged entry by the same
 * exception, and silently truncates or deletes a file on some damage. So each file is read whole
 * and then checked in memory, before Ratis opens it.
 *
 * @param lastTerm 0 if no entry is intact
 * @param configurations the intact entries that name the voters
 */
record SegmentScan(
    Segment segment,
    long lastValidIndex,
    long lastTerm,
    int validByteCount,
    Ending ending,
    List<LogEntryProto> configurations) {
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final int CHECKSUM_BYTES = 4;
  private static final int SECTOR_BYTES = 512;

  /** What follows the last intact entry. */
  enum Ending {
    CLEAN,
    /** Part of an entry, as an interrupted write leaves it. */
    TORN,
    DAMAGED
  }

  /** The offsets of one entry, which consists of a varint length, a message and a CRC of both. */
  private record Frame(int start, int messageStart, long end) {
    static Frame locateFrame(byte[] content, int start) {
      CodedInputStream input = CodedInputStream.newInstance(content, start, content.length - start);
      try {
        long length = Integer.toUnsignedLong(input.readRawVarint32());
        int messageStart = start + input.getTotalBytesRead();
        return new Frame(start, messageStart, messageStart + length + CHECKSUM_BYTES);
      } catch (IOException _) {
        return new Frame(start, start, Long.MAX_VALUE); // The length is cut off or malformed.
      }
    }

    @Nullable LogEntryProto decodeEntry(byte[] content) {
      if (end > content.length) {
        return null;
      }
      int messageEnd = (int) end - CHECKSUM_BYTES;
      var checksum = new CRC32C();
      checksum.update(content, start, messageEnd - start);
      try {
        return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt(messageEnd)
            ? LogEntryProto.parser().parseFrom(content, messageStart, messageEnd - messageStart)
            : null;
      } catch (InvalidProtocolBufferException _) {
        return null;
      }
    }

    /**
     * Preallocated space is zeroed. A crash leaves the end unwritten, and a power loss any sector.
     */
    boolean isPartlyUnwritten(byte[] content) {
      return end > content.length
          || isZeroed(content, (int) end - 1, content.length)
          || IntStream.iterate(start, offset -> offset < end, Frame::findSectorEnd)
              .anyMatch(offset -> isZeroed(content, offset, findSectorEnd(offset)));
    }

    private static int findSectorEnd(int offset) {
      return (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
    }
  }

  /** Throws only on an I/O error. */
  static SegmentScan scanSegment(Segment segment) throws IOException {
    byte[] content = Files.readAllBytes(segment.file());
    long lastIndex = segment.firstIndex() - 1;
    int headerMismatch = Arrays.mismatch(Arrays.copyOf(content, HEADER.length), HEADER);
    if (headerMismatch >= 0) {
      // The header is synced before the first entry is written.
      boolean isNew = segment.isOpen() && isZeroed(content, headerMismatch, content.length);
      return new SegmentScan(
          segment, lastIndex, 0, 0, isNew ? Ending.CLEAN : Ending.DAMAGED, List.of());
    }
    var configurations = new ArrayList<LogEntryProto>();
    long lastTerm = 0;
    Frame frame = Frame.locateFrame(content, HEADER.length);
    while (lastIndex < segment.lastIndex().orElse(Long.MAX_VALUE)) {
      LogEntryProto entry = frame.decodeEntry(content);
      if (entry == null || entry.getIndex() != lastIndex + 1) {
        break;
      }
      if (entry.hasConfigurationEntry()) {
        configurations.add(entry);
      }
      lastIndex++;
      lastTerm = entry.getTerm();
      frame = Frame.locateFrame(content, (int) frame.end());
    }
    Ending ending;
    if (!segment.isOpen()) {
      ending = lastIndex == segment.lastIndex().getAsLong() ? Ending.CLEAN : Ending.DAMAGED;
    } else if (isZeroed(content, frame.start(), content.length)) {
      ending = Ending.CLEAN;
    } else {
      ending = frame.isPartlyUnwritten(content) ? Ending.TORN : Ending.DAMAGED;
    }
    return new SegmentScan(segment, lastIndex, lastTerm, frame.start(), ending, configurations);
  }

  private static boolean isZeroed(byte[] content, int start, int end) {
    return IntStream.range(start, Math.min(end, content.length))
        .allMatch(offset -> content[offset] == 0);
  }

  String describeDamage() {
    return segment.file() + " is damaged from byte " + validByteCount;
  }

  /**
   * Replaces the file by an open segment with its intact part. Syncing it would not suffice: after
   * a failed sync, Linux keeps the unwritten pages readable and marks them as clean.
   */
  void rewriteIntactPart() throws IOException {
    Path file = segment.file();
    DurableFiles.writeAtomically(file, Arrays.copyOf(Files.readAllBytes(file), validByteCount));
    if (!segment.isOpen()) {
      Files.move(file, file.resolveSibling("log_inprogress_" + segment.firstIndex()));
    }
  }
}
