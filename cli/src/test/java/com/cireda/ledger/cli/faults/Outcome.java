package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * The last reply to a request.
 *
 * @param status {@link #NO_REPLY} if none arrived
 * @param hasUnknownAttempt whether some attempt may have taken effect, or still may, without a
 *     reply
 */
record Outcome(int status, JsonNode body, boolean hasUnknownAttempt) {
  static final int NO_REPLY = 0;

  boolean isRetryLater() {
    return status == 429 || status == 503;
  }

  /** Status 500 is also an unknown outcome, but it is never expected, so it is not resent. */
  boolean needsResend() {
    return isRetryLater() || isUnknown(status);
  }

  static boolean isUnknown(int status) {
    return status == NO_REPLY || status == 202 || status == 504;
  }

  JsonNode requireBody() {
    assertThat(status).as("status of the reply %s", body).isEqualTo(200);
    return body;
  }

  Instant requireSystemTime() {
    return parseTime(requireBody(), "systemTime");
  }

  static Instant parseTime(JsonNode object, String field) {
    return Instant.parse(object.required(field).asText());
  }
}
