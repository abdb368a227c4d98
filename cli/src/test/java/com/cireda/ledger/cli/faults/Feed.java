package com.cireda.ledger.cli.faults;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import java.time.Instant;
import java.util.List;

/** A source of scope {@code linked}, which therefore affects no other test's members. */
record Feed(String sourceId, String token, Instant registrationTime) {
  static Feed register(RecordingClient client, String sourceId, String kind) {
    var source = new Source(kind, null, "linked", null);
    Outcome outcome =
        client.send(Request.of("PUT", "/v1/sources/" + sourceId, client.getAdminToken(), source));
    return new Feed(
        sourceId, outcome.requireBody().required("token").asText(), outcome.requireSystemTime());
  }

  Facts createFacts(String patientId) {
    return new Facts(patientId, registrationTime);
  }

  String getPath() {
    return "/v1/sources/" + sourceId;
  }

  Request createRequest(Observation... observations) {
    return createRequest(ObservationBatch.of(List.of(observations), null));
  }

  Request createRequest(ObservationBatch batch) {
    return Request.of("POST", getPath() + "/observations", token, batch);
  }
}
