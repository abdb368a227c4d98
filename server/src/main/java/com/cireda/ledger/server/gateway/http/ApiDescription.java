package com.cireda.ledger.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;

/** The operations of the packaged {@code openapi.yaml}. */
public final class ApiDescription {
  private static final Map<String, Operation> OPERATIONS_BY_TARGET = readOperations();

  /** {@code queryNames} are the only query parameters that the operation accepts. */
  public record Operation(String id, List<String> queryNames) {}

  private ApiDescription() {}

  /** Returns null for the routes of the web applications' files. */
  public static @Nullable Operation findOperation(Route route) {
    return OPERATIONS_BY_TARGET.get(route.method().name().toLowerCase(Locale.ROOT) + route.path());
  }

  private static Map<String, Operation> readOperations() {
    JsonNode document = readDocument();
    var operations = new HashMap<String, Operation>();
    for (var path : document.required("paths").properties()) {
      path.getValue()
          .forEachEntry((method, definition) -> {
            if (definition.has("operationId")) {
              operations.put(method + path.getKey(), parseOperation(document, definition));
            }
          });
    }
    return operations;
  }

  private static Operation parseOperation(JsonNode document, JsonNode definition) {
    return new Operation(
        definition.required("operationId").asText(),
        definition
            .path("parameters")
            .valueStream()
            .map(parameter ->
                parameter.has("$ref")
                    ? document.requiredAt(parameter.required("$ref").asText().substring(1))
                    : parameter)
            .filter(parameter -> parameter.required("in").asText().equals("query"))
            .map(parameter -> parameter.required("name").asText())
            .sorted()
            .toList());
  }

  private static JsonNode readDocument() {
    try {
      String text = Resources.toString(Resources.getResource("openapi.yaml"), UTF_8);
      return new ObjectMapper().valueToTree(new Yaml().load(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
