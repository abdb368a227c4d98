package com.cireda.ledger.cli.acceptance;

import com.cireda.ledger.client.api.Observation;
import java.time.Duration;
import java.time.Instant;

/** Creates observations about one patient, with valid times shortly before {@code now}. */
public record Facts(String patientId, Instant now) {
  public static final String LOINC = "http://loinc.org";
  static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  static final String SNOMED = "http://snomed.info/sct";
  public static final String METFORMIN = "860975";
  static final String LISINOPRIL = "314076";
  static final String DIABETES = "44054006";

  public Observation.Builder createBuilder(
      String record, long revision, String type, String system, String code) {
    return Observation.builder(patientId, toRecordId(record), revision)
        .type(type)
        .code(system, code)
        .validFrom(formatHoursAgo(1));
  }

  public Observation createOrder(String code) {
    return createBuilder(code, 1, "medicationOrder", RXNORM, code).build();
  }

  Observation createFill(String code, int daysAgo, int daysSupply) {
    return createBuilder(code + "-" + daysAgo, 1, "medicationDispense", RXNORM, code)
        .validFrom(formatHoursAgo(24L * daysAgo))
        .daysSupply(daysSupply)
        .build();
  }

  Observation createCondition(String code) {
    return createBuilder(code, 1, "condition", SNOMED, code).build();
  }

  public Observation createEgfr(long revision, double value) {
    return createEgfr(revision, "=", value);
  }

  Observation createEgfr(long revision, String comparator, double value) {
    return createBuilder("egfr", revision, "lab", LOINC, "33914-3")
        .comparator(comparator)
        .value(value, "mL/min/{1.73_m2}")
        .build();
  }

  public Observation createPotassium(String record, long revision, double value) {
    return createBuilder(record, revision, "lab", LOINC, "2823-3").value(value, "mmol/L").build();
  }

  /** Creates a result that no rule reads. */
  Observation createSodium(int index) {
    return createBuilder("sodium-" + index, 1, "lab", LOINC, "2951-2").value(140, "mmol/L").build();
  }

  public Observation createRetraction(String record, long revision) {
    return Observation.ofRetraction(patientId, toRecordId(record), revision);
  }

  String formatHoursAgo(long hours) {
    return now.minus(Duration.ofHours(hours)).toString();
  }

  private String toRecordId(String record) {
    return patientId + "-" + record;
  }
}
