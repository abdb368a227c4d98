package com.cireda.ledger.simulator.scenario;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads scenario files. A file states only what differs from the one that it {@code extends}. */
public final class Scenarios {
  public static final List<String> BUNDLED_NAMES =
      List.of(
          "smoke",
          "demo",
          "storm",
          "evening",
          "capacity",
          "storm-varied",
          "capacity-varied",
          "profile",
          "visit-storm",
          "visit-capacity",
          "visit-single",
          "visit-long-charts",
          "visit-reconciliation",
          "visit-profile",
          "visit-smoke",
          "visit-chaos",
          "visit-days",
          "burst",
          "large-chart",
          "backfill",
          "morning",
          "failover",
          "degraded",
          "restart",
          "sites",
          "sites-small",
          "chaos",
          "visits",
          "overload",
          "split",
          "silent-pharmacy",
          "field",
          "online",
          "national",
          "enterprise",
          "decade");

  private static final String DEFAULTS = "defaults";
  private static final List<String> SCALED_FIELDS =
      List.of(
          "/population/memberCount",
          "/population/visitedMemberCount",
          "/population/factCount",
          "/population/largeChartCount",
          "/devices/count",
          "/devices/warmupCount",
          "/aging/deviceCount",
          "/aging/memberCount",
          "/aging/censusCount",
          "/syncs/warmupCount",
          "/feeds/backfill/rowCount");
  private static final ObjectMapper YAML =
      YAMLMapper.builder()
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private Scenarios() {}

  /**
   * Loads a bundled scenario or a file.
   *
   * @param overrides YAML values by dotted field path; {@code null} removes a feed or an event
   */
  public static Scenario loadScenario(String nameOrFile, Map<String, String> overrides)
      throws IOException {
    ObjectNode tree = readTree(nameOrFile, new HashSet<>());
    tree.put("name", Path.of(nameOrFile).getFileName().toString().replaceFirst("\\.\\w+$", ""));
    for (Map.Entry<String, String> override : overrides.entrySet()) {
      JsonNode patch = YAML.readTree(override.getValue());
      for (String field : List.of(override.getKey().split("\\.", -1)).reversed()) {
        patch = YAML.createObjectNode().set(field, patch);
      }
      mergePatch(tree, patch);
    }
    applyScale(tree);
    try {
      return YAML.treeToValue(tree, Scenario.class);
    } catch (JsonMappingException e) {
      String path =
          e.getPath().stream()
              .map(step -> Objects.toString(step.getFieldName(), "" + step.getIndex()))
              .collect(Collectors.joining("."));
      String cause =
          e.getCause() instanceof IllegalArgumentException invalid
              ? invalid.getMessage()
              : e.getOriginalMessage();
      throw new IllegalArgumentException(
          "scenario %s, %s: %s".formatted(nameOrFile, path, cause), e);
    }
  }

  /** Replaces the field {@code scale} by its effect on the sizes. */
  private static void applyScale(ObjectNode tree) {
    double scale = tree.path("scale").asDouble();
    tree.remove("scale");
    Checks.requirePositive("scale", scale);
    for (String field : SCALED_FIELDS) {
      JsonPointer pointer = JsonPointer.compile(field);
      if (tree.at(pointer).isIntegralNumber()) {
        tree.withObject(pointer.head())
            .put(
                pointer.last().getMatchingProperty(),
                Math.round(tree.at(pointer).asDouble() * scale));
      }
    }
  }

  private static ObjectNode readTree(String nameOrFile, Set<String> visited) throws IOException {
    if (!visited.add(nameOrFile)) {
      throw new IllegalArgumentException("scenario %s extends itself".formatted(nameOrFile));
    }
    ObjectNode tree;
    try (InputStream input = openScenario(nameOrFile)) {
      if (!(YAML.readTree(input) instanceof ObjectNode object)) {
        throw new IllegalArgumentException(
            "scenario %s is not a YAML mapping".formatted(nameOrFile));
      }
      tree = object;
    }
    if (nameOrFile.equals(DEFAULTS)) {
      return tree;
    }
    ObjectNode base = readTree(tree.path("extends").asText(DEFAULTS), visited);
    mergePatch(base, tree.without("extends"));
    return base;
  }

  private static InputStream openScenario(String nameOrFile) throws IOException {
    if (nameOrFile.equals(DEFAULTS) || BUNDLED_NAMES.contains(nameOrFile)) {
      return Scenarios.class.getResourceAsStream("/scenarios/" + nameOrFile + ".yaml");
    }
    if (!Files.isRegularFile(Path.of(nameOrFile))) {
      throw new IllegalArgumentException(
          "scenario %s is neither a file nor one of %s".formatted(nameOrFile, BUNDLED_NAMES));
    }
    return Files.newInputStream(Path.of(nameOrFile));
  }

  /** Applies an RFC 7386 merge patch. */
  private static void mergePatch(ObjectNode target, JsonNode patch) {
    patch.forEachEntry((field, value) -> {
      if (value.isNull()) {
        target.remove(field);
      } else if (value.isObject() && target.get(field) instanceof ObjectNode nested) {
        mergePatch(nested, value);
      } else {
        target.set(field, value);
      }
    });
  }
}
