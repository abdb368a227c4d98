package com.cireda.ledger.server.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/**
 * A streaming reader for the large bodies: observations and actions. Each {@code get} method reads
 * the current value and throws {@link InvalidValueException} if it has another type.
 */
public final class JsonReader {
  /** Reads the value at which a reader is positioned. */
  public interface Decoder<T> {
    T decode(JsonReader reader) throws IOException;
  }

  /** Consumes one element of an array. */
  public interface ElementConsumer {
    void accept() throws IOException;
  }

  private final JsonParser parser;

  private JsonReader(JsonParser parser) {
    this.parser = parser;
  }

  /** Decodes a whole body, or throws a 400 problem that names the offending field. */
  public static <T> T decode(byte[] body, Decoder<T> decoder) {
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      try {
        parser.nextToken();
        T value = decoder.decode(new JsonReader(parser));
        if (parser.nextToken() != null) {
          throw new InvalidValueException("must be a single JSON value");
        }
        return value;
      } catch (InvalidValueException e) {
        throw Json.toProblem(formatPath(parser.getParsingContext()), e.getRequirement());
      }
    } catch (IOException e) {
      throw Json.toProblem(e);
    }
  }

  public void beginObject() {
    checkRequirement(parser.hasToken(JsonToken.START_OBJECT), "must be an object");
  }

  /** Moves to the next field's value, skipping nulls; returns null at the end of the object. */
  public @Nullable String nextField() throws IOException {
    String name = parser.nextFieldName();
    while (name != null && parser.nextToken() == JsonToken.VALUE_NULL) {
      name = parser.nextFieldName();
    }
    return name;
  }

  /** Calls {@code consumer} at each element; more than {@code maxCount} is a 413 problem. */
  public void readArray(int maxCount, ElementConsumer consumer) throws IOException {
    checkRequirement(parser.hasToken(JsonToken.START_ARRAY), "must be an array");
    JsonStreamContext owner = parser.getParsingContext().getParent();
    for (int count = 1; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      if (count > maxCount) {
        throw Json.toTooLargeProblem(formatPath(owner), maxCount);
      }
      consumer.accept();
    }
  }

  /** After the end of an object, throws a 400 problem unless its field {@code name} was present. */
  public void requireField(boolean isPresent, String name) {
    if (!isPresent) {
      failField(name, "is required");
    }
  }

  /** After the end of an object, throws a 400 problem about its field {@code name}. */
  public void failField(String name, String requirement) {
    throw Json.toProblem(Json.joinPath(formatPath(parser.getParsingContext()), name), requirement);
  }

  public boolean isString() {
    return parser.hasToken(JsonToken.VALUE_STRING);
  }

  public String getString() throws IOException {
    checkRequirement(isString(), "must be a string");
    return parser.getText();
  }

  public long getLong(long min, long max) throws IOException {
    boolean isLong =
        parser.hasToken(JsonToken.VALUE_NUMBER_INT)
            && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    if (!isLong || parser.getLongValue() < min || parser.getLongValue() > max) {
      throw new InvalidValueException(Json.describeRange(min, max));
    }
    return parser.getLongValue();
  }

  public double getDouble() throws IOException {
    checkRequirement(
        parser.currentToken().isNumeric() && Double.isFinite(parser.getDoubleValue()),
        "must be a finite number");
    return parser.getDoubleValue();
  }

  public boolean getBoolean() throws IOException {
    checkRequirement(parser.currentToken().isBoolean(), "must be true or false");
    return parser.getBooleanValue();
  }

  /** Consumes the current value and returns it as JSON text. */
  public String readRawValue() throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      generator.copyCurrentStructure(parser);
    }
    return text.toString();
  }

  public void skipValue() throws IOException {
    parser.skipChildren();
  }

  private static void checkRequirement(boolean condition, String requirement) {
    if (!condition) {
      throw new InvalidValueException(requirement);
    }
  }

  private static String formatPath(JsonStreamContext context) {
    if (context.inRoot()) {
      return "";
    }
    String parent = formatPath(context.getParent());
    if (context.inArray()) {
      return context.getEntryCount() == 0 ? parent : parent + "[" + context.getCurrentIndex() + "]";
    }
    return context.hasCurrentName() ? Json.joinPath(parent, context.getCurrentName()) : parent;
  }
}
