package com.cireda.ledger.engine.patient;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.PatientDescription;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.SourcePatientOrBuilder;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What one record of a source says about its patient.
 *
 * @param identifiers at least one; the first is preferred for a new patient
 * @param demographics with an empty string for each field that is not stated
 * @param statedAt the source's own time of the statement; without it, arrival orders statements
 * @param strongIds identifiers that are the same in every source, as {@link #formatStrongId} writes
 *     them
 * @param isLocalTime whether {@code statedAt} was read in the source's time zone
 * @param version if not 0, orders two statements unless both have {@code statedAt}
 * @param middleName further given names that the name omits, or empty
 * @param isMultipleBirth whether the record states that the patient is a twin or a triplet
 * @param removedIdTypes the types of strong identifier of which the patient has at most the stated
 *     one
 * @param aliases each has a further or former name, or such strong identifiers
 */
public record PatientStatement(
    List<Id> identifiers,
    Purpose purpose,
    Demographics demographics,
    VitalStatus vitalStatus,
    OptionalLong statedAt,
    List<String> strongIds,
    boolean isLocalTime,
    long version,
    String middleName,
    boolean isMultipleBirth,
    List<String> removedIdTypes,
    List<PatientDescription> aliases) {

  /** These are never issued, and usually mask or replace a number. */
  private static final Pattern UNISSUED_SSN = Pattern.compile("(000|99999)\\d+|\\d{5}0000");

  /** A placeholder states nothing. */
  public PatientStatement {
    demographics = Placeholders.removePlaceholders(demographics);
  }

  /** Creates a statement that only {@code statedAt} orders. */
  public PatientStatement(
      List<Id> identifiers,
      Purpose purpose,
      Demographics demographics,
      VitalStatus vitalStatus,
      OptionalLong statedAt,
      List<String> strongIds) {
    this(
        identifiers,
        purpose,
        demographics,
        vitalStatus,
        statedAt,
        strongIds,
        false,
        0,
        "",
        false,
        List.of(),
        List.of());
  }

  /**
   * Returns the patient's strong identifiers after this statement. An outdated one only fills in
   * those that no later one can have removed.
   */
  public List<String> mergeStrongIds(SourcePatientOrBuilder known, boolean isOutdated) {
    Predicate<String> isKept = id -> !removedIdTypes.contains(getStrongIdType(id));
    return isOutdated
        ? mergeStrongIds(known.getStrongIdsList(), strongIds.stream().filter(isKept).toList())
        : mergeStrongIds(strongIds, known.getStrongIdsList().stream().filter(isKept).toList());
  }

  /** Returns the patient's middle name after this statement. */
  public String mergeMiddleName(SourcePatient known) {
    boolean keepsName =
        demographics.getName().isEmpty()
            || DemographicMatch.hasEqualNames(demographics, known.getCurrent());
    return middleName.isEmpty() && keepsName ? known.getMiddleName() : middleName;
  }

  /** A patient number with its assigning authority, which may be empty. */
  public record Id(String value, String authority) {
    /** Returns the patient id that it takes when another authority has the plain number. */
    public String formatQualified() {
      return value + '^' + authority;
    }

    public static boolean isQualified(String patientId) {
      return patientId.contains("^");
    }
  }

  /** Why the record describes the patient. */
  public enum Purpose {
    /** Only the patient id is needed. Nothing is saved. */
    LOOKUP,
    /**
     * As a lookup, for a quarantined record. It can make an unlinked patient a candidate, and links
     * nobody.
     */
    HINT,
    /** The demographics identify the subject of other content, such as a result. */
    REFERENCE,
    /** The demographics are the content, and may correct the member's. */
    UPDATE
  }

  /** {@code UNKNOWN} withdraws the source's own report of a death, but disputes no other. */
  public enum VitalStatus {
    UNCHANGED,
    UNKNOWN,
    ALIVE,
    DECEASED
  }

  public boolean withdrawsDeath() {
    return vitalStatus == VitalStatus.UNKNOWN || vitalStatus == VitalStatus.ALIVE;
  }

  /**
   * Returns empty for a placeholder such as 999-99-9999, XXX-XX-1234 or 5.21488E+08. The value
   * itself is never stored.
   */
  public static Optional<String> formatStrongId(String type, String value) {
    String normalized = value.replaceAll("[^\\p{Alnum}]", "").toUpperCase(Locale.ROOT);
    if (normalized.length() < 9
        || normalized.chars().distinct().count() == 1
        || normalized.chars().noneMatch(Character::isDigit)
        || normalized.startsWith("XXX")
        || value.contains("E+")
        || (type.equals("socialSecurityNumber") && UNISSUED_SSN.matcher(normalized).matches())) {
      return Optional.empty();
    }
    return Optional.of(type + ':' + Keys.computeDigest(normalized));
  }

  /**
   * Returns one strong identifier per type, in order of type. {@code preferred} takes precedence.
   */
  public static List<String> mergeStrongIds(List<String> preferred, List<String> others) {
    var strongIdsByType = new TreeMap<String, String>();
    Iterables.concat(others, preferred).forEach(id -> strongIdsByType.put(getStrongIdType(id), id));
    return List.copyOf(strongIdsByType.values());
  }

  public static String getStrongIdType(String strongId) {
    return strongId.substring(0, strongId.indexOf(':'));
  }
}
