package com.cireda.ledger.simulator.checker.wire;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link BinaryWriter} wrote. */
public final class BinaryReader {
  private final CodedInputStream input;
  private final List<String> strings = new ArrayList<>();

  public BinaryReader(byte[] bytes) {
    input = CodedInputStream.newInstance(bytes);
  }

  public long readLong() {
    try {
      return input.readSInt64();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int readInt() {
    return Math.toIntExact(readLong());
  }

  public boolean readBoolean() {
    return readLong() == 1;
  }

  public <T> @Nullable T readNullable(Function<BinaryReader, T> valueReader) {
    return readBoolean() ? valueReader.apply(this) : null;
  }

  public byte[] readBytes() {
    try {
      return input.readByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String readString() {
    return Objects.requireNonNull(readNullableString());
  }

  public @Nullable String readNullableString() {
    int code = readInt();
    if (code == BinaryWriter.NEW_STRING) {
      strings.add(new String(readBytes(), StandardCharsets.UTF_8));
      return strings.getLast();
    }
    return code == BinaryWriter.NULL_STRING
        ? null
        : strings.get(code - BinaryWriter.FIRST_STRING_INDEX);
  }

  public <T> List<T> readList(Function<BinaryReader, T> itemReader) {
    int itemCount = readInt();
    List<T> items = new ArrayList<>(itemCount);
    while (items.size() < itemCount) {
      items.add(itemReader.apply(this));
    }
    return items;
  }
}
