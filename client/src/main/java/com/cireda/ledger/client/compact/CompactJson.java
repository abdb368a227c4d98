package com.cireda.ledger.client.compact;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.protocol.Wire;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Converts compact messages to the JSON documents that they stand for. It verifies nothing. */
public final class CompactJson {
  private static final JsonNodeFactory NODES = Json.MAPPER.getNodeFactory();
  private static final DateTimeFormatter SYSTEM_TIME =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter();

  private static final List<String> CHART_SECTION_NAMES =
      List.of("medications", "allergies", "conditions", "results", "vitals");

  private CompactJson() {}

  /** Returns the JSON reply without its {@code packages}. */
  public static ObjectNode convertReply(Wire.SyncReply reply) {
    ObjectNode json = convertMessage(reply.toBuilder().clearBundle().clearResults().build());
    Map<Long, Wire.Result> listed = new HashMap<>();
    reply.getResultsList().forEach(result -> listed.put(result.getSequence(), result));
    ArrayNode results = json.putArray("results");
    for (int index = 0; index < reply.getDecidedCount(); index++) {
      long sequence = reply.getFirstSequence() + index;
      Wire.Result result = listed.get(sequence);
      if (result != null) {
        results.add(convertMessage(result));
      } else {
        ObjectNode applied = results.addObject().put("outcome", "applied");
        applied.set("sequence", convertInteger(sequence));
        applied.set("systemTime", json.get("systemTime"));
      }
    }
    return json.remove(List.of("firstSequence", "decidedCount"));
  }

  /** Returns the JSON payload of {@code entry}, whose versions must be in plain form. */
  public static ObjectNode convertPackage(Wire.Manifest manifest, Wire.PackageBundle.Entry entry) {
    Wire.Package payload = CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload());
    ObjectNode json = convertMessage(payload);
    json.remove(List.of("watermarkMask", "contentTag"));
    json.put("deviceId", manifest.getDeviceId());
    if (manifest.hasClinicianId()) {
      json.put("clinicianId", manifest.getClinicianId());
    }
    json.put("systemTime", SYSTEM_TIME.format(toInstant(manifest.getSystemTime())));
    json.put("expiresAt", SYSTEM_TIME.format(toInstant(manifest.getExpiresAt())));
    resolveStaleness(json, manifest);
    ObjectNode watermarks = json.putObject("currentWatermarks");
    BitSet.valueOf(payload.getWatermarkMask().toByteArray()).stream()
        .mapToObj(manifest::getCurrentWatermarks)
        .forEach(item ->
            watermarks.put(
                item.getSourceId(), item.hasTime() ? toInstant(item.getTime()).toString() : null));
    for (int index = 0; index < payload.getRecommendationsCount(); index++) {
      var item = (ObjectNode) json.get("recommendations").get(index);
      item.put(
          "recommendationId",
          payload.getMemberId() + ":" + payload.getRecommendations(index).getRuleId());
      Wire.Version version =
          CompactCodec.parseMessage(Wire.Version.parser(), entry.getVersions(index).getPlain());
      item.setAll(convertMessage(version));
      resolveStaleness(item, manifest);
    }
    if (payload.hasChart()) {
      json.set(
          "chart",
          convertChart(
              manifest,
              payload.getChart(),
              entry.getVersions(payload.getRecommendationsCount()).getPlain()));
    }
    return json;
  }

  private static ObjectNode convertChart(
      Wire.Manifest manifest, Wire.ChartFlags flags, ByteString content) {
    Wire.Chart wire = CompactCodec.parseMessage(Wire.Chart.parser(), content);
    var items = new ChartItems(wire);
    ObjectNode chart = NODES.objectNode();
    for (int index = 0; index < CHART_SECTION_NAMES.size(); index++) {
      Wire.Chart.Section header = wire.getSections(index);
      ObjectNode section = chart.putObject(CHART_SECTION_NAMES.get(index));
      section
          .putArray("items")
          .addAll(items.readItems(header).stream().map(CompactJson::convertMessage).toList());
      section.put("omittedCount", header.getOmittedCount());
      section.put("incomplete", header.getIncomplete() || flags.getIncomplete());
      section.setAll(convertMessage(manifest.getStalenesses(flags.getStalenessIndexes(index))));
    }
    return chart;
  }

  private static void resolveStaleness(ObjectNode json, Wire.Manifest manifest) {
    json.setAll(convertMessage(manifest.getStalenesses(json.remove("stalenessIndex").asInt())));
  }

  private static ObjectNode convertWatermarks(Wire.PinnedWatermarks pinned) {
    ObjectNode json = NODES.objectNode();
    long time = 0;
    for (int index = 0; index < pinned.getSourceIdsCount(); index++) {
      time += pinned.getTimeDeltas(index) * pinned.getUnitMicros();
      json.put(pinned.getSourceIds(index), toInstant(time).toString());
    }
    pinned.getSilentSourceIdsList().forEach(json::putNull);
    return json;
  }

  /** Follows the conventions at the top of {@code sync.proto}. */
  public static ObjectNode convertMessage(Message message) {
    ObjectNode json = NODES.objectNode();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        ArrayNode array = json.putArray(field.getJsonName());
        ((List<?>) message.getField(field)).forEach(value -> array.add(convertValue(field, value)));
      } else if (!field.hasPresence() || message.hasField(field)) {
        OneofDescriptor oneof = field.getRealContainingOneof();
        json.set(
            oneof == null ? field.getJsonName() : toCamelCase(oneof.getName()),
            convertValue(field, message.getField(field)));
      }
    }
    return json;
  }

  private static JsonNode convertValue(FieldDescriptor field, Object value) {
    return switch (value) {
      case Wire.PinnedWatermarks pinned -> convertWatermarks(pinned);
      case Message message -> convertMessage(message);
      case EnumValueDescriptor constant -> NODES.textNode(toCamelCase(constant.getName()));
      case Long micros when field.getType() == FieldDescriptor.Type.INT64 ->
          NODES.textNode(SYSTEM_TIME.format(toInstant(micros)));
      case Long micros when field.getType() == FieldDescriptor.Type.SINT64 ->
          NODES.textNode(toInstant(micros).toString());
      case Double number when number != Math.rint(number) || Math.abs(number) >= 0x1p53 ->
          NODES.numberNode(number);
      case Number number -> convertInteger(number.longValue());
      case Boolean flag -> NODES.booleanNode(flag);
      case ByteString bytes -> NODES.binaryNode(bytes.toByteArray());
      default -> NODES.textNode((String) value);
    };
  }

  /** Returns the node that Jackson would parse from the number's text. */
  private static JsonNode convertInteger(long value) {
    return value == (int) value ? NODES.numberNode((int) value) : NODES.numberNode(value);
  }

  private static String toCamelCase(String snakeCase) {
    var name = new StringBuilder();
    for (int index = 0; index < snakeCase.length(); index++) {
      char letter = snakeCase.charAt(index);
      if (letter != '_') {
        name.append(
            snakeCase.startsWith("_", index - 1)
                ? Character.toUpperCase(letter)
                : Character.toLowerCase(letter));
      }
    }
    return name.toString();
  }

  public static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
