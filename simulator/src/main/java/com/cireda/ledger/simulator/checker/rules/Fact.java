package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Identifier;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Observation;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One revision of a source record, normalized so that equal content gives equal objects.
 *
 * @param validFromEnd the end of the year, month or day that a partial {@code validFrom} denotes,
 *     or {@code validFrom} itself
 * @param validFromDay the text of a {@code validFrom} that is a full date without a time
 * @param validToStart the start of the day that a date-only {@code validTo} includes, or {@code
 *     validTo} itself
 * @param validTo {@link Micros#NEVER} if open
 * @param author the clinician of an active finding; otherwise empty
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Fact(
    String sourceId,
    String patientId,
    String recordId,
    long revision,
    String status,
    String type,
    String system,
    String code,
    @Nullable Double number,
    @Nullable String text,
    String unit,
    String comparator,
    long validFrom,
    long validFromEnd,
    @Nullable String validFromDay,
    long validToStart,
    long validTo,
    @Nullable Integer daysSupply,
    boolean negated,
    List<String> qualifiers,
    String author) {
  public static final String ACTIVE = "active";
  public static final String REASSIGNED = "reassigned";
  public static final String FINDING_SOURCE_ID = "cireda:visit";

  public static Fact of(String sourceId, Observation row, ZoneId zone) {
    String status = Objects.requireNonNullElse(row.status(), ACTIVE);
    if (!status.equals(ACTIVE)) {
      return ofTombstone(sourceId, row.patientId(), row.recordId(), row.revision(), status);
    }
    String validFrom = Objects.requireNonNull(row.validFrom(), "validFrom");
    return new Fact(
        sourceId,
        row.patientId(),
        row.recordId(),
        row.revision(),
        ACTIVE,
        Objects.requireNonNullElse(row.type(), ""),
        Objects.requireNonNullElse(row.system(), ""),
        Objects.requireNonNullElse(row.code(), ""),
        row.value() instanceof Number number ? number.doubleValue() : null,
        row.value() instanceof String text ? text : null,
        Objects.requireNonNullElse(row.unit(), ""),
        Objects.requireNonNullElse(row.comparator(), "="),
        parseTime(validFrom, zone, 0),
        parseTime(validFrom, zone, 1),
        validFrom.length() == 10 ? validFrom : null,
        row.validTo() == null ? Micros.NEVER : parseTime(row.validTo(), zone, 0),
        row.validTo() == null ? Micros.NEVER : parseTime(row.validTo(), zone, 1),
        row.daysSupply(),
        row.negated(),
        row.qualifiers(),
        sourceId.equals(FINDING_SOURCE_ID) ? Objects.requireNonNullElse(row.author(), "") : "");
  }

  /** Returns a revision without content: a retraction or a reassignment to another patient. */
  public static Fact ofTombstone(
      String sourceId, String patientId, String recordId, long revision, String status) {
    return new Fact(
        sourceId, patientId, recordId, revision, status, "", "", "", null, null, "", "=", 0, 0,
        null, 0, 0, null, false, List.of(), "");
  }

  /** Parses a timestamp, or the start of the period {@code periodOffset} after a partial date. */
  public static long parseTime(String text, ZoneId zone, int periodOffset) {
    if (text.length() > 10) {
      return Micros.parse(text);
    }
    LocalDate date = LocalDate.parse((text + "-01-01").substring(0, 10));
    ChronoUnit precision =
        switch (text.length()) {
          case 4 -> ChronoUnit.YEARS;
          case 7 -> ChronoUnit.MONTHS;
          default -> ChronoUnit.DAYS;
        };
    return Micros.of(date.plus(periodOffset, precision).atStartOfDay(zone).toInstant());
  }

  public boolean isActive() {
    return status.equals(ACTIVE);
  }

  public boolean isFinding() {
    return sourceId.equals(FINDING_SOURCE_ID);
  }

  /**
   * Compares two findings, whose record ids are DEVICEID/SEQUENCE. Across devices, their starts
   * decide.
   */
  boolean wasRecordedBefore(Fact other) {
    int sequenceIndex = recordId.lastIndexOf('/') + 1;
    return isFromSameDevice(other)
        ? Long.parseLong(recordId.substring(sequenceIndex))
            < Long.parseLong(other.recordId.substring(sequenceIndex))
        : validFrom < other.validFrom;
  }

  boolean isFromSameDevice(Fact other) {
    return other.isFinding()
        && recordId.regionMatches(0, other.recordId, 0, recordId.lastIndexOf('/') + 1);
  }

  /** Whether some rule could read this fact. */
  public boolean isRelevant() {
    return isMedication()
        || type.equals("allergy")
        || !ValueSet.findAll(this).isEmpty()
        || ValueSet.isUnclassified(this);
  }

  /**
   * Whether it is in a value set. The other relevant facts matter only beside an allergy or an
   * unknown code.
   */
  public boolean isReadByRule() {
    return !ValueSet.findAll(this).isEmpty();
  }

  /** Returns the time from which a chart need not show this fact. */
  public long computeChartEnd() {
    long yearEnd = validFrom + 365 * Micros.DAY;
    if (negated && !isTest()) {
      return isFinding() && isMedication() ? Micros.NEVER : Micros.MIN;
    }
    return switch (type) {
      case "lab", "vital" -> yearEnd;
      case "claim" -> system.endsWith("icd-10-cm") ? yearEnd : Micros.MIN;
      case "medicationDispense" ->
          daysSupply == null ? Micros.MIN : validFrom + (daysSupply + 30) * Micros.DAY;
      case "condition" -> expiresLikeClaim() && !code.startsWith("Z88") ? yearEnd : validTo;
      case "medicationOrder", "medicationStatement", "allergy" -> validTo;
      default -> Micros.MIN;
    };
  }

  public Identifier getIdentifier() {
    return new Identifier(sourceId, patientId);
  }

  public Evidence toEvidence() {
    return new Evidence(sourceId, recordId, revision);
  }

  public static Set<Evidence> collectEvidence(Collection<Fact> facts) {
    return facts.stream().map(Fact::toEvidence).collect(Collectors.toSet());
  }

  /** Whether this is the revision that {@code item} cites, or a higher one of its record. */
  public boolean isRevisionOf(Evidence item) {
    return sourceId.equals(item.sourceId())
        && recordId.equals(item.recordId())
        && revision >= item.revision();
  }

  boolean isVariantOf(Fact other) {
    return recordId.equals(other.recordId)
        && getIdentifier().equals(other.getIdentifier())
        && !equals(other);
  }

  public boolean isMedication() {
    return type.startsWith("medication");
  }

  public boolean isTest() {
    return type.equals("lab") || type.equals("vital");
  }

  boolean isEvent() {
    return switch (type) {
      case "procedure", "encounter", "claim", "condition" -> true;
      default -> false;
    };
  }

  public boolean isDispense() {
    return type.equals("medicationDispense");
  }

  boolean hasYearOrMonthPrecision() {
    return validFromEnd - validFrom > 2 * Micros.DAY;
  }

  boolean hasUnknownSupply() {
    return isDispense()
        && (daysSupply == null || daysSupply == 0)
        && (validTo == Micros.NEVER || validTo == validFrom);
  }

  /** Whether this is the diagnosis of an encounter, which has no end and is an event. */
  boolean isEncounterDiagnosis() {
    return type.equals("condition")
        && validTo == Micros.NEVER
        && qualifiers.contains("encounterDiagnosis");
  }

  /** Whether this is a current diagnosis for 365 days. */
  boolean expiresLikeClaim() {
    return type.equals("claim") || (isEncounterDiagnosis() && !qualifiers.contains("active"));
  }

  /** An unknown supply counts as 30 days. */
  long getSupplyEnd() {
    if (daysSupply != null && daysSupply != 0) {
      return validFrom + daysSupply * Micros.DAY;
    }
    return validTo == Micros.NEVER || validTo == validFrom ? validFrom + 30 * Micros.DAY : validTo;
  }

  String getCodeKey() {
    return system + "|" + code.replace(".", "");
  }

  /** Hashes what an item of evidence shows, which names no patient. */
  public int hashContent() {
    return Objects.hash(
        toEvidence(),
        type,
        system,
        code,
        number,
        text,
        unit,
        comparator,
        validFrom,
        validFromEnd,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        author);
  }

  Fact withCoding(String newSystem, String newCode) {
    return new Fact(
        sourceId,
        patientId,
        recordId,
        revision,
        status,
        type,
        newSystem,
        newCode,
        number,
        text,
        unit,
        comparator,
        validFrom,
        validFromEnd,
        validFromDay,
        validToStart,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        author);
  }

  Fact withValidFrom(long time) {
    return new Fact(
        sourceId,
        patientId,
        recordId,
        revision,
        status,
        type,
        system,
        code,
        number,
        text,
        unit,
        comparator,
        time,
        time,
        null,
        validToStart,
        validTo,
        daysSupply,
        negated,
        qualifiers,
        author);
  }
}
