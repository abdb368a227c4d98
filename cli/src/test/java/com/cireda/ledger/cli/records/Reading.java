package com.cireda.ledger.cli.records;

import com.fasterxml.jackson.databind.JsonNode;

/** The content of a fact that the model predicts. {@code value} is 0 unless it is a result. */
record Reading(String code, int value, boolean isEnded) {
  static Reading parseFact(JsonNode fact) {
    return new Reading(
        fact.required("code").asText(), fact.path("value").asInt(), fact.has("validTo"));
  }
}
