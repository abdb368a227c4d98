package com.cireda.ledger.server.gateway.json;

import com.ethlo.time.ITU;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes the fields of a JSON object in the API's value formats. Jackson writes only the values
 * that need escapes or formatting: a generator had to be flushed before each cached fragment.
 */
public final class JsonWriter {
  private static final double MAX_EXACT_INTEGER = 1L << 53;

  private static final int MAX_CACHED_NAME_LENGTH = 32;

  /**
   * By hash, the first field name with it. Threads may race, because the elements are immutable.
   */
  private static final @Nullable EncodedName[] ENCODED_NAMES = new EncodedName[4096];

  /** {@code bytes} include the quotes and the colon. */
  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedName(String name, byte[] bytes) {}

  /** Writes some fields of the current object. */
  public interface Fields {
    void writeTo(JsonWriter json) throws IOException;
  }

  /** Writes the fields of the object that represents {@code value}. */
  public interface Encoder<T> {
    void encode(JsonWriter json, T value) throws IOException;
  }

  private final OutputBuffer output;

  /** If present, has the first {@code escapedThrough} bytes of the output as string content. */
  private final @Nullable OutputBuffer escapedOutput;

  private int escapedThrough;
  private boolean needsComma;
  private final byte[] timeBuffer = new byte[ITU.MAX_FORMAT_LENGTH];

  // The verdicts of a sync share one time.
  private long bufferedMicros;
  private int bufferedFractionDigits = -1;
  private int bufferedLength;

  private JsonWriter(OutputBuffer output, @Nullable OutputBuffer escapedOutput) {
    this.escapedOutput = escapedOutput;
    this.output = output;
  }

  public static void writeDocument(OutputBuffer output, Fields fields) throws IOException {
    writeDocument(output, null, fields);
  }

  private static void writeDocument(
      OutputBuffer output, @Nullable OutputBuffer escapedOutput, Fields fields) throws IOException {
    var json = new JsonWriter(output, escapedOutput);
    json.openContainer('{');
    fields.writeTo(json);
    json.closeContainer('}');
    json.escapePendingBytes();
  }

  private void escapePendingBytes() {
    if (escapedOutput != null) {
      escapedOutput.writeEscaped(output.getArray(), escapedThrough, output.size() - escapedThrough);
    }
  }

  /**
   * Lets the reply's encoder compress the text so far, so that a large one needs no large array.
   */
  public void offerOutput() {
    output.offerBytes();
  }

  /** Appends rendered fields to the current object, which must already have a field. */
  public void putFragment(JsonFragment fragment) throws IOException {
    escapePendingBytes();
    fragment.writeTo(output, escapedOutput);
    escapedThrough = output.size();
  }

  public void put(String name, @Nullable String value) throws IOException {
    if (value == null) {
      putNull(name);
    } else {
      writeName(name);
      writeString(value);
    }
  }

  public void put(String name, long value) throws IOException {
    writeName(name);
    output.appendNumber(value);
  }

  public void put(String name, boolean value) throws IOException {
    writeName(name);
    output.appendAscii(Boolean.toString(value));
  }

  public void put(String name, Enum<?> value) throws IOException {
    put(name, EnumNames.format(value));
  }

  /** Writes a whole number without a fraction, as the client most likely sent it. */
  public void putNumber(String name, double value) throws IOException {
    if (value == Math.rint(value) && Math.abs(value) < MAX_EXACT_INTEGER) {
      put(name, (long) value);
    } else {
      putValue(name, value);
    }
  }

  public void putIfNotEmpty(String name, String value) throws IOException {
    if (!value.isEmpty()) {
      put(name, value);
    }
  }

  public void putOrNull(String name, String value) throws IOException {
    put(name, value.isEmpty() ? null : value);
  }

  public void putNull(String name) throws IOException {
    writeName(name);
    output.appendAscii("null");
  }

  /** Writes an object of {@code fields} as a string, and leaves its text in {@code document}. */
  public void putDocumentText(String name, OutputBuffer document, Fields fields)
      throws IOException {
    writeName(name);
    output.appendAscii('"');
    document.reset();
    writeDocument(document, output, fields);
    output.appendAscii('"');
  }

