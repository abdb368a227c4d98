package com.cireda.ledger.cli.acceptance;

import com.cireda.ledger.client.api.Observation;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates observations around the thresholds and windows of all twelve rules. */
final class RandomFacts {
  private static final String ICD = "http://hl7.org/fhir/sid/icd-10-cm";
  private static final List<String> DRUGS =
      List.of(
          "860975", "310490", "314076", "979492", "313096", "855332", "1364445", "310965", "243670",
          "312615", "198051", "1049221", "197591", "854873", "312938", "617310", "308182", "198335",
          "197361");
  private static final List<String> CONDITIONS =
      List.of(
          "E11.9", "E11.9", "I50.22", "I50.22", "N18.4", "N18.6", "K92.2", "C50.9", "G40.1", "W19",
          "Z51.5", "Z88.0", "Z88.5", "Z88.6");
  private static final List<Integer> AGES_DAYS =
      List.of(-1, 0, 0, 0, 1, 1, 2, 6, 7, 29, 30, 55, 59, 89, 120, 179, 364, 400);
  private static final List<Measure> MEASURES =
      List.of(
          new Measure("33914-3", "mL/min", List.of(15.0, 30.0, 44.9, 45.0, 60.0)),
          new Measure("2823-3", "mmol/L", List.of(4.0, 5.5, 5.6, 6.0)),
          new Measure("6301-6", null, List.of(2.5)),
          new Measure("4548-4", "%", List.of(6.5, 8.0)),
          new Measure("4548-4", "mmol/mol", List.of(48.0, 70.0)),
          new Measure("18262-6", "mg/dL", List.of(60.0, 70.0)),
          new Measure("29463-7", "[lb_av]", List.of(150.0, 153.0, 155.0)),
          new Measure("29463-7", "kg", List.of(68.1, 70.0, 72.0)));

  private final RandomGenerator random;

  private record Measure(String code, String unit, List<Double> values) {}

  RandomFacts(RandomGenerator random) {
    this.random = random;
  }

  /** Record ids and revisions collide often, which gives corrections and contradictions. */
  Observation generateFact(String patientId, Instant now) {
    // Evidence names no patient, so patients that share a record never share its revision.
    boolean isShared = random.nextInt(20) == 0;
    String recordId = (isShared ? "shared" : patientId) + "-" + random.nextInt(12);
    int revision = isShared ? 128 * random.nextInt(4) + patientId.charAt(0) : random.nextInt(4);
    if (random.nextInt(12) == 0) {
      return Observation.ofRetraction(patientId, recordId, revision);
    }
    Instant validFrom =
        now.truncatedTo(ChronoUnit.HOURS).minus(Duration.ofDays(selectItem(AGES_DAYS)));
    Observation.Builder fact =
        Observation.builder(patientId, recordId, revision)
            .validFrom(
                validFrom
                    .toString()
                    .substring(0, random.nextInt(6) == 0 ? selectItem(List.of(4, 7, 10, 10)) : 20))
            .negated(random.nextInt(10) == 0);
    if (random.nextInt(5) == 0) {
      fact.validTo(formatEnd(validFrom, random.nextInt(1, 40)));
    }
    if (random.nextInt(12) == 0) {
      fact.qualifier(selectItem(List.of("pending", "hemolyzed", "topical")));
    }
    switch (random.nextInt(13)) {
      case 0, 1 ->
          fact.type(selectItem(List.of("medicationOrder", "medicationStatement")))
              .code(Facts.RXNORM, selectItem(DRUGS));
      case 2, 3 ->
          fact.type("medicationDispense")
              .code(Facts.RXNORM, selectItem(DRUGS))
              .daysSupply(random.nextInt(4) == 0 ? null : selectItem(List.of(7, 30, 90)));
      case 4 ->
          fact.type("medicationDispense")
              .code(Facts.RXNORM, selectItem(List.of("314076", "855332")))
              .daysSupply(30);
      case 5, 6 -> {
        fact.type(selectItem(List.of("condition", "condition", "claim", "allergy")))
            .code(ICD, selectItem(CONDITIONS));
        if (revision % 2 == 0) {
          fact.qualifier("encounterDiagnosis");
        }
      }
      case 7 -> addRareCode(fact, validFrom);
      default -> addResult(fact);
    }
    if (random.nextInt(15) == 0) {
      fact.code("urn:local", "L" + random.nextInt(3)).comparator(null);
    }
    return fact.build();
  }

  <T> T selectItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private void addRareCode(Observation.Builder fact, Instant validFrom) {
    switch (random.nextInt(3)) {
      case 0 -> fact.type("allergy").code(Facts.RXNORM, selectItem(DRUGS));
      case 1 ->
          fact.type("procedure")
              .code(
                  "http://www.ama-assn.org/go/cpt",
                  selectItem(List.of("85610", "83036", "1111F", "T2042")));
      default ->
          fact.type("encounter")
              .code("http://terminology.hl7.org/CodeSystem/v3-ActCode", "IMP")
              .validTo(formatEnd(validFrom, 1));
    }
  }

  private String formatEnd(Instant validFrom, int days) {
    return validFrom
        .plus(Duration.ofDays(days))
        .toString()
        .substring(0, random.nextInt(3) == 0 ? 10 : 20);
  }

  private void addResult(Observation.Builder fact) {
    Measure measure = selectItem(MEASURES);
    fact.type("lab")
        .code(Facts.LOINC, measure.code)
        .value(
            random.nextInt(20) == 0 ? "see note" : selectItem(measure.values),
            random.nextInt(20) == 0 ? "other" : measure.unit);
    if (random.nextInt(8) == 0) {
      fact.comparator(selectItem(List.of("<", "<=", ">", ">=")));
    }
  }
}
