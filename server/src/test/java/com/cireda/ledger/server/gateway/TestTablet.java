package com.cireda.ledger.server.gateway;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.fasterxml.jackson.databind.JsonNode;

/** A device of the clinician of one {@link TestPatient}. */
final class TestTablet {
  final String deviceId;
  final String token;
  private final TestNode node;
  private final TestPatient patient;

  TestTablet(TestNode node, TestPatient patient) {
    this.node = node;
    this.patient = patient;
    deviceId = patient.memberId + "-tablet";
    token = node.putDevice(deviceId, patient.memberId);
  }

  Response sendSync(String json) {
    return node.post("/v1/devices/" + deviceId + "/sync", token, json);
  }

  JsonNode downloadPayload() {
    return TestNode.parseJson(sendSync("{}").getText("/packages/0/payload"));
  }

  Response sendAcceptance(long sequence, JsonNode payload) {
    return sendSync("{'actions': [%s]}".formatted(patient.formatAcceptance(sequence, payload)));
  }

  JsonNode downloadWithChart() {
    return TestNode.parseJson(sendSync("{'chart': true}").getText("/packages/0/payload"));
  }
}
