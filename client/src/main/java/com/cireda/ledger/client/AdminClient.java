package com.cireda.ledger.client;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Set-up, identity changes and reads, as an admin, steward or auditor. Writes return their system
 * time.
 */
public final class AdminClient {
  private final Transport transport;
  private final String token;

  public AdminClient(Transport transport, String token) {
    this.transport = transport;
    this.token = token;
  }

  /** Creates or reconfigures a source and returns its token. */
  public String putSource(String sourceId, Source source) {
    return getToken(
        transport
            .execute(
                Request.of("PUT", Request.formatPath("/v1/sources/%s", sourceId), token, source))
            .parseBody(JsonNode.class));
  }

  /** Fails while the token is revoked. */
  public String getSourceToken(String sourceId) {
    return getToken(get(Request.formatPath("/v1/sources/%s/token", sourceId)));
  }

  public Optional<Source> findSource(String sourceId) {
    return find(Request.formatPath("/v1/sources/%s", sourceId))
        .map(source -> Json.MAPPER.convertValue(source, Source.class));
  }

  /** Returns the device's token. */
  public String registerDevice(String deviceId, String clinicianId) {
    return getToken(post("/v1/devices", Map.of("deviceId", deviceId, "clinicianId", clinicianId)));
  }

  /** Returns the user's token. */
  public String registerUser(String userId, String role) {
    return getToken(post("/v1/users", Map.of("userId", userId, "role", role)));
  }

  /** Returns a one-time link that signs the user in, relative to any gateway's URL. */
  public URI createConsoleLink(String userId) {
    return createSignInLink("user", userId);
  }

  /** As {@link #createConsoleLink}, for the tablet app. */
  public URI createTabletLink(String deviceId) {
    return createSignInLink("device", deviceId);
  }

  private URI createSignInLink(String kind, String id) {
    return URI.create(
        post("/v1/sign-in-codes", Map.of("kind", kind, "id", id)).required("link").asText());
  }

  public Instant enrollMembers(List<Member> members) {
    return getSystemTime(post("/v1/members", Map.of("members", members)));
  }

  public Instant scheduleVisits(List<Visit> visits) {
    return getSystemTime(post("/v1/visits", Map.of("visits", visits)));
  }

  public Instant mergeMembers(Merge merge) {
    return getSystemTime(post("/v1/identity/merges", merge));
  }

  public Instant splitMember(Split split) {
    return getSystemTime(post("/v1/identity/splits", split));
  }

  /** States that an unlinked patient, who is a probable match of the member, is another person. */
  public Instant distinguishPatient(String memberId, Identifier patient, String reason) {
    return getSystemTime(
        post(
            "/v1/identity/distinctions",
            Map.of(
                "memberId",
                memberId,
                "sourceId",
                patient.sourceId(),
                "patientId",
                patient.patientId(),
                "reason",
                reason)));
  }

  /** Returns the member id of each identifier that is linked. */
  public Map<Identifier, String> lookUpLinks(Collection<Identifier> identifiers) {
    Map<Identifier, String> memberIds = new HashMap<>();
    for (JsonNode link :
        post("/v1/identity/lookups", Map.of("identifiers", identifiers)).path("links")) {
      if (link.hasNonNull("memberId")) {
        memberIds.put(
            Json.MAPPER.convertValue(link, Identifier.class), link.path("memberId").asText());
      }
    }
    return memberIds;
  }

  /** Advances a simulated clock. This write is never resent after an unknown outcome. */
  public Instant advanceClock(Duration advance) {
    return getSystemTime(
        transport
            .execute(
                Request.of("POST", "/v1/admin/clock", token, Map.of("advance", advance))
                    .withoutResend())
            .parseBody(JsonNode.class));
  }

  public JsonNode post(String path, Object body) {
    return transport.execute(Request.of("POST", path, token, body)).parseBody(JsonNode.class);
  }

  /** Reads any endpoint; build {@code path} with {@link Request#formatPath}. */
  public JsonNode get(String path) {
    return transport.execute(Request.get(path, token)).parseBody(JsonNode.class);
  }

  /** Like {@link #get}, but status 404 gives an empty result. */
  public Optional<JsonNode> find(String path) {
    try {
      return Optional.of(get(path));
    } catch (ApiException e) {
      if (e.getStatus() != 404) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Follows {@code next} and concatenates the array {@code field} of every page. */
  public List<JsonNode> getAllPages(String path, String field) {
    List<JsonNode> items = new ArrayList<>();
    for (String next = path; next != null; ) {
      JsonNode page = get(next);
      page.path(field).forEach(items::add);
      next = page.path("next").textValue();
    }
    return items;
  }

  static Instant getSystemTime(JsonNode reply) {
    return Instant.parse(reply.required("systemTime").asText());
  }

  private static String getToken(JsonNode reply) {
    return reply.required("token").asText();
  }
}
