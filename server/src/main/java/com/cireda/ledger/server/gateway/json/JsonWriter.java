package com.cireda.ledger.server.gateway.json;

import com.ethlo.time.ITU;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a JSON object in the API's value formats. */
public final class JsonWriter {
  private static final double MAX_EXACT_INTEGER = 1L << 53;

  /** Writes some fields of the current object. */
  public interface Fields {
    void writeTo(JsonWriter json) throws IOException;
  }

  /** Writes the fields of the object that represents {@code value}. */
  public interface Encoder<T> {
    void encode(JsonWriter json, T value) throws IOException;
  }

  private final JsonGenerator generator;
  private final OutputBuffer output;

  /** If present, has the first {@code escapedThrough} bytes of the output as string content. */
  private final @Nullable OutputBuffer escapedOutput;

  private int escapedThrough;
  private final byte[] timeBuffer = new byte[ITU.MAX_FORMAT_LENGTH];

  // The verdicts of a sync share one time.
  private long bufferedMicros;
  private int bufferedFractionDigits = -1;
  private int bufferedLength;

  private JsonWriter(
      JsonGenerator generator, OutputBuffer output, @Nullable OutputBuffer escapedOutput) {
    this.escapedOutput = escapedOutput;
    this.generator = generator;
    this.output = output;
  }

  public static void writeDocument(OutputBuffer output, Fields fields) throws IOException {
    writeDocument(output, null, fields);
  }

  private static void writeDocument(
      OutputBuffer output, @Nullable OutputBuffer escapedOutput, Fields fields) throws IOException {
    try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
      generator.setCharacterEscapes(UnassignedCharacterEscapes.INSTANCE);
      var json = new JsonWriter(generator, output, escapedOutput);
      generator.writeStartObject();
      fields.writeTo(json);
      generator.writeEndObject();
      json.flushOutputs();
    }
  }

  private void flushOutputs() throws IOException {
    generator.flush();
    if (escapedOutput != null) {
      escapedOutput.writeEscaped(output.getArray(), escapedThrough, output.size() - escapedThrough);
    }
  }

  /** Appends rendered fields to the current object, which must already have a field. */
  public void putFragment(JsonFragment fragment) throws IOException {
    flushOutputs();
    fragment.writeTo(output, escapedOutput);
    escapedThrough = output.size();
  }

  public void put(String name, @Nullable String value) throws IOException {
    generator.writeStringField(name, value);
  }

  public void put(String name, long value) throws IOException {
    generator.writeNumberField(name, value);
  }

  public void put(String name, boolean value) throws IOException {
    generator.writeBooleanField(name, value);
  }

  public void put(String name, Enum<?> value) throws IOException {
    put(name, EnumNames.format(value));
  }

  /** Writes a whole number without a fraction, as the client most likely sent it. */
  public void putNumber(String name, double value) throws IOException {
    if (value == Math.rint(value) && Math.abs(value) < MAX_EXACT_INTEGER) {
      put(name, (long) value);
    } else {
      generator.writeNumberField(name, value);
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
    generator.writeNullField(name);
  }

  /** Writes an object of {@code fields} as a string, and leaves its text in {@code document}. */
  public void putDocumentText(String name, OutputBuffer document, Fields fields)
      throws IOException {
    generator.writeFieldName(name);
    generator.writeRawValue("\"");
    generator.flush();
    document.reset();
    writeDocument(document, output, fields);
    output.write('"');
  }

  /** Writes any value by Jackson's data binding. */
  public void putValue(String name, Object value) throws IOException {
    generator.writeObjectField(name, value);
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
    generator.writeObjectFieldStart(name);
    fields.writeTo(this);
    generator.writeEndObject();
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
    generator.writeArrayFieldStart(name);
    for (T value : values) {
      generator.writeStartObject();
      encoder.encode(this, value);
      generator.writeEndObject();
    }
    generator.writeEndArray();
  }

  public void putStrings(String name, Iterable<String> values) throws IOException {
    generator.writeArrayFieldStart(name);
    for (String value : values) {
      generator.writeString(value);
    }
    generator.writeEndArray();
  }

  public void putEnums(String name, Iterable<? extends Enum<?>> values) throws IOException {
    generator.writeArrayFieldStart(name);
    for (Enum<?> value : values) {
      generator.writeString(EnumNames.format(value));
    }
    generator.writeEndArray();
  }

  private void putTime(String name, long micros, int fractionDigits) throws IOException {
    if (micros != bufferedMicros || fractionDigits != bufferedFractionDigits) {
      bufferedLength = ITU.formatUtc(Times.toDateTime(micros), fractionDigits, timeBuffer, 0);
      bufferedMicros = micros;
      bufferedFractionDigits = fractionDigits;
    }
    generator.writeFieldName(name);
    generator.writeRawUTF8String(timeBuffer, 0, bufferedLength);
  }
}
