package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.model.ListenerSession;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.access.SourcePatch;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Reads a source's configuration, and writes it with the source's state. */
public final class SourceJson {
  private static final EnumNames<Source.Kind> KINDS =
      new EnumNames<>(EnumSet.range(Source.Kind.LAB, Source.Kind.HOME));
  private static final EnumNames<Source.Scope> SCOPES =
      new EnumNames<>(EnumSet.range(Source.Scope.ALL, Source.Scope.PENDING));

  private static final Map<Integer, String> OPTIONAL_NAMES_BY_FIELD_NUMBER =
      Map.of(
          Source.KIND_FIELD_NUMBER,
          "kind",
          Source.MAX_LAG_MICROS_FIELD_NUMBER,
          "maxLag",
          Source.SCOPE_FIELD_NUMBER,
          "scope",
          Source.TIME_ZONE_FIELD_NUMBER,
          "timeZone",
          Source.TIME_ZONE_UNSTATED_FIELD_NUMBER,
          "timeZone",
          Source.MAY_ENROLL_FIELD_NUMBER,
          "mayEnroll",
          Source.COMPLETE_EXPORTS_FIELD_NUMBER,
          "completeExports",
          Source.UNTERMINATED_FILES_FIELD_NUMBER,
          "unterminatedFiles",
          Source.ACKNOWLEDGED_MLLP_FIELD_NUMBER,
          "acknowledgedMllp");

  private SourceJson() {}

  public static SourcePatch readPatch(JsonFields fields, String sourceId) {
    return new SourcePatch(
        readSource(fields, sourceId),
        OPTIONAL_NAMES_BY_FIELD_NUMBER.entrySet().stream()
            .filter(field -> !fields.hasField(field.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private static Source readSource(JsonFields fields, String sourceId) {
    Source.Kind kind = fields.find("kind", KINDS::parse).orElse(Source.Kind.KIND_UNSPECIFIED);
    Duration maxLag = fields.find("maxLag", Times::parseDuration).orElse(getDefaultMaxLag(kind));
    Optional<String> timeZone = fields.find("timeZone", SourceJson::checkTimeZone);
    return Source.newBuilder()
        .setSourceId(sourceId)
        .setKind(kind)
        .setMaxLagMicros(TimeUnit.MICROSECONDS.convert(maxLag))
        .setScope(fields.find("scope", SCOPES::parse).orElse(Source.Scope.ALL))
        .setTimeZone(timeZone.orElse("UTC"))
        .setTimeZoneUnstated(timeZone.isEmpty())
        .setMayEnroll(fields.getFlag("mayEnroll"))
        .setCompleteExports(fields.getFlag("completeExports"))
        .setUnterminatedFiles(fields.getFlag("unterminatedFiles"))
        .setAcknowledgedMllp(fields.getFlag("acknowledgedMllp"))
        .build();
  }

  public static void writeSource(JsonWriter json, Source source, long asOf) throws IOException {
    json.put("sourceId", source.getSourceId());
    json.put("kind", source.getKind());
    json.putTimeOrNull("watermark", source.hasWatermark(), source.getWatermark());
    json.put("stale", Freshness.isBehind(source, asOf));
    json.put("maxLag", Times.formatDuration(source.getMaxLagMicros()));
    json.put("scope", source.getScope());
    json.putOrNull("timeZone", source.getTimeZoneUnstated() ? "" : source.getTimeZone());
    putIfTrue(json, "mayEnroll", source.getMayEnroll());
    putIfTrue(json, "completeExports", source.getCompleteExports());
    putIfTrue(json, "unterminatedFiles", source.getUnterminatedFiles());
    putIfTrue(json, "acknowledgedMllp", source.getAcknowledgedMllp());
    json.put("quarantinedCount", source.getQuarantinedCount());
    if (source.getListenerSessionsCount() > 0) {
      json.putObjects(
          "listenerSessions", source.getListenerSessionsList(), SourceJson::writeSession);
    }
  }

  private static void writeSession(JsonWriter json, ListenerSession session) throws IOException {
    json.put("sessionId", session.getSessionId());
    json.putTimeOrNull("drainedThrough", session.hasDrainedThrough(), session.getDrainedThrough());
    if (session.getBehindSince() != 0) {
      json.putSystemTime("behindSince", session.getBehindSince());
    }
  }

  private static void putIfTrue(JsonWriter json, String name, boolean value) throws IOException {
    if (value) {
      json.put(name, true);
    }
  }

  private static Duration getDefaultMaxLag(Source.Kind kind) {
    return Duration.ofDays(
        switch (kind) {
          case CLINIC -> 2;
          case CLAIMS -> 46;
          default -> 1;
        });
  }

  private static String checkTimeZone(String text) {
    try {
      return ZoneId.of(text).getId();
    } catch (DateTimeException e) {
      throw new InvalidValueException("must be a time zone, such as America/Chicago or -06:00");
    }
  }
}
