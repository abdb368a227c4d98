package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartOutline;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads one page of a chart that release 0.1.0 stored as a single value, a row per segment. A fact
 * belongs to the page in which it starts. The value only grows, so all replicas agree on its pages.
 */
public record LegacyPageRead(int partition, String holder, int pageNumber) implements Read {
  /** Large, because RocksDB reads the whole value, into native memory, for each page. */
  private static final int PAGE_BYTES = 32 << 20;

  private static final int MAX_HEADER_BYTES = 6;

  static int countPages(int legacyBytes) {
    return Math.ceilDiv(legacyBytes, PAGE_BYTES);
  }

  @Override
  public boolean hasMemoryPermit() {
    return true;
  }

  @Override
  public List<Row> execute(KeyValueReader reader) {
    return StoredChart.encodeRows(readSegments(reader, holder, pageNumber));
  }

  static List<byte[]> readSegments(KeyValueReader reader, String holder, int pageNumber) {
    return decodeLegacyChart(reader, holder, legacy -> copySegments(legacy, pageNumber));
  }

  /** Runs {@code decoder}, which holds a page and what it keeps of it, once that memory is free. */
  static <T> T decodeLegacyChart(
      KeyValueReader reader, String holder, Function<ByteBuffer, T> decoder) {
    return ChartMemory.LEGACY_COPIES.runTask(
        2L * PAGE_BYTES,
        () -> reader.decodeValue(Table.LEGACY_CHARTS, Keys.encode(holder), decoder));
  }

  static List<byte[]> copySegments(ByteBuffer legacy, int pageNumber) {
    long start = (long) pageNumber * PAGE_BYTES;
    var segments = new ArrayList<byte[]>();
    visitBlocks(
        legacy,
        (offset, block) -> {
          if (offset < start + PAGE_BYTES && offset + block.remaining() > start) {
            addSegments(block, start - offset, segments);
          }
        });
    return segments;
  }

  /** Returns the system time of the last block of {@code legacy}, or zero. */
  static long findLastBlockTime(ByteBuffer legacy) {
    long[] lastTime = {0};
    visitBlocks(legacy, (_, block) -> lastTime[0] = readBlockTime(openStream(block)));
    return lastTime[0];
  }

  private interface BlockVisitor {
    void visitBlock(int offset, ByteBuffer block) throws IOException;
  }

  private static void visitBlocks(ByteBuffer legacy, BlockVisitor visitor) {
    try {
      for (int offset = 0; offset < legacy.remaining(); ) {
        CodedInputStream header =
            openStream(
                legacy.slice(offset, Math.min(MAX_HEADER_BYTES, legacy.remaining() - offset)));
        var _ = header.readTag();
        int length = header.readRawVarint32();
        offset += header.getTotalBytesRead();
        visitor.visitBlock(offset, legacy.slice(offset, length));
        offset += length;
      }
    } catch (IOException e) {
      throw new IllegalStateException("corrupt stored chart", e);
    }
  }

  /** Given a native buffer itself, Protocol Buffers would copy all of it to the heap. */
  private static CodedInputStream openStream(ByteBuffer bytes) {
    ByteBuffer unread = bytes.duplicate();
    var stream =
        new InputStream() {
          @Override
          public int read() {
            return unread.hasRemaining() ? Byte.toUnsignedInt(unread.get()) : -1;
          }

          @Override
          public int read(byte[] target, int offset, int length) {
            int count = Math.min(length, unread.remaining());
            unread.get(target, offset, count);
            return count == 0 && length > 0 ? -1 : count;
          }
        };
    return CodedInputStream.newInstance(stream, Math.clamp(bytes.remaining(), 16, 64 << 10));
  }

  private static long readBlockTime(CodedInputStream block) throws IOException {
    if (WireFormat.getTagFieldNumber(block.readTag()) != ChartBlock.SYSTEM_TIME_FIELD_NUMBER) {
      throw new IOException("a block does not start with its system time");
    }
    return block.readFixed64();
  }

  /**
   * Adds the part of {@code block} that is in the page at offset {@code start} from it. A merge
   * stored a whole chart as one block, so a block is never parsed whole.
   */
  private static void addSegments(ByteBuffer block, long start, List<byte[]> segments)
      throws IOException {
    CodedInputStream input = openStream(block);
    var facts = ChartOutline.Block.newBuilder().setSystemTime(readBlockTime(input));
    ChartOutline.Block.Builder unlinked = facts.clone();
    int firstIndex = segments.size();
    int factBytes = 0;
    for (int offset = 0; !input.isAtEnd(); offset = input.getTotalBytesRead()) {
      int tag = input.readTag();
      int field = WireFormat.getTagFieldNumber(tag);
      if (field == ChartBlock.FACTS_FIELD_NUMBER
          && offset >= start
          && offset < start + PAGE_BYTES) {
        facts.addFacts(input.readBytes());
        factBytes += input.getTotalBytesRead() - offset;
      } else if (field == ChartBlock.UNLINKED_FIELD_NUMBER && start <= 0) {
        unlinked.addUnlinked(input.readBytes());
      } else {
        var _ = input.skipField(tag);
      }
      if (factBytes >= SegmentBuilder.MAX_SEGMENT_BYTES || (factBytes > 0 && input.isAtEnd())) {
        segments.add(StoredChart.encodeSegment(facts));
        facts.clearFacts();
        factBytes = 0;
      }
    }
    if (unlinked.getUnlinkedCount() > 0) {
      // Identifiers are unlinked before the facts of their block are added.
      segments.add(firstIndex, StoredChart.encodeSegment(unlinked));
    }
  }
}
