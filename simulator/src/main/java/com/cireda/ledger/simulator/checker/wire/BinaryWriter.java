package com.cireda.ledger.simulator.checker.wire;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes numbers as varints and each distinct string once, for {@link BinaryReader}. */
public final class BinaryWriter {
  static final int NULL_STRING = 0;
  static final int NEW_STRING = 1;
  static final int FIRST_STRING_INDEX = 2;

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final CodedOutputStream output = CodedOutputStream.newInstance(buffer, 512);
  private final Map<String, Integer> stringIndexes = new HashMap<>();

  public BinaryWriter writeNumber(long value) {
    try {
      output.writeSInt64NoTag(value);
      return this;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public BinaryWriter writeBoolean(boolean value) {
    return writeNumber(value ? 1 : 0);
  }

  public <T> BinaryWriter writeNullable(
      @Nullable T value, BiConsumer<T, BinaryWriter> valueWriter) {
    writeBoolean(value != null);
    if (value != null) {
      valueWriter.accept(value, this);
    }
    return this;
  }

  public BinaryWriter writeBytes(byte[] value) {
    try {
      output.writeByteArrayNoTag(value);
      return this;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public BinaryWriter writeString(@Nullable String value) {
    if (value == null) {
      return writeNumber(NULL_STRING);
    }
    Integer index = stringIndexes.get(value);
    if (index != null) {
      return writeNumber(FIRST_STRING_INDEX + (long) index);
    }
    stringIndexes.put(value, stringIndexes.size());
    return writeNumber(NEW_STRING).writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public <T> BinaryWriter writeList(List<T> items, BiConsumer<T, BinaryWriter> itemWriter) {
    writeNumber(items.size());
    items.forEach(item -> itemWriter.accept(item, this));
    return this;
  }

  public byte[] toByteArray() {
    try {
      output.flush();
      return buffer.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
