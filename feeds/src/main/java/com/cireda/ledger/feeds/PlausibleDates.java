package com.cireda.ledger.feeds;

import com.cireda.ledger.client.api.Observation;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;

/** Refuses a fact whose date cannot be right, because rules would silently pass over it. */
final class PlausibleDates {
  /** By type, how many days ahead a fact may be planned or dated. Procedures have no limit. */
  private static final Map<String, Integer> LEAD_DAYS =
      Map.of(
          "lab",
          0,
          "vital",
          0,
          "condition",
          0,
          "allergy",
          0,
          "medicationStatement",
          7,
          "claim",
          7,
          "medicationDispense",
          7,
          "encounter",
          30,
          "medicationOrder",
          180);

  /** The types that have no placeholder for an unknown start. */
  private static final Set<String> EVENT_TYPES =
      Set.of("lab", "vital", "claim", "medicationDispense");

  private PlausibleDates() {}

  static void checkDates(Observation fact, Instant present) {
    String type = fact.type();
    String start = fact.validFrom();
    if (type == null
        || start == null
        || !LEAD_DAYS.containsKey(type)
        || "PRENC".equals(fact.code())
        || (fact.qualifiers() != null && fact.qualifiers().contains(Qualifiers.PENDING))) {
      return;
    }
    // A duration from a placeholder would end a course that has not ended.
    boolean isEndedCourse =
        type.startsWith("medication")
            && fact.validTo() != null
            && fact.validTo().compareTo("1980") < 0;
    if ((EVENT_TYPES.contains(type) || isEndedCourse)
        && (start.compareTo("1901") < 0 || start.startsWith("1970-01-01"))) {
      throw new InvalidRecordException("the " + type + " time " + start + " is a placeholder");
    }
    int leadDays = LEAD_DAYS.get(type);
    Times.requireNotAfter(
        type.equals("encounter") && fact.validTo() != null ? fact.validTo() : start,
        "the " + type + " time",
        present.plus(leadDays, ChronoUnit.DAYS),
        leadDays == 0 ? "the present" : "the next " + leadDays + " days");
  }
}
