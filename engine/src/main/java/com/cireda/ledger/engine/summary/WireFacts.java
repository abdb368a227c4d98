package com.cireda.ledger.engine.summary;

import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.protocol.Wire;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Converts facts to and from the compact sync, which has the content and omissions of their JSON.
 */
public final class WireFacts {
  private static final long MIN_MICROS = toMicros("0001-01-01T00:00:00Z");
  private static final long MAX_MICROS = toMicros("+10000-01-01T00:00:00Z") - 1;

  private WireFacts() {}

  /** Limits {@code micros} to the times that RFC 3339 can express. */
  public static long clampTime(long micros) {
    return Math.clamp(micros, MIN_MICROS, MAX_MICROS);
  }

  public static Wire.Fact.Builder encodeFact(Fact fact) {
    Wire.Fact.Builder wire =
        Wire.Fact.newBuilder()
            .setSourceId(fact.getSourceId())
            .setPatientId(fact.getPatientId())
            .setRecordId(fact.getRecordId())
            .setRevision(fact.getRevision())
            .setStatusValue(fact.getStatusValue())
            .setSystemTime(fact.getSystemTime());
    setIfPositive(fact.getTypeValue(), wire::setTypeValue);
    setIfNotEmpty(fact.getSystem(), wire::setSystem);
    setIfNotEmpty(fact.getCode(), wire::setCode);
    setIfNotEmpty(fact.getDisplay(), wire::setDisplay);
    setIfNotEmpty(fact.getCodeName(), wire::setCodeName);
    setIfNotEmpty(fact.getComparator(), wire::setComparator);
    setIfNotEmpty(fact.getValueText(), wire::setValueText);
    setIfNotEmpty(fact.getUnit(), wire::setUnit);
    setIfNotEmpty(fact.getDirections(), wire::setDirections);
    setIfNotEmpty(fact.getPrescriber(), wire::setPrescriber);
    setIfNotEmpty(fact.getDetails(), wire::setDetails);
    setIfNotEmpty(fact.getAuthor(), wire::setAuthor);
    fact.getQualifiersList().forEach(wire::addQualifiers);
    fact.getSecurityLabelsList().forEach(wire::addSecurityLabels);
    for (Coding coding : fact.getOtherCodingsList()) {
      Wire.Coding.Builder other =
          wire.addOtherCodingsBuilder().setSystem(coding.getSystem()).setCode(coding.getCode());
      setIfNotEmpty(coding.getDisplay(), other::setDisplay);
    }
    if (fact.hasValue()) {
      wire.setValueNumber(fact.getValue());
    }
    if (fact.hasDaysSupply()) {
      wire.setDaysSupply(fact.getDaysSupply());
    }
    if (fact.getReissueRevision() != 0) {
      wire.setReissueRevision(fact.getReissueRevision());
    }
    if (fact.getPrefix()) {
      wire.setPrefix(true);
    }
    if (fact.getNegated()) {
      wire.setNegated(true);
    }
    setValidPeriod(wire, fact);
    return wire;
  }

  private static void setValidPeriod(Wire.Fact.Builder wire, Fact fact) {
    if (fact.getStatus() == Fact.Status.ACTIVE || fact.getValidFrom() != 0) {
      wire.setValidFromTime(clampTime(fact.getValidFrom()));
    }
    if (fact.hasValidTo()) {
      wire.setValidToTime(clampTime(fact.getValidTo()));
    }
    // A date replaces the time in its oneof.
    setIfNotEmpty(fact.getValidFromDate(), wire::setValidFromDate);
    setIfNotEmpty(fact.getValidToDate(), wire::setValidToDate);
  }

  /** Returns a fact with the same JSON as the argument of {@link #encodeFact}. */
  public static Fact.Builder decodeFact(Wire.Fact wire) {
    Fact.Builder fact =
        Fact.newBuilder()
            .setSourceId(wire.getSourceId())
            .setPatientId(wire.getPatientId())
            .setRecordId(wire.getRecordId())
            .setRevision(wire.getRevision())
            .setReissueRevision(wire.getReissueRevision())
            .setStatusValue(wire.getStatusValue())
            .setSystemTime(wire.getSystemTime())
            .setTypeValue(wire.getTypeValue())
            .setSystem(wire.getSystem())
            .setCode(wire.getCode())
            .setDisplay(wire.getDisplay())
            .setCodeName(wire.getCodeName())
            .setComparator(wire.getComparator())
            .setValueText(wire.getValueText())
            .setUnit(wire.getUnit())
            .setDirections(wire.getDirections())
            .setPrescriber(wire.getPrescriber())
            .setDetails(wire.getDetails())
            .setAuthor(wire.getAuthor())
            .setPrefix(wire.getPrefix())
            .setNegated(wire.getNegated())
            .setValidFrom(wire.getValidFromTime())
            .setValidFromDate(wire.getValidFromDate())
            .setValidToDate(wire.getValidToDate());
    wire.getQualifiersList().forEach(fact::addQualifiers);
    wire.getSecurityLabelsList().forEach(fact::addSecurityLabels);
    for (Wire.Coding coding : wire.getOtherCodingsList()) {
      fact.addOtherCodings(
          Coding.newBuilder()
              .setSystem(coding.getSystem())
              .setCode(coding.getCode())
              .setDisplay(coding.getDisplay()));
    }
    if (wire.hasValueNumber()) {
      fact.setValue(wire.getValueNumber());
    }
    if (wire.hasDaysSupply()) {
      fact.setDaysSupply(wire.getDaysSupply());
    }
    if (wire.hasValidToTime()) {
      fact.setValidTo(wire.getValidToTime());
    }
    return fact;
  }

  public static void setIfNotEmpty(String value, Consumer<String> setter) {
    if (!value.isEmpty()) {
      setter.accept(value);
    }
  }

  public static void setIfPositive(int value, IntConsumer setter) {
    if (value > 0) {
      setter.accept(value);
    }
  }

  private static long toMicros(String time) {
    return TimeUnit.SECONDS.toMicros(Instant.parse(time).getEpochSecond());
  }
}
