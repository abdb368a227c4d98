package com.cireda.ledger.server.gateway.json;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A growable buffer whose content can be signed or compressed without a copy. */
public final class OutputBuffer extends ByteArrayOutputStream {
  private static final int MAX_NUMBER_BYTES = 20;
  private static final VarHandle TWO_BYTES =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  /** By byte: the length of its escaped form in the high half, and that form in the low half. */
  private static final int[] ESCAPES =
      IntStream.range(0, 256)
          .map(b -> b == '"' || b == '\\' ? (2 << 16) | (b << 8) | '\\' : (1 << 16) | b)
          .toArray();

  /** By byte: 0 for printable ASCII that needs no escape, otherwise 1. */
  private static final int[] NEEDS_ESCAPE =
      IntStream.range(0, 256)
          .map(b -> b < ' ' || b > '~' || b == '"' || b == '\\' ? 1 : 0)
          .toArray();

  private @Nullable Runnable drain;

  public OutputBuffer(int initialCapacity) {
    super(initialCapacity);
  }

  /** Sets what may consume and reset this buffer whenever its writer offers the bytes so far. */
  public void setDrain(@Nullable Runnable drain) {
    this.drain = drain;
  }

  void offerBytes() {
    if (drain != null) {
      drain.run();
    }
  }

  /** Returns the backing array, whose first {@link #size()} bytes are valid. */
  public byte[] getArray() {
    return buf;
  }

  /**
   * Appends compact JSON as the content of a JSON string. It has no raw control character, so only
   * quotes and backslashes need escapes. They are a tenth of the bytes and unpredictable, hence a
   * loop without branches instead of Jackson's (journal/sync-path.md).
   */
  void writeEscaped(byte[] source, int offset, int length) {
    reserveBytes(2 * length);
    byte[] target = buf;
    int end = count;
    for (int i = 0; i < length; i++) {
      int escaped = ESCAPES[source[offset + i] & 0xff];
      TWO_BYTES.set(target, end, (short) escaped);
      end += escaped >>> 16;
    }
    count = end;
  }

  /** Like {@link #write(byte[], int, int)}, without its lock. */
  public void appendBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, buf, count, length);
    count += length;
  }

  void appendAscii(char value) {
    reserveBytes(1);
    buf[count++] = (byte) value;
  }

  void appendAscii(String text) {
    reserveBytes(text.length());
    for (int index = 0; index < text.length(); index++) {
      buf[count++] = (byte) text.charAt(index);
    }
  }

  void appendNumber(long value) {
    reserveBytes(MAX_NUMBER_BYTES);
    count = NumberOutput.outputLong(value, buf, count);
  }

  /**
   * Appends {@code text} in quotes if it is ASCII that needs no escape; otherwise returns false.
   */
  boolean tryAppendQuoted(String text) {
    int length = text.length();
    reserveBytes(length + 2);
    byte[] target = buf;
    int start = count + 1;
    int unsafeBits = 0;
    for (int index = 0; index < length; index++) {
      char next = text.charAt(index);
      unsafeBits |= NEEDS_ESCAPE[next & 0xff] | next >>> 8;
      target[start + index] = (byte) next;
    }
    if (unsafeBits != 0) {
      return false;
    }
    target[start - 1] = '"';
    target[start + length] = '"';
    count += length + 2;
    return true;
  }

  private void reserveBytes(int length) {
    if (buf.length - count < length) {
      buf = Arrays.copyOf(buf, Math.max(2 * buf.length, count + length));
    }
  }
}
