package com.cireda.ledger.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A read to which {@code openapi.yaml} gives the parameter asOf. */
record AsOfRoute(boolean isPost, String template, Set<String> parameters) {
  /** A write, whose asOf is a precondition. */
  private static final String RESOLUTION_TEMPLATE = "/v1/reviews/{reviewId}/resolution";

  static List<AsOfRoute> listAll(JsonNode openApi) {
    var routes = new ArrayList<AsOfRoute>();
    for (var path : openApi.required("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        Set<String> parameters =
            operation
                .getValue()
                .path("parameters")
                .valueStream()
                .map(item -> item.path("name").asText(item.path("$ref").asText()))
                .map(name -> name.substring(name.lastIndexOf('/') + 1))
                .collect(Collectors.toSet());
        if (parameters.contains("asOf") && !path.getKey().equals(RESOLUTION_TEMPLATE)) {
          routes.add(new AsOfRoute(operation.getKey().equals("post"), path.getKey(), parameters));
        }
      }
    }
    return routes;
  }

  boolean isAnsweredBy(FixtureAnswer answer) {
    return answer.status() == 200
        && (answer.body() != null) == isPost
        && answer.path().matches(template.replaceAll("\\{\\w+}", "[^/?]+") + "\\?(.*&)?asOf=.*");
  }

  /** Leaves the parameters that {@code ids} lacks in braces. */
  static String expandTemplate(String template, Map<String, String> ids) {
    String path = template;
    for (var id : ids.entrySet()) {
      String encoded = URLEncoder.encode(id.getValue(), StandardCharsets.UTF_8).replace("+", "%20");
      path = path.replace("{" + id.getKey() + "}", encoded);
    }
    return path;
  }
}
