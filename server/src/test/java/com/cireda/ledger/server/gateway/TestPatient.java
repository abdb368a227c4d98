package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A member on metformin with a low eGFR, with sources, a clinician and a visit of its own, so that
 * tests can share a node. The clinician's id and every patient id equal the member's.
 */
final class TestPatient {
  final String memberId;
  final String labId;
  final String labToken;
  private final TestNode node;
  private final String createdAt;

  TestPatient(TestNode node, String memberId) {
    this.node = node;
    this.memberId = memberId;
    labId = memberId + "-lab";
    labToken = node.putSource(labId, "lab");
    String clinicToken = node.putSource(memberId + "-clinic", "clinic");
    createdAt = node.getSystemTime();
    node.post(
        "/v1/members",
        ADMIN,
        """
        {'members': [{'memberId': 'ID', 'name': '<b>Zoë</b>', 'birthDate': '1948-03-05', 'sex': 'female',
          'identifiers': [{'sourceId': 'ID-lab', 'patientId': 'ID'}, {'sourceId': 'ID-clinic', 'patientId': 'ID'}]}]}
        """
            .replace("ID", memberId));
    node.post(
        "/v1/visits",
        ADMIN,
        "{'visits': [{'visitId': 'ID', 'clinicianId': 'ID', 'memberId': 'ID', 'start': '%s'}]}"
            .replace("ID", memberId)
            .formatted(createdAt));
    node.post(
        "/v1/sources/" + memberId + "-clinic/observations",
        clinicToken,
        """
        {'observations': [{'patientId': '%s', 'recordId': 'order', 'revision': 1, 'type': 'medicationOrder',
          'system': 'http://www.nlm.nih.gov/research/umls/rxnorm', 'code': '860975',
          'display': '[metformin](https://example.org)', 'validFrom': '%s'}], 'watermark': '%2$s'}
        """
            .formatted(memberId, createdAt));
    reportEgfr(1, 24);
  }

  Response reportEgfr(int revision, int value) {
    return reportEgfr("egfr", revision, value, createdAt);
  }

  Response reportEgfr(String recordId, int revision, int value, String validFrom) {
    return node.post(
        "/v1/sources/" + labId + "/observations",
        labToken,
        """
        {'observations': [{'patientId': '%s', 'recordId': '%5$s', 'revision': %s, 'type': 'lab',
          'system': 'http://loinc.org', 'code': '33914-3', 'value': %s, 'unit': 'mL/min/{1.73_m2}',
          'validFrom': '%s'}], 'watermark': '%4$s'}
        """
            .formatted(memberId, revision, value, validFrom, recordId));
  }

  /** Returns an action that accepts the first recommendation in {@code payload}. */
  String formatAcceptance(long sequence, JsonNode payload) {
    return """
    {'sequence': %s, 'memberId': '%s', 'packageId': %s, 'recommendationId': %s,
     'recommendationVersion': %s, 'kind': 'accept', 'occurredAt': '%s'}
    """
        .formatted(
            sequence,
            memberId,
            payload.get("packageId"),
            payload.at("/recommendations/0/recommendationId"),
            payload.at("/recommendations/0/version"),
            createdAt);
  }

  /**
   * Sends observations from the lab source. Each of {@code rows} has the fields other than
   * patientId.
   */
  Response postRows(String... rows) {
    return node.post(
        "/v1/sources/" + labId + "/observations",
        labToken,
        Stream.of(rows)
            .map(row -> "{'patientId': '" + memberId + "', " + row + "}")
            .collect(Collectors.joining(",", "{'observations': [", "]}")));
  }
}
