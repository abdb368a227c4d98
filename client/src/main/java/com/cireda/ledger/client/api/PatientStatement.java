package com.cireda.ledger.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one record of a source says about its patient. Null fields are not stated.
 *
 * @param purpose lookup, reference (the default) or update, which may correct the member
 * @param vitalStatus alive, deceased, or unknown, which withdraws the source's own report of a
 *     death
 * @param localTime whether {@code statedAt} was read in the source's time zone
 * @param version rises with each statement, and orders two unless both have {@code statedAt}
 * @param middleName further given names that {@code name} omits, which tell twins apart
 * @param multipleBirth whether the patient is a twin or a triplet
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
    @Nullable Boolean multipleBirth) {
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

  public PatientNumber toNumber() {
    return new PatientNumber(patientId, authority);
  }
}
