package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.operations.AsOfRoute.expandTemplate;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Records a node's answers on its {@link AsOfRoute}s. A refused read is not recorded. */
record AsOfReads(FixtureClient client, List<AsOfRoute> routes) {
  private static final int MAX_TIMES_PER_MEMBER = 8;

  /** The queries of the routes that need one, or whose filters have logic of their own. */
  private static final Map<String, List<String>> QUERIES =
      Map.of(
          "/v1/reviews", List.of("&status=all"),
          "/v1/visits", List.of("&clinicianId={clinicianId}"),
          "/v1/members", List.of("", "&name={name}"),
          "/v1/events", List.of("", "&sourceId={eventSourceId}"),
          "/v1/recommendations", List.of("", "&delivered=false", "&disposition=open"),
          "/v1/identity/preview",
              List.of(
                  "&memberId={candidateId}&sourceId={sourceId}&patientId={patientId}",
                  "&memberId={memberId}&otherMemberId={otherMemberId}"));

  /** Takes the routes from the running node, which may be of an earlier release. */
  static AsOfReads connect(FixtureClient client, Transport transport) throws IOException {
    byte[] openApi = transport.execute(Request.get("/openapi.yaml", null)).decodeBody();
    return new AsOfReads(client, AsOfRoute.listAll(new YAMLMapper().readTree(openApi)));
  }

  void recordAll(Instant from, Instant asOf, Predicate<String> memberFilter) {
    List<JsonNode> members = listMembers(asOf, memberFilter);
    List<Map<String, String>> idSets = listGlobalIds(asOf, memberFilter);
    String previousId = null;
    for (JsonNode member : members) {
      String memberId = member.required("memberId").asText();
      idSets.addAll(listMemberIds(member, asOf));
      idSets.add(Map.of("name", member.path("name").asText()));
      if (previousId != null) {
        idSets.add(Map.of("memberId", memberId, "otherMemberId", previousId));
      }
      previousId = memberId;
    }
    recordSplitPreviews(members, asOf);
    recordRoutes(_ -> true, idSets, from, asOf);
    List<Map<String, String>> identifiers =
        members.stream()
            .flatMap(member -> member.path("identifiers").valueStream())
            .map(AsOfReads::toIds)
            .limit(1000)
            .toList();
    client.recordIfAccepted(
        "/v1/identity/lookups?asOf=" + asOf, Map.of("identifiers", identifiers));
    String bundle = client.getAdmin().get("/v1/rules?asOf=" + asOf).required("bundle").asText();
    client.recordIfAccepted("/v1/rules/preview?limit=1000&asOf=" + asOf, raiseRuleVersions(bundle));
  }

  static String raiseRuleVersions(String bundle) {
    return bundle.replaceAll("(id: \\S+\\s+version: )", "$11");
  }

  /** Reads each member as of the times at which it changed, up to {@code asOf}. */
  void recordMemberHistories(Instant from, Instant asOf, Predicate<String> memberFilter) {
    for (JsonNode member : listMembers(asOf, memberFilter)) {
      String path = formatMemberPath(member);
      var changeTimes = new TreeSet<Instant>();
      for (String resource :
          List.of("/edits?", "/versions?", "/facts?history=true&", "/packages?", "/actions?")) {
        client
            .getAdmin()
            .get(path + resource + "asOf=" + asOf)
            .findValuesAsText("systemTime")
            .forEach(time -> changeTimes.add(Instant.parse(time)));
      }
      changeTimes.descendingSet().stream()
          .limit(MAX_TIMES_PER_MEMBER)
          .forEach(time ->
              recordRoutes(
                  route -> route.template().matches(".*\\{memberId}(/recommendations|/facts)?"),
                  List.of(Map.of("memberId", member.required("memberId").asText())),
                  from,
                  time));
    }
  }

  private void recordRoutes(
      Predicate<AsOfRoute> routeFilter,
      List<Map<String, String>> idSets,
      Instant from,
      Instant asOf) {
    for (AsOfRoute route : routes.stream().filter(routeFilter).toList()) {
      if (route.isPost()) {
        continue;
      }
      String template =
          route.template()
              + "?asOf="
              + asOf
              + (route.parameters().contains("limit") ? "&limit=1000" : "")
              + (route.template().endsWith("}/changes") ? "&from=" + from : "");
      List<String> queries =
          route.parameters().contains("history")
              ? List.of("", "&history=true")
              : QUERIES.getOrDefault(route.template(), List.of(""));
      queries.stream()
          .flatMap(query -> idSets.stream().map(ids -> expandTemplate(template + query, ids)))
          .filter(path -> !path.contains("{"))
          .distinct()
          .forEach(path -> client.recordIfAccepted(path, null));
    }
  }

