package com.cireda.ledger.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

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

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ByteSpan span
        && (this == span || Arrays.equals(data, start, end, span.data, span.start, span.end));
  }

  @Override
  public int hashCode() {
    var checksum = new CRC32C();
    checksum.update(data, start, end - start);
    return (int) checksum.getValue();
  }

  public String decodeText() {
    return new String(data, start, end - start, UTF_8);
  }

  public <T> T parseMessage(Parser<T> parser) {
    return Messages.parse(parser, toByteString());
  }

  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(data, start, end - start);
  }
}
