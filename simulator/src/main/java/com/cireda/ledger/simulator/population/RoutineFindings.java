package com.cireda.ledger.simulator.population;

import static com.cireda.ledger.simulator.population.Concept.ofLab;
import static com.cireda.ledger.simulator.population.Concept.ofVital;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The bulk of a chart: findings that fire no rule. */
final class RoutineFindings {
  private static final int MAX_AGE_DAYS = 365;
  private static final int MAX_CLAIM_DELAY_DAYS = 45;

  private static final List<Finding> LABS =
      List.of(
          createMeasurement(ofLab("2345-7", "mg/dL"), 70, 180),
          createMeasurement(ofLab("2951-2", "mmol/L"), 133, 146),
          createMeasurement(ofLab("718-7", "g/dL"), 10, 17),
          createMeasurement(ofLab("3094-0", "mg/dL"), 7, 30),
          createMeasurement(ofLab("6690-2", "10*3/uL"), 4, 12),
          createMeasurement(ofLab("777-3", "10*3/uL"), 140, 420),
          createMeasurement(ofLab("2093-3", "mg/dL"), 130, 260),
          createMeasurement(ofLab("1742-6", "U/L"), 8, 60),
          // Rules read these two, but results this old and normal change no conclusion.
          new Finding(ofLab("2823-3", "mmol/L"), 3.6, 5.0, 100, MAX_AGE_DAYS),
          new Finding(ofLab("33914-3", "mL/min/{1.73_m2}"), 50, 95, 150, MAX_AGE_DAYS));

  private static final List<Finding> VITALS =
      List.of(
          createMeasurement(ofVital("8480-6", "mm[Hg]"), 100, 165),
          createMeasurement(ofVital("8462-4", "mm[Hg]"), 58, 98),
          createMeasurement(ofVital("8867-4", "/min"), 52, 104),
          createMeasurement(ofVital("59408-5", "%"), 90, 99));

  static final List<Finding> DISPENSES =
      Stream.of("197361", "966222", "313782", "310798", "745679", "863669", "866412", "665078")
          .map(code -> Finding.of(Concept.ofDispense(code), 0, MAX_AGE_DAYS))
          .toList();

  private static final List<Finding> CONDITIONS =
      Stream.of("59621000", "55822004", "239873007", "271737000", "40055000", "64859006")
          .map(code -> Finding.of(Concept.ofCondition(code), 0, MAX_AGE_DAYS))
          .toList();

  private static final List<Finding> ENCOUNTERS =
      Stream.of("185349003", "162673000", "390906007")
          .map(code -> new Concept(SourceKind.ADT, "encounter", Concept.SNOMED, code, null))
          .map(concept -> Finding.of(concept, 0, MAX_AGE_DAYS))
          .toList();

  private static final List<Concept> CLAIM_CONCEPTS =
      Stream.concat(
              Stream.of(
                      "99212", "99213", "99214", "99215", "99348", "99349", "36415", "85025",
                      "93000", "71046", "97110", "97530", "92014", "81001", "84443", "90662")
                  .map(code -> Concept.ofClaim(Concept.CPT, code)),
              Stream.of(
                      "I10", "E78.5", "M17.11", "K21.9", "E03.9", "J44.9", "M54.50", "H25.13",
                      "N39.0", "D64.9", "G47.33", "R53.83", "Z00.00", "E55.9", "M81.0", "R06.02")
                  .map(code -> Concept.ofClaim(Concept.ICD_10_CM, code)))
          .toList();

  private static final List<Finding> CLAIMS =
      CLAIM_CONCEPTS.stream().map(concept -> Finding.of(concept, 0, MAX_AGE_DAYS)).toList();

  private RoutineFindings() {}

  static Set<String> listUnreadTestCodes() {
    return LABS.stream()
        .filter(finding -> finding.minAgeDays() == 0)
        .map(finding -> finding.concept().code())
        .collect(Collectors.toSet());
  }

  /** Selects a finding up to a year old. */
  static Finding selectHistorical(SourceKind kind, RandomGenerator random) {
    List<Finding> findings =
        switch (kind) {
          case LAB -> LABS;
          case PHARMACY -> DISPENSES;
          case CLINIC -> CONDITIONS;
          case CLAIMS -> CLAIMS;
          case ADT -> ENCOUNTERS;
          case HOME -> VITALS;
        };
    return findings.get(random.nextInt(findings.size()));
  }

  /** Selects a finding as a feed delivers it now: a claim is up to 45 days late. */
  static Finding selectRecent(SourceKind kind, RandomGenerator random) {
    Finding finding;
    do {
      finding = selectHistorical(kind, random);
    } while (finding.minAgeDays() > 0);
    return finding.withAgeDays(0, kind == SourceKind.CLAIMS ? MAX_CLAIM_DELAY_DAYS - 1 : 0);
  }

  private static Finding createMeasurement(Concept concept, double minValue, double maxValue) {
    return new Finding(concept, minValue, maxValue, 0, MAX_AGE_DAYS);
  }
}
