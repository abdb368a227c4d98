package com.cireda.ledger.simulator.population;

import org.jspecify.annotations.Nullable;

/** What a fact states, and the kind of source that reports it. */
public record Concept(
    SourceKind kind,
    String type,
    String system,
    String code,
    @Nullable String unit,
    @Nullable String display) {
  static final String LOINC = "http://loinc.org";
  static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  static final String SNOMED = "http://snomed.info/sct";
  static final String ICD_10_CM = "http://hl7.org/fhir/sid/icd-10-cm";
  static final String CPT = "http://www.ama-assn.org/go/cpt";
  static final Concept INPATIENT_STAY =
      new Concept(
          SourceKind.ADT,
          "encounter",
          "http://terminology.hl7.org/CodeSystem/v3-ActCode",
          "IMP",
          null);

  public Concept(SourceKind kind, String type, String system, String code, @Nullable String unit) {
    this(kind, type, system, code, unit, null);
  }

  Concept withCoding(String newCode, String newDisplay) {
    return new Concept(kind, type, system, newCode, unit, newDisplay);
  }

  static Concept ofLab(String code, String unit) {
    return new Concept(SourceKind.LAB, "lab", LOINC, code, unit);
  }

  static Concept ofVital(String code, String unit) {
    return new Concept(SourceKind.HOME, "vital", LOINC, code, unit);
  }

  static Concept ofOrder(String code) {
    return new Concept(SourceKind.CLINIC, "medicationOrder", RXNORM, code, null);
  }

  static Concept ofDispense(String code) {
    return new Concept(SourceKind.PHARMACY, "medicationDispense", RXNORM, code, null);
  }

  static Concept ofCondition(String code) {
    return new Concept(SourceKind.CLINIC, "condition", SNOMED, code, null);
  }

  static Concept ofAllergy(String code) {
    return new Concept(SourceKind.CLINIC, "allergy", RXNORM, code, null);
  }

  static Concept ofClaim(String system, String code) {
    return new Concept(SourceKind.CLAIMS, "claim", system, code, null);
  }
}
