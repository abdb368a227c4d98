package com.cireda.ledger.client;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Resolves the quarantine items of one source. Each write returns its system time. */
public final class QuarantineClient {
  /** Whether a reading stays effective. */
  public enum Choice {
    KEEP,
    WITHDRAW
  }

  /** Facts that a dispute keeps effective, and that a resolution keeps or withdraws together. */
  public record Reading(String readingId, String patientId, List<JsonNode> facts) {}

  private record Readings(List<Reading> readings) {}

  /** Whether a disputed death stands. */
  public enum VitalStatus {
    ALIVE,
    DECEASED
  }

  private final AdminClient api;
  private final String sourceId;

  public QuarantineClient(AdminClient api, String sourceId) {
    this.api = api;
    this.sourceId = sourceId;
  }

  /** Returns no reading for an item that is not a dispute. */
  public List<Reading> listReadings(String quarantineId) {
    return Json.MAPPER
        .convertValue(api.get(formatPath(quarantineId, "readings")), Readings.class)
        .readings();
  }

  /** Closes an item. The readings of a dispute all stay effective. */
  public Instant resolveItem(String quarantineId, String reason) {
    return postResolution(quarantineId, Map.of("reason", reason));
  }

  /**
   * Closes a dispute. {@code choice} applies to {@code readingIds}, and its opposite to the other
   * readings. Empty {@code readingIds} keep all readings, or withdraw the only one.
   */
  public Instant resolveItem(
      String quarantineId, String reason, Choice choice, List<String> readingIds) {
    var body =
        new HashMap<String, Object>(
            Map.of("reason", reason, "choice", choice.name().toLowerCase(Locale.ROOT)));
    if (!readingIds.isEmpty()) {
      body.put("readingIds", readingIds);
    }
    return postResolution(quarantineId, body);
  }

  /** Closes an item that disputes a death. {@code ALIVE} removes the death. */
  public Instant resolveDeath(String quarantineId, String reason, VitalStatus status) {
    return postResolution(
        quarantineId,
        Map.of("reason", reason, "vitalStatus", status.name().toLowerCase(Locale.ROOT)));
  }

  private Instant postResolution(String quarantineId, Map<String, Object> body) {
    return AdminClient.getSystemTime(api.post(formatPath(quarantineId, "resolution"), body));
  }

  private String formatPath(String quarantineId, String resource) {
    return Request.formatPath("/v1/sources/%s/quarantine/%s/%s", sourceId, quarantineId, resource);
  }
}
