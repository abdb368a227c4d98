package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** A source with the clients that act for it. */
public record SourceSession(String sourceId, Source source, AdminClient admin, FeedClient feed) {
  /** Opens an existing source, or creates it from {@code ifMissing}. */
  public static SourceSession open(
      Transport transport, AdminClient admin, String sourceId, Supplier<Source> ifMissing) {
    // Registering a source again with its own configuration changes nothing and returns its token.
    Source source = admin.findSource(sourceId).orElseGet(ifMissing);
    return new SourceSession(
        sourceId,
        source,
        admin,
        new FeedClient(transport, sourceId, admin.putSource(sourceId, source)));
  }

  public ZoneId getZone() {
    return source.timeZone() == null ? ZoneOffset.UTC : ZoneId.of(source.timeZone());
  }

  Identifier toIdentifier(String patientId) {
    return new Identifier(sourceId, patientId);
  }

  Optional<Member> findMember(String memberId) {
    return admin
        .find(Request.formatPath("/v1/members/%s", memberId))
        .map(member -> Json.MAPPER.convertValue(member, Member.class));
  }

  public List<QuarantineItem> listQuarantine() {
    return admin
        .getAllPages(Request.formatPath("/v1/sources/%s/quarantine", sourceId), "items")
        .stream()
        .map(item -> Json.MAPPER.convertValue(item, QuarantineItem.class))
        .toList();
  }

  /** Returns the source's entry in {@code GET /v1/sources}. */
  public JsonNode getStatus() {
    return admin.getAllPages("/v1/sources", "sources").stream()
        .filter(entry -> entry.path("sourceId").asText().equals(sourceId))
        .findFirst()
        .orElseThrow();
  }

  public long countQuarantined() {
    return getStatus().path("quarantinedCount").asLong();
  }

  /** Whether the cluster refused the content of a request, as opposed to failing to serve it. */
  static boolean isRefusal(ApiException exception) {
    return Set.of(400, 404, 409, 413, 422).contains(exception.getStatus());
  }
}
