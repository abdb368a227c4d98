package com.cireda.ledger.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a clinician measured or learned at a visit.
 *
 * @param type vital, allergy or medicationStatement
 * @param validFrom null for the time at which it is recorded
 * @param recordId only in a retraction, the id of the finding that it withdraws
 * @param securityLabels those of the chart's item that it is about, or null
 */
public record Finding(
    String type,
    String system,
    String code,
    @Nullable String display,
    @Nullable Double value,
    @Nullable String unit,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean negated,
    @Nullable Instant validFrom,
    @Nullable Instant validTo,
    @Nullable String recordId,
    @Nullable List<String> securityLabels) {
  public Finding(
      String type,
      String system,
      String code,
      @Nullable String display,
      @Nullable Double value,
      @Nullable String unit,
      boolean negated,
      @Nullable Instant validFrom,
      @Nullable Instant validTo,
      @Nullable String recordId) {
    this(type, system, code, display, value, unit, negated, validFrom, validTo, recordId, null);
  }

  public Finding(
      String type,
      String system,
      String code,
      @Nullable String display,
      @Nullable Double value,
      @Nullable String unit,
      boolean negated,
      @Nullable Instant validFrom,
      @Nullable Instant validTo) {
    this(type, system, code, display, value, unit, negated, validFrom, validTo, null);
  }

  /** Names a finding of a chart or a recommendation, in order to retract it. */
  public static Finding ofRecorded(Recommendation.Evidence fact) {
    return new Finding(
        Objects.requireNonNull(fact.type(), "type"),
        Objects.requireNonNull(fact.system(), "system"),
        Objects.requireNonNull(fact.code(), "code"),
        fact.display(),
        fact.value() instanceof Number number ? number.doubleValue() : null,
        fact.unit(),
        fact.negated(),
        null,
        null,
        fact.recordId());
  }

  public static Finding ofVital(Coding sign, double value, String unit) {
    return new Finding(
        "vital", sign.system(), sign.code(), sign.display(), value, unit, false, null, null);
  }

  public static Finding ofAllergy(Coding allergen) {
    return new Finding(
        "allergy",
        allergen.system(),
        allergen.code(),
        allergen.display(),
        null,
        null,
        false,
        null,
        null);
  }

  /** The rules count the drug as taken until {@code validTo}, even after its order ends. */
  public static Finding ofTaking(Coding drug, Instant validTo) {
    return new Finding(
        "medicationStatement",
        drug.system(),
        drug.code(),
        drug.display(),
        null,
        null,
        false,
        null,
        validTo);
  }

  public static Finding ofStopped(Coding drug) {
    return new Finding(
        "medicationStatement",
        drug.system(),
        drug.code(),
        drug.display(),
        null,
        null,
        true,
        null,
        null);
  }

  public Finding withRecordId(String id) {
    return new Finding(
        type, system, code, display, value, unit, negated, validFrom, validTo, id, securityLabels);
  }

  public Finding withSecurityLabels(List<String> labels) {
    return new Finding(
        type,
        system,
        code,
        display,
        value,
        unit,
        negated,
        validFrom,
        validTo,
        recordId,
        List.copyOf(labels));
  }

  /** Returns this finding with {@code time} as its start, unless it has one. */
  public Finding withDefaultTime(Instant time) {
    return new Finding(
        type,
        system,
        code,
        display,
        value,
        unit,
        negated,
        Objects.requireNonNullElse(validFrom, time),
        validTo,
        recordId,
        securityLabels);
  }
}
