package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.AdminClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Records every GET route to which a node's {@code openapi.yaml} gives the parameter asOf. */
record AsOfReads(FixtureClient client, JsonNode openApi) {
  /** Returns the path templates for which the node had no ids at {@code asOf}. */
  Set<String> recordAll(Instant from, Instant asOf, Predicate<String> memberFilter) {
    List<Map<String, String>> idSets = listIds(asOf, memberFilter);
    var unusedTemplates = new TreeSet<String>();
    for (var route : openApi.required("paths").properties()) {
      Set<String> parameters =
          route
              .getValue()
              .at("/get/parameters")
              .valueStream()
              .map(item -> item.path("name").asText(item.path("$ref").asText()))
              .map(name -> name.substring(name.lastIndexOf('/') + 1))
              .collect(Collectors.toSet());
      if (!parameters.contains("asOf")) {
        continue;
      }
      String query =
          "?asOf="
              + asOf
              + (parameters.contains("limit") ? "&limit=1000" : "")
              + (parameters.contains("from") ? "&from=" + from : "")
              + (route.getKey().equals("/v1/reviews") ? "&status=all" : "");
      List<String> paths =
          idSets.stream()
              .map(ids -> expandTemplate(route.getKey(), ids))
              .filter(path -> !path.contains("{"))
              .distinct()
              .toList();
      if (paths.isEmpty()) {
        unusedTemplates.add(route.getKey());
      }
      for (String path : paths) {
        client.recordRead(path + query);
        if (parameters.contains("history")) {
          client.recordRead(path + query + "&history=true");
        }
      }
    }
    List<Map<String, String>> identifiers =
        idSets.stream().filter(ids -> ids.containsKey("patientId")).toList();
    client.recordAnswer(
        "/v1/identity/lookups?asOf=" + asOf, null, Map.of("identifiers", identifiers), 200, "");
    return unusedTemplates;
  }

  /** Lists values of path parameters that belong together. */
  private List<Map<String, String>> listIds(Instant asOf, Predicate<String> memberFilter) {
    AdminClient admin = client.getAdmin();
    String query = "?asOf=" + asOf;
    var idSets = new ArrayList<Map<String, String>>();
    for (String sourceId : admin.get("/v1/sources" + query).findValuesAsText("sourceId")) {
      idSets.add(Map.of("sourceId", sourceId));
    }
    for (String id : admin.get("/v1/identity/changes" + query).findValuesAsText("changeId")) {
      idSets.add(Map.of("changeId", id));
    }
    for (JsonNode member : admin.getAllPages("/v1/members" + query, "members")) {
      String memberId = member.required("memberId").asText();
      if (!memberFilter.test(memberId)) {
        continue;
      }
      idSets.add(Map.of("memberId", memberId));
      for (JsonNode identifier : member.path("identifiers")) {
        idSets.add(
            Map.of(
                "sourceId", identifier.required("sourceId").asText(),
                "patientId", identifier.required("patientId").asText()));
      }
      String path = expandTemplate("/v1/members/{memberId}", Map.of("memberId", memberId));
      Map.of("/recommendations", "recommendationId", "/actions", "packageId")
          .forEach((resource, name) ->
              admin
                  .get(path + resource + query)
                  .findValuesAsText(name)
                  .forEach(id -> idSets.add(Map.of("memberId", memberId, name, id))));
    }
    return idSets;
  }

  private static String expandTemplate(String template, Map<String, String> ids) {
    String path = template;
    for (var id : ids.entrySet()) {
      String encoded = URLEncoder.encode(id.getValue(), StandardCharsets.UTF_8).replace("+", "%20");
      path = path.replace("{" + id.getKey() + "}", encoded);
    }
    return path;
  }
}
