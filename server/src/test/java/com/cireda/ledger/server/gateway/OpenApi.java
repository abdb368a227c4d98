package com.cireda.ledger.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.yaml.snakeyaml.Yaml;

/** The packaged OpenAPI file, as a checker of real exchanges. */
final class OpenApi {
  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  final List<Operation> operations = new ArrayList<>();
  final Set<Operation> succeededOperations = ConcurrentHashMap.newKeySet();
  private final ObjectNode document;
  private final Map<JsonNode, Schema> compiledSchemas = new ConcurrentHashMap<>();

  record Operation(String method, String path, JsonNode definition) {
    /** Returns the accepted roles; none for a public operation. */
    Set<String> getRoles() {
      return definition
          .at("/security/0/token")
          .valueStream()
          .map(JsonNode::asText)
          .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public String toString() {
      return method + " " + path;
    }
  }

  OpenApi() throws IOException {
    try (InputStream input = OpenApi.class.getResourceAsStream("/openapi.yaml")) {
      document = new ObjectMapper().valueToTree(new Yaml().load(input));
    }
    forbidUndocumentedFields(document);
    for (var path : document.get("paths").properties()) {
      for (var entry : path.getValue().properties()) {
        if (!entry.getKey().equals("parameters")) {
          operations.add(
              new Operation(
                  entry.getKey().toUpperCase(Locale.ROOT), path.getKey(), entry.getValue()));
        }
      }
    }
  }

  /** Checks the reply and, if it is a success, also the request. */
  void checkExchange(
      String method, String uri, String body, int status, String contentType, JsonNode reply) {
    String[] pathAndQuery = uri.split("\\?", 2);
    Operation operation =
        operations.stream()
            .filter(candidate -> candidate.method().equals(method))
            .filter(candidate ->
                pathAndQuery[0].matches(candidate.path().replaceAll("\\{\\w+}", "[^/]+")))
            .findAny()
            .orElse(null);
    if (operation == null) {
      return;
    }
    JsonNode response =
        resolveReference(
            operation.definition().at("/responses/" + (status < 400 ? status : "default")));
    JsonNode schema = response.path("content").path(contentType).path("schema");
    assertThat(schema.isObject()).as("%s documents %s %s", operation, status, contentType).isTrue();
    if (!reply.isMissingNode()) {
      validateValue(schema, reply);
    }
    if (status < 400) {
      succeededOperations.add(operation);
      checkRequest(operation, pathAndQuery.length == 2 ? pathAndQuery[1] : "", body);
    }
  }

  void validateValue(String schemaName, JsonNode value) {
    ObjectNode reference = document.objectNode().put("$ref", "#/components/schemas/" + schemaName);
    forbidUndocumentedFields(reference);
    validateValue(reference, value);
  }

  List<String> listQueryNames(Operation operation) {
    return operation
        .definition()
        .path("parameters")
        .valueStream()
        .map(this::resolveReference)
        .filter(parameter -> parameter.get("in").asText().equals("query"))
        .map(parameter -> parameter.get("name").asText())
        .toList();
  }

  private void checkRequest(Operation operation, String query, String body) {
    assertThat(Pattern.compile("(\\w+)=").matcher(query).results().map(match -> match.group(1)))
        .isSubsetOf(listQueryNames(operation));
    JsonNode schema = operation.definition().at("/requestBody/content/application~1json/schema");
    if (schema.isObject()) {
      validateValue(schema, TestNode.parseJson(body));
    }
  }

  private void validateValue(JsonNode schema, JsonNode value) {
    Schema compiled =
        compiledSchemas.computeIfAbsent(
            schema,
            _ ->
                REGISTRY.getSchema(
                    schema.<ObjectNode>deepCopy().set("components", document.get("components"))));
    assertThat(compiled.validate(value)).as("%s against %s", value, schema).isEmpty();
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }

  /** The file lets later releases add fields, but this release must document all of its own. */
  private static void forbidUndocumentedFields(JsonNode node) {
    if (node.path("$ref").asText().startsWith("#/components/schemas/")) {
      ((ObjectNode) node).put("unevaluatedProperties", false);
    }
    for (JsonNode child : node) {
      if (!child.equals(node.get("allOf"))) {
        forbidUndocumentedFields(child);
      }
    }
  }
}
