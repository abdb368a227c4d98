package com.cireda.ledger.engine.storage;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.util.Objects;

/**
 * Iterates over the fields of a serialized message without copying them. The message must be this
 * system's own, and have only varint and length-delimited fields.
 */
public final class WireReader {
  private final byte[] data;
  private final int end;
  private int offset;
  private int fieldStart;
  private int tag;

  /** The value of a varint field, or the length of another. */
  private long varint;

  public WireReader(ByteSpan message) {
    data = message.data();
    offset = message.start();
    end = message.end();
  }

  /** Returns the first value of a length-delimited field, or an empty span. */
  public static ByteSpan findBytes(ByteSpan message, int fieldNumber) {
    var fields = new WireReader(message);
    return fields.seekField(fieldNumber) ? fields.getBytes() : ByteSpan.EMPTY;
  }

  /** Returns the first value of a varint field, or zero. */
  public static long findVarint(ByteSpan message, int fieldNumber) {
    var fields = new WireReader(message);
    return fields.seekField(fieldNumber) ? fields.getVarint() : 0;
  }

  /** Moves to the next field that has {@code fieldNumber}, and returns false if there is none. */
  public boolean seekField(int fieldNumber) {
    while (nextField()) {
      if (getFieldNumber() == fieldNumber) {
        return true;
      }
    }
    return false;
  }

  /** Moves to the next field, and returns false if there is none. */
  public boolean nextField() {
    if (offset == end) {
      return false;
    }
    fieldStart = offset;
    tag = (int) readVarint();
    int wireType = WireFormat.getTagWireType(tag);
    if (wireType == WireFormat.WIRETYPE_FIXED64 && Long.BYTES <= end - offset) {
      varint = (long) WireWriter.LONGS.get(data, offset);
      offset += Long.BYTES;
      return true;
    }
    varint = readVarint();
    if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED && varint >= 0 && varint <= end - offset) {
      offset += (int) varint;
    } else if (wireType != WireFormat.WIRETYPE_VARINT || offset > end) {
      throw new IllegalStateException("corrupt stored value at byte " + fieldStart);
    }
    return true;
  }

  public int getFieldNumber() {
    return WireFormat.getTagFieldNumber(tag);
  }

  /** Returns the index of the field's tag in the array. */
  public int getFieldStart() {
    return fieldStart;
  }

  public long getVarint() {
    return varint;
  }

  public long getSignedVarint() {
    return CodedInputStream.decodeZigZag64(varint);
  }

  public ByteSpan getBytes() {
    return new ByteSpan(data, offset - (int) varint, offset);
  }

  /** The remaining methods read values without tags. */
  public boolean isAtEnd() {
    return offset >= end;
  }

  public int getOffset() {
    return offset;
  }

  public ByteSpan readBytes() {
    int length = (int) readVarint();
    Objects.checkFromIndexSize(offset, length, end);
    offset += length;
    return new ByteSpan(data, offset - length, offset);
  }

  public long readFixed64() {
    offset += Long.BYTES;
    return (long) WireWriter.LONGS.get(data, offset - Long.BYTES);
  }

  public long readSignedVarint() {
    return CodedInputStream.decodeZigZag64(readVarint());
  }

  public long readVarint() {
    if (data[offset] >= 0) {
      return data[offset++];
    }
    if (offset + Long.BYTES <= data.length) {
      // Without a loop, whose exit the CPU would mispredict for times of varying length.
      long word = (long) WireWriter.LONGS.get(data, offset);
      long lastBits = ~word & ~WireWriter.PAYLOAD_BITS;
      if (lastBits != 0) {
        offset += (Long.numberOfTrailingZeros(lastBits) + 1) >>> 3;
        return Long.compress(word & (lastBits ^ (lastBits - 1)), WireWriter.PAYLOAD_BITS);
      }
    }
    return readVarintByByte();
  }

  private long readVarintByByte() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = data[offset++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
