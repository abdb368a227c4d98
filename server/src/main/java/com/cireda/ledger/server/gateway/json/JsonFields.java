package com.cireda.ledger.server.gateway.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A JSON object of a request, with accessors that throw 400 problems naming the field. A null
 * counts as absent. A field that the decoder did not read is refused, because a misspelled optional
 * field would otherwise be dropped silently.
 */
public final class JsonFields {
  private final JsonNode node;
  private final String path;
  private final Set<String> knownNames = new HashSet<>();

  private JsonFields(JsonNode node, String path) {
    this.node = node;
    this.path = path;
  }

  /** Decodes a whole body, which must be an object. */
  public static <T> T decode(byte[] body, Function<JsonFields, T> decoder) {
    try {
      return decodeObject(Json.MAPPER.readTree(body), "", decoder);
    } catch (IOException e) {
      throw Json.toProblem(e);
    }
  }

  /** Accepts any other field, for formats that are defined elsewhere and may be extended. */
  public JsonFields ignoreUnknownFields() {
    node.fieldNames().forEachRemaining(knownNames::add);
    return this;
  }

  public boolean hasField(String name) {
    return node.hasNonNull(name);
  }

  /** Throws a 400 problem if the field is present. */
  public void refuseField(String name, String requirement) {
    if (hasField(name)) {
      throw Json.toProblem(Json.joinPath(path, name), requirement);
    }
  }

  public String getIdentifier(String name) {
    return get(name, Texts::checkIdentifier);
  }

  /** Returns a required string field, converted by {@code parser}. */
  public <T> T get(String name, Function<String, T> parser) {
    return requireField(name, find(name, parser));
  }

  /** Returns an optional string field, converted by {@code parser}. */
  public <T> Optional<T> find(String name, Function<String, T> parser) {
    Optional<JsonNode> value = findNode(name, JsonNode::isTextual, "must be a string");
    try {
      return value.map(JsonNode::textValue).map(parser);
    } catch (InvalidValueException e) {
      throw Json.toProblem(Json.joinPath(path, name), e.getRequirement());
    }
  }

  public long getLong(String name, long min, long max) {
    return requireField(name, findLong(name, min, max));
  }

  public Optional<Long> findLong(String name, long min, long max) {
    return findNode(
            name,
            value ->
                value.isIntegralNumber()
                    && value.canConvertToLong()
                    && value.longValue() >= min
                    && value.longValue() <= max,
            Json.describeRange(min, max))
        .map(JsonNode::longValue);
  }

  /** Returns a boolean field, which is false when absent. */
  public boolean getFlag(String name) {
    return findNode(name, JsonNode::isBoolean, "must be true or false")
        .map(JsonNode::booleanValue)
        .orElse(false);
  }

  public <T> T getObject(String name, Function<JsonFields, T> decoder) {
    return requireField(name, findObject(name, decoder));
  }

  public <T> Optional<T> findObject(String name, Function<JsonFields, T> decoder) {
    return findNode(name, JsonNode::isObject, "must be an object")
        .map(value -> decodeObject(value, Json.joinPath(path, name), decoder));
  }

  public <T> List<T> getObjects(String name, int maxCount, Function<JsonFields, T> decoder) {
    return requireField(name, findObjects(name, maxCount, decoder));
  }

  /** Returns an optional array of objects; more than {@code maxCount} is a 413 problem. */
  public <T> Optional<List<T>> findObjects(
      String name, int maxCount, Function<JsonFields, T> decoder) {
    return findArray(
        name, maxCount, (element, elementPath) -> decodeObject(element, elementPath, decoder));
  }

  /** As {@link #findObjects}, for an array of strings. */
  public Optional<List<String>> findStrings(String name, int maxCount) {
    return findArray(
        name,
        maxCount,
        (element, elementPath) -> {
          if (!element.isTextual()) {
            throw Json.toProblem(elementPath, "must be a string");
          }
          return element.textValue();
        });
  }

  private <T> Optional<List<T>> findArray(
      String name, int maxCount, BiFunction<JsonNode, String, T> decoder) {
    String arrayPath = Json.joinPath(path, name);
    return findNode(name, JsonNode::isArray, "must be an array")
        .map(array -> {
          if (array.size() > maxCount) {
            throw Json.toTooLargeProblem(arrayPath, maxCount);
          }
          List<T> values = new ArrayList<>(array.size());
          for (JsonNode element : array) {
            values.add(decoder.apply(element, arrayPath + "[" + values.size() + "]"));
          }
          return values;
        });
  }

  private static <T> T decodeObject(JsonNode node, String path, Function<JsonFields, T> decoder) {
    if (!node.isObject()) {
      throw Json.toProblem(path, "must be an object");
    }
    JsonFields fields = new JsonFields(node, path);
    T value = decoder.apply(fields);
    node.fieldNames()
        .forEachRemaining(name -> {
          if (!fields.knownNames.contains(name)) {
            throw Json.toProblem(Json.joinPath(path, name), Json.UNKNOWN_FIELD);
          }
        });
    return value;
  }

  private Optional<JsonNode> findNode(
      String name, Predicate<JsonNode> isValid, String requirement) {
    knownNames.add(name);
    if (!node.hasNonNull(name)) {
      return Optional.empty();
    }
    if (!isValid.test(node.get(name))) {
      throw Json.toProblem(Json.joinPath(path, name), requirement);
    }
    return Optional.of(node.get(name));
  }

  private <T> T requireField(String name, Optional<T> value) {
    return value.orElseThrow(() -> Json.toProblem(Json.joinPath(path, name), "is required"));
  }
}
