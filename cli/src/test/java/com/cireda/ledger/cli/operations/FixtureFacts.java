package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.api.Observation;
import java.time.Instant;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The observations of {@link FixtureWorkload}, valid from {@code start}. */
record FixtureFacts(Instant start) {
  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";

  Observation createMetforminOrder(String patientId) {
    return createMetforminOrder(patientId, start.toString());
  }

  Observation createMetforminOrder(String patientId, String validFrom) {
    return Observation.builder(patientId, "metformin-" + patientId, 1)
        .type("medicationOrder")
        .code(RXNORM, "860975")
        .validFrom(validFrom)
        .build();
  }

  Observation createEgfr(String patientId, long revision, Object value) {
    return createEgfrBuilder(patientId, "egfr-" + patientId, revision, value).build();
  }

  Observation.Builder createEgfrBuilder(
      String patientId, String recordId, long revision, Object value) {
    return Observation.builder(patientId, recordId, revision)
        .type("lab")
        .code("http://loinc.org", "33914-3")
        .value(value, "mL/min/{1.73_m2}")
        .validFrom(start.toString());
  }

  /** A report of a source that orders its results only by {@code reissueRevision}. */
  Observation createReissuedEgfr(long reissueRevision, double value) {
    return createEgfrBuilder("revised", "reissued", 1, value)
        .reissueRevision(reissueRevision)
        .build();
  }

  Observation createDiabetesClaim(String patientId, String recordId, long revision) {
    return Observation.builder(patientId, recordId, revision)
        .type("claim")
        .code("http://hl7.org/fhir/sid/icd-10-cm", "E11.9")
        .validFrom(start.toString())
        .build();
  }

  /**
   * Returns more supporting and contradicting evidence than a version lists. It compresses well.
   */
  Observation[] createLargeOrders(String patientId) {
    return IntStream.range(0, 20)
        .mapToObj(index ->
            Observation.builder(patientId, "large-" + index, 1)
                .type("medicationOrder")
                .code(RXNORM, "860975")
                .negated(index % 2 == 0)
                .display("d".repeat(16_000))
                .validFrom(start.toString())
                .build())
        .toArray(Observation[]::new);
  }

  /** Returns one fact of each type, with every optional field and with partial dates. */
  Observation[] createEveryType(String patientId) {
    return Stream.of(
            "lab",
            "vital",
            "medicationOrder",
            "medicationDispense",
            "medicationStatement",
            "condition",
            "allergy",
            "encounter",
            "procedure",
            "claim")
        .map(type ->
            Observation.builder(patientId, type + "-" + patientId, 1)
                .type(type)
                .code("urn:local", type)
                .display("Zoë's " + type)
                .value(-0.5, "mg")
                .comparator("<=")
                .daysSupply(30)
                .negated(true)
                .qualifier("topical")
                .validFrom("1969-03")
                .validTo("2026")
                .build())
        .toArray(Observation[]::new);
  }
}
