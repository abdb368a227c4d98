package com.cireda.ledger.core.storage;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/** Serializes a message from serialized parts, with no pass to measure it first. */
public final class WireWriter {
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
    appendVarint(CodedOutputStream.encodeZigZag64(value));
  }

  public void putBytes(int fieldNumber, ByteSpan value) {
    appendVarint(fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    appendVarint(value.getLength());
    appendBytes(value);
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

  public void endField(int valueStart) {
    int valueLength = length - valueStart;
    int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(valueLength) - 1;
    if (extraBytes > 0) {
      reserveBytes(extraBytes);
      System.arraycopy(data, valueStart, data, valueStart + extraBytes, valueLength);
    }
    length = valueStart - 1;
    appendVarint(valueLength);
    length += valueLength;
  }

  public void appendBytes(ByteSpan bytes) {
    reserveBytes(bytes.getLength());
    System.arraycopy(bytes.data(), bytes.start(), data, length, bytes.getLength());
    length += bytes.getLength();
  }

  public void appendVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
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
