package com.cireda.ledger.simulator.checker.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of an observations request; in a facts reply it also has a source and a system time. */
public record Observation(
    @Nullable String sourceId,
    String patientId,
    String recordId,
    long revision,
    @Nullable String status,
    @Nullable String type,
    @Nullable String system,
    @Nullable String code,
    @Nullable Object value,
    @Nullable String unit,
    @Nullable String comparator,
    @Nullable String validFrom,
    @Nullable String validTo,
    @Nullable Integer daysSupply,
    boolean negated,
    List<String> qualifiers,
    @Nullable String author,
    @Timestamp long systemTime) {

  /** The body of {@code POST /v1/sources/{id}/observations}. */
  public record Batch(List<Observation> observations) {}
}
