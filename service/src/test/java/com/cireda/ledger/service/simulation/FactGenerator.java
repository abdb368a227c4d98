package com.cireda.ledger.service.simulation;

import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Generates new records, and redeliveries and revisions of earlier ones in any order. */
final class FactGenerator {
  static final int PATIENT_COUNT = 5;
  static final String METFORMIN = "860975";
  static final String SIMVASTATIN = "314231";

  private static final String WARFARIN = "11289";
  private static final int TIE_END = 1000;

  /** Above 10, so that the prefixes differ in length. */
  private static final int GROUP_COUNT = 12;

  private record Concept(Fact.Type type, String system, String code) {}

  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  private static final Concept METFORMIN_FILL =
      new Concept(Fact.Type.MEDICATION_DISPENSE, RXNORM, METFORMIN);
  private static final Concept DIABETES =
      new Concept(Fact.Type.CONDITION, "http://snomed.info/sct", "44054006");
  private static final Concept IRRELEVANT = new Concept(Fact.Type.PROCEDURE, "CPT", "1");
  private static final Map<String, List<Concept>> CONCEPTS_BY_SOURCE =
      Map.of(
          "lab", List.of(new Concept(Fact.Type.LAB, "http://loinc.org", "33914-3")),
          "pharmacy",
              List.of(
                  METFORMIN_FILL,
                  new Concept(Fact.Type.MEDICATION_DISPENSE, "urn:local", "unclassified"),
                  new Concept(Fact.Type.MEDICATION_DISPENSE, RXNORM, SIMVASTATIN),
                  new Concept(Fact.Type.MEDICATION_DISPENSE, RXNORM, "308182")),
          "linkedPharmacy", List.of(METFORMIN_FILL),
          "clinic",
              List.of(
                  DIABETES,
                  new Concept(Fact.Type.MEDICATION_ORDER, RXNORM, METFORMIN),
                  new Concept(Fact.Type.ALLERGY, RXNORM, "7984")),
          "claims", List.of(DIABETES, IRRELEVANT));

  private final Random random;
  private final int firstRevision;
  private final List<Fact> generated = new ArrayList<>();
  private int recordCount;

  FactGenerator(Random random) {
    this.random = random;
    firstRevision = random.nextInt(2);
  }

  static List<String> listSourceIds() {
    return CONCEPTS_BY_SOURCE.keySet().stream().sorted().toList();
  }

  Fact generateFact(String sourceId, long now) {
    List<Fact> earlier =
        generated.stream().filter(fact -> fact.getSourceId().equals(sourceId)).toList();
    Fact fact =
        earlier.isEmpty() || random.nextInt(5) < 2
            ? fillContent(
                Fact.newBuilder()
                    .setSourceId(sourceId)
                    .setPatientId(pickPatientId())
                    .setRecordId("g" + random.nextInt(GROUP_COUNT) + "/r" + recordCount++)
                    .setRevision(firstRevision + random.nextInt(4) / 3),
                now)
            : reviseFact(earlier.get(random.nextInt(earlier.size())), now);
    generated.add(fact);
    return fact;
  }

  /** Returns a row whose id two issuers use, or whose revisions the source cannot order. */
  Fact generateFiledFact(String sourceId, long now) {
    int number = random.nextInt(2);
    var fact =
        Fact.newBuilder()
            .setSourceId(sourceId)
            .setPatientId("p" + number)
            .setRevision(random.nextInt(1, 4));
    boolean isRetraction = random.nextInt(6) == 0;
    if (random.nextBoolean()) {
      int issuer = random.nextInt(2);
      fact.setRecordId("shared" + number)
          .setPatientId("p" + number * issuer)
          .getFilingBuilder()
          .setNamespace("issuer" + issuer);
    } else if (isRetraction) {
      fact.setRecordId("tied" + number).setRevision(TIE_END);
    } else {
      fact.setRecordId("tied" + number)
          .getFilingBuilder()
          .setTieFrom(1)
          .setTieTo(TIE_END)
          .setTieRule(Filing.TieRule.ARRIVAL);
    }
    return isRetraction ? fact.setStatus(Fact.Status.RETRACTED).build() : fillContent(fact, now);
  }

