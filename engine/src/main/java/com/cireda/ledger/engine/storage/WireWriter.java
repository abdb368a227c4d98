package com.cireda.ledger.engine.storage;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Serializes a message from serialized parts, with no pass to measure it first. */
public final class WireWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long PAYLOAD_BITS = 0x7f7f7f7f7f7f7f7fL;

  private static final int MAX_VARINT_BYTES = 10;

  private byte[] data;
  private int length;

  public WireWriter(int expectedBytes) {
    data = new byte[expectedBytes];
  }

  public int getLength() {
    return length;
  }

  /** Omits zero, as generated code does for a field without presence. */
  public void putVarint(int fieldNumber, long value) {
    if (value != 0) {
      appendVarint(fieldNumber << 3 | WireFormat.WIRETYPE_VARINT);
      appendVarint(value);
    }
  }

  /** Writes an {@code optional sint64}. */
  public void putSignedVarint(int fieldNumber, long value) {
    appendVarint(fieldNumber << 3 | WireFormat.WIRETYPE_VARINT);
    appendSignedVarint(value);
  }

  public void putBytes(int fieldNumber, ByteSpan value) {
    putHeader(fieldNumber, value.getLength());
    appendBytes(value);
  }

  /** Starts a field whose {@code valueBytes} follow. */
  public void putHeader(int fieldNumber, int valueBytes) {
    appendVarint(fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    appendVarint(valueBytes);
  }

  public void clear() {
    length = 0;
  }

  /** Omits empty text. */
  public void putText(int fieldNumber, String text) {
    if (!text.isEmpty()) {
      putBytes(fieldNumber, ByteSpan.ofText(text));
    }
  }

  /** Starts a length-delimited field, and returns the argument for {@link #endField}. */
  public int beginField(int fieldNumber) {
    putBytes(fieldNumber, ByteSpan.EMPTY);
    return length;
  }

  /** The same for a value without a tag. */
  public int beginDelimited() {
    appendVarint(0);
    return length;
  }

  public void endField(int valueStart) {
    int valueLength = length - valueStart;
    int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(valueLength) - 1;
    if (extraBytes > 0) {
      reserveBytes(extraBytes);
      System.arraycopy(data, valueStart, data, valueStart + extraBytes, valueLength);
    }
    length = valueStart - 1;
    appendVarintByByte(valueLength);
    length += valueLength;
  }

  public void appendBytes(ByteSpan bytes) {
    reserveBytes(bytes.getLength());
    System.arraycopy(bytes.data(), bytes.start(), data, length, bytes.getLength());
    length += bytes.getLength();
  }

  public void appendDelimited(ByteSpan bytes) {
    appendVarint(bytes.getLength());
    appendBytes(bytes);
  }

  public void appendFixed64(long value) {
    reserveBytes(Long.BYTES);
    LONGS.set(data, length, value);
    length += Long.BYTES;
  }

  public void appendSignedVarint(long value) {
    appendVarint(CodedOutputStream.encodeZigZag64(value));
  }

  public void appendVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    if (value >>> 7 == 0) {
      data[length++] = (byte) value;
    } else {
      appendLongVarint(value);
    }
  }

  private void appendLongVarint(long value) {
    if (value >>> 56 == 0) {
      long word = Long.expand(value, PAYLOAD_BITS);
      long highestBit = Long.highestOneBit(word);
      LONGS.set(data, length, word | (~PAYLOAD_BITS & (highestBit - 1)));
      length += (Long.numberOfTrailingZeros(highestBit) >>> 3) + 1;
    } else {
      appendVarintByByte(value);
    }
  }

  /** Unlike a write of a whole word, this keeps the bytes after the varint. */
  private void appendVarintByByte(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      data[length++] = (byte) (rest | 0x80);
    }
    data[length++] = (byte) rest;
  }

  public ByteSpan toSpan() {
    return new ByteSpan(data, 0, length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(data, length);
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > data.length) {
      data = Arrays.copyOf(data, 2 * (length + byteCount));
    }
  }
}