  /** Previews the undoing of each merge, and each member's loss of one identifier. */
  private void recordSplitPreviews(List<JsonNode> members, Instant asOf) {
    for (JsonNode member : members) {
      List<JsonNode> identifiers = member.path("identifiers").valueStream().toList();
      if (identifiers.size() > 1) {
        recordSplitPreview(
            member.required("memberId").asText(),
            List.of(identifiers.getLast()),
            "preview-target",
            asOf);
      }
    }
    for (JsonNode change :
        client.getAdmin().getAllPages("/v1/identity/changes?asOf=" + asOf, "changes")) {
      if (change.required("kind").asText().equals("merge")) {
        recordSplitPreview(
            change.required("intoMemberId").asText(),
            change.path("identifiers").valueStream().toList(),
            change.required("fromMemberId").asText(),
            asOf);
      }
    }
  }

  private void recordSplitPreview(
      String memberId, List<JsonNode> identifiers, String targetId, Instant asOf) {
    client.recordIfAccepted(
        "/v1/identity/splits/preview?asOf=" + asOf,
        Map.of(
            "changeId", "preview",
            "memberId", memberId,
            "identifiers", identifiers,
            "intoMemberId", targetId,
            "reason", "two people"));
  }

  private List<JsonNode> listMembers(Instant asOf, Predicate<String> memberFilter) {
    return client.getAdmin().getAllPages("/v1/members?asOf=" + asOf, "members").stream()
        .filter(member -> memberFilter.test(member.required("memberId").asText()))
        .toList();
  }

  /** Lists values of parameters that belong together. */
  private List<Map<String, String>> listGlobalIds(Instant asOf, Predicate<String> memberFilter) {
    AdminClient admin = client.getAdmin();
    String query = "?asOf=" + asOf;
    var idSets = new ArrayList<Map<String, String>>();
    List<String> sourceIds = admin.get("/v1/sources" + query).findValuesAsText("sourceId");
    idSets.add(Map.of("eventSourceId", sourceIds.getFirst()));
    for (String sourceId : sourceIds) {
      Map<String, String> source = Map.of("sourceId", sourceId);
      idSets.add(source);
      admin
          .get(expandTemplate("/v1/sources/{sourceId}/quarantine", source) + query)
          .findValuesAsText("quarantineId")
          .forEach(id -> idSets.add(Map.of("sourceId", sourceId, "quarantineId", id)));
    }
    for (String id : admin.get("/v1/identity/changes" + query).findValuesAsText("changeId")) {
      idSets.add(Map.of("changeId", id));
    }
    for (JsonNode device : admin.getAllPages("/v1/devices" + query, "devices")) {
      String deviceId = device.required("deviceId").asText();
      if (memberFilter.test(deviceId)) {
        idSets.add(
            Map.of("deviceId", deviceId, "clinicianId", device.required("clinicianId").asText()));
      }
    }
    for (JsonNode candidate : admin.getAllPages("/v1/identity/candidates" + query, "candidates")) {
      idSets.add(
          Map.of(
              "candidateId", candidate.findValue("memberId").asText(),
              "sourceId", candidate.findValue("sourceId").asText(),
              "patientId", candidate.findValue("patientId").asText()));
    }
    return idSets;
  }

  private List<Map<String, String>> listMemberIds(JsonNode member, Instant asOf) {
    String memberId = member.required("memberId").asText();
    var idSets = new ArrayList<>(List.of(Map.of("memberId", memberId)));
    member.path("identifiers").forEach(identifier -> idSets.add(toIds(identifier)));
    Map.of(
            "/recommendations", "recommendationId",
            "/actions", "packageId",
            "/packages", "packageId")
        .forEach((resource, name) ->
            client
                .getAdmin()
                .get(formatMemberPath(member) + resource + "?asOf=" + asOf)
                .findValuesAsText(name)
                .forEach(id -> idSets.add(Map.of("memberId", memberId, name, id))));
    return idSets;
  }

  private static Map<String, String> toIds(JsonNode identifier) {
    return Map.of(
        "sourceId", identifier.required("sourceId").asText(),
        "patientId", identifier.required("patientId").asText());
  }

  private static String formatMemberPath(JsonNode member) {
    return expandTemplate(
        "/v1/members/{memberId}", Map.of("memberId", member.required("memberId").asText()));
  }
}
