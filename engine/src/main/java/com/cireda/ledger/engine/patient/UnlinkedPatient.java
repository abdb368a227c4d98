package com.cireda.ledger.engine.patient;

import com.cireda.ledger.model.Demographics;

/**
 * A patient whose effective facts no rule sees, because no member has the identifier.
 *
 * @param stated what the source says about the patient; empty before engine version 4
 */
public record UnlinkedPatient(String patientId, int factCount, Demographics stated) {}