  /** Returns a fill of the last 90 days: metformin, a statin, a mixture of both, or warfarin. */
  Fact generateRefill(String patientId, long now) {
    var fill =
        Fact.newBuilder()
            .setSourceId("pharmacy")
            .setPatientId(patientId)
            .setRecordId("refill" + recordCount++)
            .setRevision(firstRevision)
            .setType(Fact.Type.MEDICATION_DISPENSE)
            .setSystem(RXNORM)
            .setCode(METFORMIN)
            .setValidFrom(now - TimeUnit.HOURS.toMicros(random.nextInt(90 * 24)))
            .setDaysSupply(random.nextInt(7, 31));
    switch (random.nextInt(5)) {
      case 0 -> fill.setCode(SIMVASTATIN);
      case 1 -> fill.setCode(WARFARIN).setDaysSupply(90);
      case 2 ->
          fill.addQualifiers("mixture")
              .addOtherCodings(Coding.newBuilder().setSystem(RXNORM).setCode(SIMVASTATIN));
      default -> {}
    }
    return fill.build();
  }

  String pickPatientId() {
    return "p" + random.nextInt(PATIENT_COUNT);
  }

  private Fact reviseFact(Fact previous, long now) {
    var key =
        Fact.newBuilder()
            .setSourceId(previous.getSourceId())
            .setPatientId(random.nextInt(5) == 0 ? pickPatientId() : previous.getPatientId())
            .setRecordId(previous.getRecordId())
            .setRevision(Math.max(firstRevision, previous.getRevision() + random.nextInt(-1, 3)));
    if (previous.getPrefix() || random.nextInt(8) == 0) {
      String prefix = previous.getRecordId().substring(0, previous.getRecordId().indexOf('/') + 1);
      return key.setRecordId(prefix).setPrefix(true).setStatus(Fact.Status.RETRACTED).build();
    }
    return switch (random.nextInt(6)) {
      case 0 -> previous;
      case 5 -> previous.getStatus() == Fact.Status.ACTIVE ? recodeFact(previous) : previous;
      case 1 -> key.setStatus(Fact.Status.RETRACTED).build();
      default -> fillContent(key, now);
    };
  }

  /** Repeats a revision with up to two other codings, of which the second can classify a drug. */
  private Fact recodeFact(Fact fact) {
    List<Coding> codings =
        List.of(
            Coding.newBuilder().setSystem("urn:local").setCode("other").build(),
            Coding.newBuilder()
                .setSystem(RXNORM)
                .setCode(fact.getRecordId().hashCode() % 2 == 0 ? METFORMIN : SIMVASTATIN)
                .build());
    int maxCount = fact.getType() == Fact.Type.MEDICATION_DISPENSE ? 2 : 1;
    return fact.toBuilder()
        .clearOtherCodings()
        .addAllOtherCodings(codings.subList(0, random.nextInt(maxCount + 1)))
        .build();
  }

  private Fact fillContent(Fact.Builder fact, long now) {
    List<Concept> concepts = CONCEPTS_BY_SOURCE.get(fact.getSourceId());
    Concept concept =
        random.nextInt(12) == 0
            ? IRRELEVANT
            : concepts.get(Math.floorMod(fact.getRecordId().hashCode(), concepts.size()));
    fact.setType(concept.type)
        .setSystem(concept.system)
        .setCode(concept.code)
        .setNegated(random.nextInt(12) == 0)
        .setValidFrom(now - TimeUnit.HOURS.toMicros(random.nextInt(-24, 45 * 24)));
    if (random.nextInt(6) == 0) {
      LocalDate day = LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(fact.getValidFrom()));
      boolean hasDay = random.nextBoolean();
      fact.setValidFromDate(hasDay ? day.toString() : YearMonth.from(day).toString())
          .setValidFrom(
              TimeUnit.DAYS.toMicros((hasDay ? day : day.withDayOfMonth(1)).toEpochDay()));
    }
    switch (concept.type) {
      case LAB ->
          fact.setValue(20 + 10 * random.nextInt(4))
              .setComparator(random.nextInt(8) == 0 ? "<" : "");
      case MEDICATION_DISPENSE -> fact.setDaysSupply(random.nextInt(1, 31));
      default -> {
        if (random.nextInt(4) == 0) {
          fact.setValidTo(now + TimeUnit.HOURS.toMicros(random.nextInt(-48, 240)));
        }
      }
    }
    return fact.build();
  }
}
