package com.cireda.ledger.client.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one record of a source says about its patient. Null fields are not stated.
 *
 * @param purpose lookup, hint, reference (the default) or update, which may correct the member
 * @param vitalStatus alive, deceased, or unknown, which withdraws the source's own report of a
 *     death
 * @param localTime whether {@code statedAt} was read in the source's time zone
 * @param version rises with each statement, and orders two unless both have {@code statedAt}
 * @param middleName further given names that {@code name} omits, which tell twins apart
 * @param multipleBirth whether the patient is a twin or a triplet
 * @param removeNumbers the types of number of which the patient has at most the stated one
 * @param aliases at most 8; they make the patient a candidate of a member, and link nobody
 */
public record PatientStatement(
    String patientId,
    @Nullable String authority,
    @Nullable List<PatientNumber> otherIds,
    @Nullable String purpose,
    @Nullable String name,
    @Nullable String birthDate,
    @Nullable String sex,
    @Nullable String vitalStatus,
    @Nullable String deceasedAt,
    @Nullable String statedAt,
    @Nullable String medicareNumber,
    @Nullable String socialSecurityNumber,
    @Nullable Boolean localTime,
    @Nullable Long version,
    @Nullable String middleName,
    @Nullable Boolean multipleBirth,
    @Nullable List<String> removeNumbers,
    @Nullable List<Alias> aliases) {
  public static final String MEDICARE_NUMBER = "medicareNumber";
  public static final String SOCIAL_SECURITY_NUMBER = "socialSecurityNumber";
  private static final int MAX_ALIAS_COUNT = 8;

  /** A further or former name or number of the patient. */
  public record Alias(
      @Nullable String name,
      @Nullable String medicareNumber,
      @Nullable String socialSecurityNumber) {
    /**
     * Lists an alias for each value but the first, which is the current one, up to the limit of a
     * statement.
     */
    public static List<Alias> listAll(
        List<String> names, List<String> medicareNumbers, List<String> socialSecurityNumbers) {
      return Stream.of(
              medicareNumbers.stream().skip(1).map(number -> new Alias(null, number, null)),
              socialSecurityNumbers.stream().skip(1).map(number -> new Alias(null, null, number)),
              names.stream().skip(1).map(name -> new Alias(name, null, null)))
          .flatMap(aliases -> aliases)
          .limit(MAX_ALIAS_COUNT)
          .toList();
    }
  }

  /** Creates a statement that removes no number, and has no alias. */
  public PatientStatement(
      String patientId,
      @Nullable String authority,
      @Nullable List<PatientNumber> otherIds,
      @Nullable String purpose,
      @Nullable String name,
      @Nullable String birthDate,
      @Nullable String sex,
      @Nullable String vitalStatus,
      @Nullable String deceasedAt,
      @Nullable String statedAt,
      @Nullable String medicareNumber,
      @Nullable String socialSecurityNumber,
      @Nullable Boolean localTime,
      @Nullable Long version,
      @Nullable String middleName,
      @Nullable Boolean multipleBirth) {
    this(
        patientId,
        authority,
        otherIds,
        purpose,
        name,
        birthDate,
        sex,
        vitalStatus,
        deceasedAt,
        statedAt,
        medicareNumber,
        socialSecurityNumber,
        localTime,
        version,
        middleName,
        multipleBirth,
        null,
        null);
  }

  /** Creates a statement whose {@code name} has all known given names. */
  public PatientStatement(
      String patientId,
      @Nullable String authority,
      @Nullable List<PatientNumber> otherIds,
      @Nullable String purpose,
      @Nullable String name,
      @Nullable String birthDate,
      @Nullable String sex,
      @Nullable String vitalStatus,
      @Nullable String deceasedAt,
      @Nullable String statedAt,
      @Nullable String medicareNumber,
      @Nullable String socialSecurityNumber,
      @Nullable Boolean localTime,
      @Nullable Long version) {
    this(
        patientId,
        authority,
        otherIds,
        purpose,
        name,
        birthDate,
        sex,
        vitalStatus,
        deceasedAt,
        statedAt,
        medicareNumber,
        socialSecurityNumber,
        localTime,
        version,
        null,
        null);
  }

  /** Creates a statement that only {@code statedAt} orders. */
  public PatientStatement(
      String patientId,
      @Nullable String authority,
      @Nullable List<PatientNumber> otherIds,
      @Nullable String purpose,
      @Nullable String name,
      @Nullable String birthDate,
      @Nullable String sex,
      @Nullable String vitalStatus,
      @Nullable String deceasedAt,
      @Nullable String statedAt,
      @Nullable String medicareNumber,
      @Nullable String socialSecurityNumber) {
    this(
        patientId,
        authority,
        otherIds,
        purpose,
        name,
        birthDate,
        sex,
        vitalStatus,
        deceasedAt,
        statedAt,
        medicareNumber,
        socialSecurityNumber,
        null,
        null);
  }

  /** A patient id as it was sent, with its assigning authority. */
  public record PatientNumber(String patientId, @Nullable String authority) {}

  /**
   * The ledger's answer.
   *
   * @param patientId the id for the patient's observations
   * @param cause why the record belongs in quarantine
   */
  public record Outcome(String patientId, String status, @Nullable String cause) {}

  /** Creates a statement without demographics. */
  public static PatientStatement of(PatientNumber number, String purpose) {
    return of(number, purpose, new Observation.Patient(null, null, null));
  }

  public static PatientStatement of(
      PatientNumber number, String purpose, Observation.Patient patient) {
    return new PatientStatement(
        number.patientId(),
        number.authority(),
        null,
        purpose,
        patient.name(),
        patient.birthDate(),
        patient.sex(),
        null,
        null,
        null,
        null,
        null);
  }

  /** Returns a statement that finds the same patient and changes nothing. */
  public PatientStatement toLookup() {
    return new PatientStatement(
        patientId, authority, otherIds, "lookup", name, birthDate, sex, null, null, null, null,
        null);
  }

  /**
   * Returns a statement that finds the same patient, and can only make it a candidate of a member.
   */
  public PatientStatement toHint() {
    return new PatientStatement(
        patientId,
        authority,
        otherIds,
        "hint",
        name,
        birthDate,
        sex,
        null,
        null,
        null,
        medicareNumber,
        socialSecurityNumber,
        null,
        null,
        null,
        null,
        null,
        aliases);
  }

  public PatientNumber toNumber() {
    return new PatientNumber(patientId, authority);
  }
}