  /** Writes any value by Jackson's data binding. */
  public void putValue(String name, Object value) throws IOException {
    writeName(name);
    writeWithJackson(value);
  }

  public void putSystemTime(String name, long micros) throws IOException {
    putTime(name, micros, 6);
  }

  public void putSystemTimeOrNull(String name, OptionalLong micros) throws IOException {
    if (micros.isPresent()) {
      putSystemTime(name, micros.getAsLong());
    } else {
      putNull(name);
    }
  }

  /** Writes a time with as many groups of three fractional digits as it needs. */
  public void putTime(String name, long micros) throws IOException {
    long time = Times.clampTime(micros);
    putTime(name, time, time % 1_000_000 == 0 ? 0 : time % 1000 == 0 ? 3 : 6);
  }

  public void putTimeOrNull(String name, boolean isPresent, long micros) throws IOException {
    if (isPresent) {
      putTime(name, micros);
    } else {
      putNull(name);
    }
  }

  public void putObject(String name, Fields fields) throws IOException {
    writeName(name);
    openContainer('{');
    fields.writeTo(this);
    closeContainer('}');
  }

  public <T> void putObjectOrNull(String name, @Nullable T value, Encoder<T> encoder)
      throws IOException {
    if (value == null) {
      putNull(name);
    } else {
      putObject(name, json -> encoder.encode(json, value));
    }
  }

  public <T> void putObjects(String name, Iterable<T> values, Encoder<T> encoder)
      throws IOException {
    writeName(name);
    openContainer('[');
    for (T value : values) {
      writeComma();
      openContainer('{');
      encoder.encode(this, value);
      closeContainer('}');
    }
    closeContainer(']');
  }

  public void putStrings(String name, Iterable<String> values) throws IOException {
    writeName(name);
    openContainer('[');
    for (String value : values) {
      writeComma();
      writeString(value);
    }
    closeContainer(']');
  }

  public void putEnums(String name, Iterable<? extends Enum<?>> values) throws IOException {
    writeName(name);
    openContainer('[');
    for (Enum<?> value : values) {
      writeComma();
      writeString(EnumNames.format(value));
    }
    closeContainer(']');
  }

  private void putTime(String name, long micros, int fractionDigits) throws IOException {
    if (micros != bufferedMicros || fractionDigits != bufferedFractionDigits) {
      bufferedLength = ITU.formatUtc(Times.toDateTime(micros), fractionDigits, timeBuffer, 0);
      bufferedMicros = micros;
      bufferedFractionDigits = fractionDigits;
    }
    writeName(name);
    output.appendAscii('"');
    output.appendBytes(timeBuffer, 0, bufferedLength);
    output.appendAscii('"');
  }

  private void openContainer(char bracket) {
    output.appendAscii(bracket);
    needsComma = false;
  }

  private void closeContainer(char bracket) {
    output.appendAscii(bracket);
    needsComma = true;
  }

  /** Writes nothing before the first member of a container. */
  private void writeComma() {
    if (needsComma) {
      output.appendAscii(',');
    }
    needsComma = true;
  }

  private void writeName(String name) throws IOException {
    writeComma();
    int slot = name.hashCode() & (ENCODED_NAMES.length - 1);
    EncodedName cached = ENCODED_NAMES[slot];
    if (cached != null && cached.name().equals(name)) {
      output.appendBytes(cached.bytes(), 0, cached.bytes().length);
      return;
    }
    int start = output.size();
    writeString(name);
    output.appendAscii(':');
    if (cached == null && name.length() <= MAX_CACHED_NAME_LENGTH) {
      ENCODED_NAMES[slot] =
          new EncodedName(name, Arrays.copyOfRange(output.getArray(), start, output.size()));
    }
  }

  private void writeString(String value) throws IOException {
    if (!output.tryAppendQuoted(value)) {
      writeWithJackson(value);
    }
  }

  private void writeWithJackson(Object value) throws IOException {
    try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
      generator.setCharacterEscapes(UnassignedCharacterEscapes.INSTANCE);
      generator.writeObject(value);
    }
  }
}
