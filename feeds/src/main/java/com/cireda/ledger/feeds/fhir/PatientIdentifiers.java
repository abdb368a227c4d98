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
        public void addIdentifier(String token, String patientId) {}

        @Override
        public List<String> listPatientIds(String token) {
          return List.of();
        }
      };

  void addIdentifier(String token, String patientId);

  List<String> listPatientIds(String token);
}
