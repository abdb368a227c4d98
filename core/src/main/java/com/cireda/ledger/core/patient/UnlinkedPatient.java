package com.cireda.ledger.core.patient;

/** A patient whose effective facts no rule sees, because no member has the identifier. */
public record UnlinkedPatient(String patientId, int factCount) {}
