package com.cireda.ledger.engine.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses stored values. A malformed one is corruption, which must stop the replica. */
public final class Messages {
  private Messages() {}

  public static <T> T parse(Parser<T> parser, ByteString value) {
    return parse(parser, value.newCodedInput());
  }

  /** The result's byte fields are views of {@code value}, which must not change. */
  public static <T> T parseAliased(Parser<T> parser, byte[] value) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(value).newCodedInput();
    input.enableAliasing(true);
    return parse(parser, input);
  }

  private static <T> T parse(Parser<T> parser, CodedInputStream input) {
    try {
      T message = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "corrupt stored value at byte " + input.getTotalBytesRead(), e);
    }
  }

  public static <T> T parse(Parser<T> parser, byte[] value) {
    return parse(parser, UnsafeByteOperations.unsafeWrap(value));
  }

  public static <T> @Nullable T parseNullable(Parser<T> parser, byte @Nullable [] value) {
    return value == null ? null : parse(parser, value);
  }

  public static <T> @Nullable T parseFirst(Parser<T> parser, List<Row> rows) {
    return parseNullable(parser, Row.getFirstValue(rows));
  }

  public static <T> List<T> parseAll(Parser<T> parser, List<Row> rows) {
    var messages = new ArrayList<T>(rows.size());
    for (Row row : rows) {
      messages.add(parse(parser, row.value()));
    }
    return messages;
  }
}
