package com.cireda.ledger.cli.records;

import java.time.Instant;
import java.util.Optional;

/**
 * One message, resource or row about a record.
 *
 * @param start when the record began, which differs between its issues
 * @param template the input, with {@code $patient} and {@code $number} for the ids
 * @param reading the record after this event, or empty if the event withdraws it
 */
record Event(
    Action action, Instant time, Instant start, String template, Optional<Reading> reading) {
  enum Action {
    ISSUE,
    CHANGE,
    END,
    RESUME,
    WITHDRAW
  }

  String formatInput(String patientId, String recordNumber) {
    return template.replace("$patient", patientId).replace("$number", recordNumber);
  }
}
