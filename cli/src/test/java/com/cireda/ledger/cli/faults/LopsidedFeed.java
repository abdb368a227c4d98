package com.cireda.ledger.cli.faults;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One source of {@link LopsidedInputTest}, with a member for each patient that the test enrols. */
final class LopsidedFeed {
  private final RecordingClient client;
  private final Feed feed;
  private int lastId;

  LopsidedFeed(RecordingClient client, String sourceId, String kind) {
    this.client = client;
    feed = Feed.register(client, sourceId, kind);
  }

  String getSourcePath() {
    return feed.getPath();
  }

  String formatMemberId(String patientId) {
    return feed.sourceId() + "-" + patientId;
  }

  void enrollMember(String patientId, String name) {
    var identifier = Map.of("sourceId", feed.sourceId(), "patientId", patientId);
    var member =
        Map.of(
            "memberId",
            formatMemberId(patientId),
            "name",
            name,
            "birthDate",
            "1950-01-01",
            "sex",
            "female",
            "identifiers",
            List.of(identifier));
    client
        .send(client.createAdminPost("/v1/members", Map.of("members", List.of(member))))
        .requireBody();
  }

  /** Returns the change id. */
  String mergeMembers(String fromPatientId, String intoPatientId) {
    String changeId = feed.sourceId() + ++lastId;
    var merge =
        Map.of(
            "changeId",
            changeId,
            "fromMemberId",
            formatMemberId(fromPatientId),
            "intoMemberId",
            formatMemberId(intoPatientId),
            "reason",
            "Same person");
    client.send(client.createAdminPost("/v1/identity/merges", merge)).requireBody();
    return changeId;
  }

  ObjectNode createRetraction(String patientId, String recordId, long revision) {
    return Json.MAPPER
        .createObjectNode()
        .put("patientId", patientId)
        .put("recordId", recordId)
        .put("revision", revision)
        .put("status", "retracted");
  }

  ObjectNode createWeight(String patientId, String recordId, long revision, String display) {
    return createRetraction(patientId, recordId, revision)
        .put("status", "active")
        .put("type", "vital")
        .put("system", Facts.LOINC)
        .put("code", "29463-7")
        .put("value", 80)
        .put("unit", "kg")
        .put("display", display)
        .put("validFrom", feed.registrationTime().toString());
  }

  Outcome sendRows(int rowCount, IntFunction<ObjectNode> createRow) {
    return sendBatch(
        Map.of("observations", IntStream.range(0, rowCount).mapToObj(createRow).toList()));
  }

  void sendQuarantined(int itemCount, int contentBytes) {
    var items =
        Stream.generate(() ->
            Map.of(
                "quarantineId",
                "q" + ++lastId,
                "cause",
                "Unreadable",
                "content",
                "c".repeat(contentBytes)));
    sendBatch(Map.of("observations", List.of(), "quarantine", items.limit(itemCount).toList()))
        .requireBody();
  }

  Request createRead(String patientId, String resource) {
    return Request.get(formatPath(patientId, resource), client.getAdminToken());
  }

  List<JsonNode> readList(String patientId, String resource, String field) {
    return client.readList(formatPath(patientId, resource), field);
  }

  ObjectNode createEgfr(String patientId, int revision) {
    return createWeight(patientId, patientId + "-egfr", revision, "")
        .put("type", "lab")
        .put("code", "33914-3")
        .put("value", 24)
        .put("unit", "mL/min/{1.73_m2}");
  }

  /** Enrols a member with a metformin warning. */
  void enrollRenalMember(String patientId) {
    enrollMember(patientId, "First");
    List<ObjectNode> rows =
        List.of(
            createEgfr(patientId, 1),
            createWeight(patientId, patientId + "-order", 1, "")
                .put("type", "medicationOrder")
                .put("system", "http://www.nlm.nih.gov/research/umls/rxnorm")
                .put("code", Facts.METFORMIN));
    sendRows(rows.size(), rows::get).requireBody();
  }

  /** Enrols such a member, and returns a tablet that holds its package. */
  Tablet createTablet(String patientId) {
    enrollRenalMember(patientId);
    String memberId = formatMemberId(patientId);
    var tablet = new Tablet(Device.registerWithAccess(client, memberId, memberId));
    tablet.downloadPackage();
    return tablet;
  }

  private String formatPath(String patientId, String resource) {
    return "/v1/members/" + formatMemberId(patientId) + "/" + resource;
  }

  private Outcome sendBatch(Object body) {
    return sendUnrecorded(Request.of("POST", feed.getPath() + "/observations", feed.token(), body));
  }

  /** The recorded bodies would fill the test's own heap. */
  private Outcome sendUnrecorded(Request request) {
    client.clearExchanges();
    return client.send(request);
  }

  final class Tablet {
    private final Device device;
    private MemberPackage shown;
    private long lastSequence;

    private Tablet(Device device) {
      this.device = device;
    }

    void downloadPackage() {
      shown = device.downloadPackage(client);
    }

    /** Returns the verdict on the first of {@code actionCount} acceptances. */
    String uploadActions(int actionCount, String note) {
      var recommendation = shown.recommendations().getFirst();
      var actions =
          Stream.generate(() ->
              Map.of(
                  "sequence",
                  ++lastSequence,
                  "memberId",
                  shown.memberId(),
                  "packageId",
                  shown.packageId(),
                  "recommendationId",
                  recommendation.recommendationId(),
                  "recommendationVersion",
                  recommendation.version(),
                  "kind",
                  "accept",
                  "occurredAt",
                  shown.systemTime(),
                  "note",
                  note));
      var body = Map.of("actions", actions.limit(actionCount).toList(), "packages", "none");
      return Device.parseVerdict(
          sendUnrecorded(
              Request.of(
                  "POST", "/v1/devices/" + device.deviceId() + "/sync", device.token(), body)));
    }
  }
}
