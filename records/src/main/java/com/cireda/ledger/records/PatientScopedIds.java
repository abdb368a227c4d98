package com.cireda.ledger.records;

/**
 * Ids of the form {@code TYPE/PATIENT/…}, which are unique only with their patient. One that
 * contains such a visit id has the patient twice.
 */
public final class PatientScopedIds {
  private PatientScopedIds() {}

  /** Returns {@code id} as {@code otherPatientId} would have it. Any other id is unchanged. */
  public static String replacePatient(String id, String patientId, String otherPatientId) {
    int start = id.indexOf('/') + 1;
    String segment = patientId + '/';
    if (start == 0 || !id.startsWith(segment, start)) {
      return id;
    }
    String rest = id.substring(start + segment.length());
    if (rest.startsWith(segment) && rest.indexOf('/', segment.length()) >= 0) {
      rest = otherPatientId + rest.substring(patientId.length());
    }
    return id.substring(0, start) + otherPatientId + '/' + rest;
  }
}
