package com.cireda.ledger.client;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MatchCandidate;
import com.cireda.ledger.client.api.MatchCounts;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.PatientLink;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A steward's searches, and decisions about who is who. */
public final class MatchClient {
  public static final int MAX_LINK_COUNT = 1000;

  private final AdminClient api;

  public MatchClient(Transport transport, String token) {
    api = new AdminClient(transport, token);
  }

  /** Either argument may be empty. */
  public List<Member> searchMembers(String name, String birthDate) {
    String path = Request.formatPath("/v1/members?name=%s&birthDate=%s", name, birthDate);
    return convertAll(api.getAllPages(path, "members").stream(), Member.class);
  }

  /** Lists the candidates of one source's patients or, if {@code sourceId} is empty, all. */
  public List<MatchCandidate> listCandidates(String sourceId) {
    String path = Request.formatPath("/v1/identity/candidates?sourceId=%s&limit=1000", sourceId);
    return convertAll(api.getAllPages(path, "candidates").stream(), MatchCandidate.class);
  }

  public List<MatchCounts> listCounts() {
    return convertAll(
        api.get("/v1/identity/counts").required("sources").valueStream(), MatchCounts.class);
  }

  /** Returns the alerts that the link would change, as {@code openapi.yaml} describes them. */
  public JsonNode previewLink(String memberId, Identifier patient) {
    return api.get(
        Request.formatPath(
            "/v1/identity/preview?memberId=%s&sourceId=%s&patientId=%s",
            memberId, patient.sourceId(), patient.patientId()));
  }

  /** As {@link #previewLink}, for the survivor of a merge. */
  public JsonNode previewMerge(String fromMemberId, String intoMemberId) {
    return api.get(
        Request.formatPath(
            "/v1/identity/preview?memberId=%s&otherMemberId=%s", intoMemberId, fromMemberId));
  }

  /**
   * Returns one outcome for each of up to {@link #MAX_LINK_COUNT} links.
   *
   * @param confirm whether to link patients whose demographics contradict their member's
   */
  public List<PatientLink.Outcome> linkPatients(
      List<PatientLink> links, boolean confirm, String reason) {
    return convertAll(
        api.post("/v1/identity/links", Map.of("links", links, "confirm", confirm, "reason", reason))
            .required("links")
            .valueStream(),
        PatientLink.Outcome.class);
  }

  /** As {@link AdminClient#distinguishPatient}, for two members. */
  public Instant distinguishMembers(String memberId, String otherMemberId, String reason) {
    return AdminClient.getSystemTime(
        api.post(
            "/v1/identity/distinctions",
            Map.of("memberId", memberId, "otherMemberId", otherMemberId, "reason", reason)));
  }

  private static <T> List<T> convertAll(Stream<JsonNode> items, Class<T> type) {
    return items.map(item -> Json.MAPPER.convertValue(item, type)).toList();
  }
}
