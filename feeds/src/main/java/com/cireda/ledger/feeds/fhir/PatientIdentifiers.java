package com.cireda.ledger.feeds.fhir;

import java.util.List;

/**
 * Finds the ids of a source's Patient resources by their identifiers, across imports. A token is
 * {@code SYSTEM|VALUE}, as in a FHIR search.
 */
public interface PatientIdentifiers {
  /** Remembers nothing. */
  PatientIdentifiers NONE =
      new PatientIdentifiers() {
        @Override
        public void addPatient(String patientId, List<String> tokens) {}

        @Override
        public boolean hasIdentifier(String patientId, String token) {
          return false;
        }

        @Override
        public List<String> listPatientIds(String token) {
          return List.of();
        }
      };

  void addPatient(String patientId, List<String> tokens);

  /** Whether the last imported version of the patient has {@code token}. */
  boolean hasIdentifier(String patientId, String token);

  /** Returns the patients that have had {@code token} in any version. */
  List<String> listPatientIds(String token);
}
