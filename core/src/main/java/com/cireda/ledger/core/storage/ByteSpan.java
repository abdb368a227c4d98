package com.cireda.ledger.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** A range of an array that does not change. */
@SuppressWarnings("ArrayRecordComponent")
public record ByteSpan(byte[] data, int start, int end) {
  public static final ByteSpan EMPTY = of(new byte[0]);

  public static ByteSpan of(byte[] data) {
    return new ByteSpan(data, 0, data.length);
  }

  public static ByteSpan ofText(String text) {
    return of(text.getBytes(UTF_8));
  }

  public int getLength() {
    return end - start;
  }

  public boolean contentEquals(ByteSpan other) {
    return Arrays.equals(data, start, end, other.data, other.start, other.end);
  }

  public int hashContent() {
    int hash = 0;
    for (int index = start; index < end; index++) {
      hash = 257 * hash + data[index];
    }
    return hash;
  }

  public String decodeText() {
    return new String(data, start, end - start, UTF_8);
  }

  public <T> T parseMessage(Parser<T> parser) {
    return Messages.parse(parser, UnsafeByteOperations.unsafeWrap(data, start, end - start));
  }
}
