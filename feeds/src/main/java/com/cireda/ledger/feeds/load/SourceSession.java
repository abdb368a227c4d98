package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A source with the clients that act for it. */
public record SourceSession(
    String sourceId,
    Source source,
    String tokenDigest,
    AdminClient sourceApi,
    AdminClient api,
    FeedClient feed,
    PatientClient patients,
    PatientClient privilegedPatients,
    Clock clock) {
  /**
   * An admin's or steward's {@code userToken}, if there is one, does what the source may not do
   * itself.
   */
  public static SourceSession open(
      Transport transport, String sourceId, String token, @Nullable String userToken) {
    String privilegedToken = userToken != null ? userToken : token;
    var api = new AdminClient(transport, privilegedToken);
    return new SourceSession(
        sourceId,
        api.findSource(sourceId)
            .orElseThrow(
                () -> new IllegalArgumentException("source '" + sourceId + "' does not exist")),
        LoadItem.computeDigest(token),
        new AdminClient(transport, token),
        api,
        new FeedClient(transport, sourceId, token),
        new PatientClient(transport, sourceId, token),
        new PatientClient(transport, sourceId, privilegedToken, token),
        readClock(api, sourceId));
  }

  /** The cluster's time is that of its latest entry, so it counts only where it is ahead. */
  private static Clock readClock(AdminClient api, String sourceId) {
    Duration lead =
        Duration.between(
            Instant.now(),
            Instant.parse(
                api.get(Request.formatPath("/v1/sources/%s", sourceId)).required("asOf").asText()));
    return Clock.offset(Clock.systemUTC(), lead.isNegative() ? Duration.ZERO : lead);
  }

  public @Nullable ZoneId getZone() {
    return source.timeZone() == null ? null : ZoneId.of(source.timeZone());
  }

  boolean isClaims() {
    return source.kind().equals("claims");
  }

  /** Reads the source's current configuration with its own token, and fails if that is revoked. */
  SourceSession refreshSource() {
    return new SourceSession(
        sourceId,
        sourceApi.findSource(sourceId).orElseThrow(),
        tokenDigest,
        sourceApi,
        api,
        feed,
        patients,
        privilegedPatients,
        clock);
  }

  /** A user's token acts for the source only while the source's is valid. */
  PatientClient getPatientClient(ReadOptions options) {
    return options.enroll() || options.confirmPatient() ? privilegedPatients : patients;
  }

  /** Returns the text that identifies the cluster's history. A restore changes it. */
  public String readFingerprint() {
    return sourceApi.get("/v1/fingerprint").required("fingerprint").asText();
  }

  /** Returns the source's watermark, as if no quarantine item held it, or {@link Instant#MIN}. */
  public Instant readWatermark() {
    return getStatedWatermark(getStatus());
  }

  static Instant getStatedWatermark(JsonNode status) {
    return parseTimeOrMin(
        status.path(status.has("statedWatermark") ? "statedWatermark" : "watermark"));
  }

  static Instant parseTimeOrMin(JsonNode time) {
    return time.isTextual() ? Instant.parse(time.asText()) : Instant.MIN;
  }

  /** Returns the open items in the order of a replay: disputed patients, then by arrival. */
  public List<QuarantineItem> listQuarantine() {
    return streamQuarantine("").sorted(Comparator.comparing(item -> !isDispute(item))).toList();
  }

  /** Returns the open items of patients' records that may describe another person. */
  List<QuarantineItem> listDisputes() {
    // The cursor skips the items of other records, whose ids are hexadecimal.
    return streamQuarantine("?cursor=" + LoadItem.DISPUTE_PREFIX)
        .filter(SourceSession::isDispute)
        .toList();
  }

  public JsonNode getStatus() {
    return api.get(Request.formatPath("/v1/sources/%s", sourceId));
  }

  /** Returns a note on the patients that no member has, from the first page of their list. */
  public Optional<String> describeUnlinkedPatients() {
    String path = Request.formatPath("/v1/sources/%s/unlinked-patients", sourceId);
    JsonNode page = api.get(path + "?limit=100");
    return page.path("patients").isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Warning: "
                + (page.has("next") ? "at least " : "")
                + page.path("patients").size()
                + " patients have facts but no member (see GET "
                + path
                + ")");
  }

  public long countQuarantined() {
    return getStatus().path("quarantinedCount").asLong();
  }

  /** Whether the cluster refused the content of a request, as opposed to failing to serve it. */
  static boolean isRefusal(ApiException exception) {
    return Set.of(400, 404, 409, 413, 422).contains(exception.getStatus());
  }

  /** Returns the system time of each open item, by its id. */
  Map<String, Instant> readQuarantineTimes() {
    return listItems("").stream()
        .collect(
            Collectors.toMap(
                item -> item.required("quarantineId").asText(), SourceSession::getSystemTime));
  }

  private static Instant getSystemTime(JsonNode item) {
    return Instant.parse(item.required("systemTime").asText());
  }

  private List<JsonNode> listItems(String query) {
    return api.getAllPages(
        Request.formatPath("/v1/sources/%s/quarantine", sourceId) + query, "items");
  }

  private Stream<QuarantineItem> streamQuarantine(String query) {
    return listItems(query).stream()
        .sorted(
            Comparator.comparing(SourceSession::getSystemTime)
                .thenComparingLong(item -> item.path("line").asLong()))
        .map(item -> Json.MAPPER.convertValue(item, QuarantineItem.class));
  }

  private static boolean isDispute(QuarantineItem item) {
    return item.quarantineId().startsWith(LoadItem.DISPUTE_PREFIX);
  }
}
